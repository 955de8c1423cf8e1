// A wildcard is posted before the last acknowledgement of a lost machine's ranks.
#include "sim/world/world.hpp"

using namespace orrery;
using namespace orrery::sim;

int main(int count, char**) {
  const bool control = count > 1;
  World world({.machines = 2, .ranks_per_machine = 3, .rank_delay = 1ms});
  Process& rank = world.rank(0);
  // The first wildcard has a command for the agent, which would keep the acknowledgements apart.
  rank.receive(wire::any_peer, {});
  world.run_for(1s);
  world.crash(1, false);
  world.run_for(5s);
  const std::vector losses = rank.reports;
  if (losses.size() != 3) return 2;
  rank.acknowledge(losses[0]);
  rank.acknowledge(losses[1]);
  const Operation& wildcard = rank.receive(wire::any_peer, {});
  if (!control) rank.acknowledge(losses[2]);
  world.run_for(5s);
  fmt::print("{}\n",
             wildcard.done() ? "held: the wildcard failed" : "broken: the wildcard waits on");
}
