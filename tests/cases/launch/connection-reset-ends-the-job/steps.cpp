// Two ranks sum a number for six seconds, and say how that went.
#include <unistd.h>

#include <cstdio>
#include <orrery/orrery.hpp>

int main() {
  const orrery::Job job = orrery::Job::join().value();
  for (int step = 0; step < 600; ++step, usleep(10'000)) {
    long sum = 1;
    if (const auto done = job.world().allreduce(std::span{&sum, 1}, orrery::Reduction::sum);
        !done) {
      std::puts(done.error().message().c_str());
      return 1;
    }
    if (step == 50) std::puts("running"), std::fflush(stdout);
  }
  std::puts("finished");
}
