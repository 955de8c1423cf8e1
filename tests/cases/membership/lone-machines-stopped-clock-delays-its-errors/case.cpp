#include "sim/world/world.hpp"

using namespace orrery;
using namespace orrery::sim;

int main(int count, char**) {
  const bool clock_runs = count > 1;
  World world({.machines = 2});
  world.run_for(2s);
  const Operation& receive = world.rank(0).receive(world.rank(1).id(), {});
  world.run_for(100ms);
  world.crash(1, false);
  world.run_for(100ms);
  world.pause(0, clock_runs);
  world.run_for(10s);
  world.wake(world.agent(0));
  const Instant woke_at = world.now();
  world.run_until([&] { return receive.done(); }, 10s);
  const Duration took = world.now() - woke_at;
  fmt::print("{}: the receive waited for {} ms after a pause of 10 s\n",
             receive.done() && took <= 500ms ? "held" : "broken", took / 1ms);
}
