// Barriers until one fails.
#include <unistd.h>

#include <cstdio>
#include <orrery/orrery.hpp>

int main() {
  const orrery::Job job = orrery::Job::join().value();
  if (!job.world().barrier()) return 9;
  std::fputs("ready\n", stderr);
  while (job.world().barrier()) usleep(2'000);
  return 9;
}
