// Joins, and then allocates as many megabytes as its argument says.
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>

int main(int, char** arguments) {
  const auto job = orrery::Job::join();
  void* volatile array = std::malloc(std::atol(arguments[1]) << 20);
  std::puts(!job ? job.error().message().c_str() : array ? "sound" : "malloc failed");
}
