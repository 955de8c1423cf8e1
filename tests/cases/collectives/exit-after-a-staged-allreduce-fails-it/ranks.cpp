// Every rank exits as soon as its allreduce has ended. The last rank comes to that late.
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <vector>

int main() {
  setvbuf(stdout, nullptr, _IOLBF, 0);
  auto job = orrery::Job::join().value();
  const auto world = job.world();
  std::vector<double> values(std::getenv("CONTROL") != nullptr ? 512 : 2048, 1);
  for (int round = 0; round < 3; ++round) world.barrier().value();
  if (world.rank().value == 0) std::puts("started");
  if (world.rank().value == world.size() - 1) usleep(20'000);
  if (const auto done = world.allreduce(std::span{values}, orrery::Reduction::sum); !done)
    std::printf("FAILED at rank %d: %s\n", world.rank().value, done.error().message().c_str());
  _exit(0);
}
