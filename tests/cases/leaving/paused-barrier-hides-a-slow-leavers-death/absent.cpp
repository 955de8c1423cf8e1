// absent MILLISECONDS: rank 1 begins a slow leave in place of a barrier, which rank 0 enters so
// much later.
#include <cstdio>
#include <orrery/orrery.hpp>
#include <thread>
#include <vector>

using namespace orrery;
using namespace std::chrono_literals;

int main(int, char** arguments) {
  Job job = Job::join().value();
  const Group world = job.world();
  for (int round = 0; round < 200; ++round) world.barrier().value();  // The group gets a segment.
  std::vector<char> block(20'000'000);
  if (world.rank() == Rank{1}) {
    world.send_buffered(Rank{0}, Tag{9}, std::span{block}).value();
    return 0;
  }
  std::this_thread::sleep_for(1ms * std::atoi(arguments[1]));
  const auto outcome = world.barrier();
  std::puts(outcome ? "success" : name(outcome.error().cause));
}
