// Ranks that open and close endpoints until the named file exists.
#include <unistd.h>

#include <cstdio>
#include <orrery/orrery.hpp>

int main(int, char** arguments) {
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  auto job = orrery::Job::join().value();
  job.world().barrier().value();
  std::puts("ready");
  while (::access(arguments[1], F_OK) != 0) {
    if (const auto endpoint = orrery::Endpoint::open(); !endpoint) {
      std::puts(endpoint.error().message().c_str());
      return 1;
    }
  }
}
