// The last rank is no member of the group, and exits while the members wait in its barrier. The
// last member enters 600 ms after that. Every member exits as soon as its barrier has ended.
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <vector>

int main() {
  setvbuf(stdout, nullptr, _IOLBF, 0);
  auto job = orrery::Job::join().value();
  const auto world = job.world();
  const int self = world.rank().value;
  const int outsider = world.size() - 1;
  for (int round = 0; round < 3; ++round) world.barrier().value();
  const auto start = std::chrono::steady_clock::now();
  if (self == 0) std::puts("started");
  if (self == outsider) {
    usleep(100'000);
    if (std::getenv("CONTROL") != nullptr) (void)job.leave();
    _exit(0);
  }
  std::vector<orrery::Rank> members;
  for (int rank = 0; rank < outsider; ++rank) members.push_back({rank});
  const auto group = world.subgroup(orrery::Context{5}, members).value();
  if (self == outsider - 1) usleep(700'000);
  if (const auto met = group.barrier(); !met) {
    // A failure after more than 1.1 s may have outlasted the grace, as when the host stalls.
    const std::chrono::duration<double> time = std::chrono::steady_clock::now() - start;
    std::printf("FAILED at rank %d after %.3f s: %s\n", self, time.count(),
                met.error().message().c_str());
  }
  _exit(0);
}
