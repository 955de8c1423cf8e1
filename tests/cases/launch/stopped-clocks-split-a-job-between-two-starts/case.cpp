#include "sim/world/world.hpp"

using namespace orrery;
using namespace orrery::sim;

namespace {

Agent& rejoin(World& world, Site site, Site informant) {
  Agent& successor = world.restart(site, world.agent(informant).current_table(), true);
  successor.attach({0});
  return successor;
}

}  // namespace

int main(int count, char**) {
  const bool clock_runs = count > 1;
  World world({.machines = 3});
  world.run_for(1s);
  world.crash(2, false);
  // Machine 1 is paused for 4 s behind a cut, and misses a start of machine 2.
  Outage& cut = world.cut({1});
  world.pause(1, clock_runs);
  world.run_for(4s);
  world.wake(world.agent(1));
  world.run_for(1s);
  Agent& earlier = rejoin(world, 2, 0);
  world.run_for(100ms);
  // That start is paused, and so is machine 0. Machine 2 is started once more, through machine 1.
  world.pause(0);
  world.pause(2);
  world.heal(cut);
  rejoin(world, 2, 1);
  world.run_for(1s);
  world.wake(world.agent(0));
  world.run_for(500ms);
  world.wake(earlier);
  world.run_for(30s);

  const Process& successor = world.rank(2);
  const bool told = world.rank(0).standings[successor.id()].returned_as == successor.incarnation();
  fmt::print("{} of the later start\n",
             told ? "held: rank 0 was told" : "broken: rank 0 was never told");
}
