// A rank leaves and is restarted, and its machine loses its power. One machine has missed the
// restart behind a cut, and the one that knows of it is paused. A fourth machine then starts anew.
#include "sim/world/world.hpp"

using namespace orrery;
using namespace orrery::sim;

namespace {

constexpr Site informed = 0;
constexpr Site newcomer = 1;
constexpr Site of_leaver = 2;
constexpr Site uninformed = 3;

/// Whether the newcomer's rank hears in 5 s that the successor is lost.
bool is_told(Duration until_waking) {
  World world({.machines = 4, .ranks_per_machine = 2});
  Process& leaver = world.rank(2 * of_leaver);
  world.run_for(1s);
  leaver.leave();
  world.run_for(1s);
  Outage& cut = world.cut({uninformed});
  world.restart_leaver(leaver);
  world.run_for(1s);
  world.pause(informed);
  world.crash(of_leaver, false);
  world.crash(newcomer, false);
  world.cut({uninformed}, {of_leaver});
  world.heal(cut);

  Agent& agent = world.restart(newcomer, world.agent(uninformed).current_table(), true);
  Process& rank = *agent.attach({0});
  agent.attach({1});
  world.run_for(until_waking);
  world.wake(world.agent(informed));
  world.run_for(5s - until_waking);
  return rank.standings[leaver.id()].state == Standing::State::lost;
}

}  // namespace

int main(int count, char**) {
  int untold = 0;
  int runs = 0;
  // In the control, the machine that knows better is back before anybody is given up.
  const Duration earliest = count > 1 ? 500ms : 3100ms;
  for (Duration waking = earliest; waking <= earliest + 1s; waking += 100ms, ++runs)
    untold += is_told(waking) ? 0 : 1;
  fmt::print("{}: in {} of {} runs, the loss of the successor was not reported\n",
             untold > 0 ? "broken" : "held", untold, runs);
}
