// A rank posts as many receives as the argument says, and then sends itself a message for the
// newest. It prints the best time of three such rounds, in milliseconds.
#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <orrery/orrery.hpp>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

int main(int, char** arguments) {
  const std::uint64_t count = std::atol(arguments[1]);
  const Job job = Job::join().value();
  const Group world = job.world();
  Clock::duration best = 1h;
  for (int round = 0; round < 3; ++round) {
    std::vector<Request> receives;
    for (std::uint64_t tag = 1; tag <= count; ++tag)
      receives.push_back(world.receive(Rank{0}, Tag{tag}, {}));
    const auto start = Clock::now();
    world.send_buffered(Rank{0}, Tag{count}, {}).value();
    receives.back().wait().value();
    best = std::min(best, Clock::now() - start);
  }
  std::printf("%ld\n", best / 1ms);
}
