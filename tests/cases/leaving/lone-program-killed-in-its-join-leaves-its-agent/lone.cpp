// Joins, or opens an endpoint.
#include <orrery/orrery.hpp>
#include <string_view>

int main(int /*count*/, char** arguments) {
  if (std::string_view(arguments[1]) == "join") return orrery::Job::join() ? 0 : 1;
  return orrery::Endpoint::open() ? 0 : 1;
}
