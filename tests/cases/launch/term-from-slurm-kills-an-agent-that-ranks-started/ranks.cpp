// Reductions until SIGTERM comes, and then a checkpoint. Without an argument it adopts orphans.
#include <sys/prctl.h>
#include <unistd.h>
#include <csignal>
#include <cstdio>
#include <orrery/orrery.hpp>
static volatile sig_atomic_t warned;
int main(int count, char**) {
  prctl(PR_SET_CHILD_SUBREAPER, count == 1);
  std::signal(SIGTERM, [](int) { warned = 1; });
  setvbuf(stdout, nullptr, _IOLBF, 0);
  const orrery::Job job = orrery::Job::join().value();
  if (!job.world().barrier()) return 1;
  std::printf("ready %d\n", getpid());
  for (int over = 0; !over; usleep(2'000)) {
    over = warned;
    const auto done = job.world().allreduce(std::span{&over, 1}, orrery::Reduction::maximum);
    if (!done) return std::puts(done.error().message().c_str()), 1;
  }
  usleep(100'000);
  if (const auto done = job.world().barrier(); !done)
    return std::puts(done.error().message().c_str()), 1;
  puts("checkpoint written");
}
