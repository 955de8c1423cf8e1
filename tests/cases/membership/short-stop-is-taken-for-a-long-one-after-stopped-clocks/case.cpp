#include "sim/checks/checked_world.hpp"

using namespace orrery;
using namespace orrery::sim;

int main(int count, char**) {
  const bool control = count > 1;
  CheckedWorld world({.ranks_per_machine = 2, .attached = false});
  world.agent(0).attach({0});
  world.agent(1).attach({0});
  const auto pause_for = [&](Duration length) {
    world.pause(0, control);
    world.run_for(length);
    world.wake(world.agent(0));
  };
  world.run_for(2s);
  // No heartbeat waits in the socket, to tell of the first pause at its end.
  Outage& cut = world.cut({0});
  pause_for(4s);
  Process& newcomer = *world.agent(0).attach({1});
  world.run_for(10us);
  pause_for(1s);
  world.heal(cut);
  world.stop(newcomer);
  world.run_for(600ms);
  world.resume(newcomer);
  world.run_for(5s);
  const std::string& verdict = world.verdict();
  fmt::print("{}\n", verdict.empty() ? "held: the stop caused no error" : "broken: " + verdict);
}
