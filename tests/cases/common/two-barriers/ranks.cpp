// A barrier, and another once the named file has appeared.
#include <unistd.h>

#include <cstdio>
#include <orrery/orrery.hpp>

int main(int, char** arguments) {
  setvbuf(stdout, nullptr, _IOLBF, 0);
  const orrery::Job job = orrery::Job::join().value();
  if (!job.world().barrier()) return 1;
  std::puts("ready");
  while (access(arguments[1], F_OK) != 0) usleep(20'000);
  return job.world().barrier() ? 0 : 1;
}
