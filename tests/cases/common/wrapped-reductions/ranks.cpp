// Reductions, until the named file appears.
#include <unistd.h>

#include <cstdio>
#include <orrery/orrery.hpp>

int main(int, char** argv) {
  setvbuf(stdout, nullptr, _IOLBF, 0);
  const orrery::Job job = orrery::Job::join().value();
  if (!job.world().barrier()) return 1;
  std::printf("ready %d\n", getpid());
  for (int over = 0; !over; usleep(2'000)) {
    over = access(argv[1], F_OK) == 0;
    const auto done = job.world().allreduce(std::span{&over, 1}, orrery::Reduction::maximum);
    if (!done) return std::puts(done.error().message().c_str()), 1;
  }
  std::puts("finished");
}
