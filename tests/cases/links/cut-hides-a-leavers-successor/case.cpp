#include "sim/world/world.hpp"

using namespace orrery;
using namespace orrery::sim;

int main(int count, char**) {
  const bool control = count > 1;
  World world({.machines = 2});
  const Operation& wildcard = world.rank(0).receive(wire::any_peer, {});
  Process& leaver = world.rank(1);
  leaver.leave();
  world.run_for(1s);
  if (control) world.fail_after_leaving(leaver);
  world.run_for(1s);
  world.cut({1});
  world.restart_leaver(leaver)->send(world.rank(0).id(), {});
  world.run_for(5s);
  fmt::print("{}\n", wildcard.done() ? "held: the wildcard has failed"
                                     : "broken: the wildcard still waits for the lost successor");
}
