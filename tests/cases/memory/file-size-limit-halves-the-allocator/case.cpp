// case BYTES: joins, and allocates so much.
#include <cstdio>
#include <orrery/orrery.hpp>
#include <string>

int main(int, char** arguments) {
  const auto job = orrery::Job::join().value();
  const auto memory = orrery::Allocation::create(std::stoull(arguments[1]));
  std::printf("outcome: %s\n", memory ? "allocated" : memory.error().message().c_str());
}
