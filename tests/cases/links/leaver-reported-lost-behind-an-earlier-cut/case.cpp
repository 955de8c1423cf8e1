// Machine 5 is no neighbour of machine 0.
#include "sim/world/world.hpp"

using namespace orrery;
using namespace orrery::sim;

int main(int count, char**) {
  const bool control = count > 1;
  World world({.machines = 12});
  Process& leaver = world.rank(0);
  Process& watcher = world.rank(5);
  if (control) leaver.send(watcher.id(), {});
  world.run_for(1s);
  world.cut({5});
  const Operation& leave = leaver.leave();
  world.run_for(10s);
  const bool accused =
      std::ranges::count(watcher.reports, leaver.id(), &wire::PeerReport::peer) > 0;
  fmt::print("{}\n", leave.succeeded() && accused
                         ? "broken: the leave succeeded, and the leaver was reported lost"
                         : "held: no rank whose leave succeeded was reported lost");
}
