#include "sim/checks/checked_world.hpp"

using namespace orrery;
using namespace orrery::sim;

namespace {

std::string verdict_on(Duration pause, bool clock_runs) {
  CheckedWorld world({.machines = 3});
  world.run_for(2s);
  // After this cut, only machine 2 can tell machine 1 that its clock has stood still.
  Outage& cut = world.cut({0}, {1});
  world.run_for(400ms);
  world.stop(world.rank(1));
  world.run_for(400ms);
  world.pause(1, clock_runs);
  world.heal(cut);
  world.run_for(pause);
  world.wake(world.agent(1));
  world.run_for(100ms);
  world.cut({0}, {1});
  world.run_for(6s);
  return world.verdict();
}

}  // namespace

int main(int count, char**) {
  // The machine reads the pings that have waited in any order, so this tries several pauses.
  std::string verdict;
  for (Duration pause = 1200ms; pause <= 1600ms && verdict.empty(); pause += 20ms)
    verdict = verdict_on(pause, count > 1);
  fmt::print("{}\n",
             verdict.empty() ? "held: the stop was reported in time" : "broken: " + verdict);
}
