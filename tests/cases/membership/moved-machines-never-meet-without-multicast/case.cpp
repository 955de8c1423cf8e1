#include "sim/world/world.hpp"

using namespace orrery;
using namespace orrery::sim;

int main(int count, char**) {
  World world({.machines = 3, .network = {.multicast = count > 1}});
  world.run_for(2s);
  Outage& cut = world.cut({0}, {1});
  for (const Site site : {0, 1}) world.crash(site, false);
  for (const Site site : {0, 1})
    world.restart(site, world.agent(2).current_table(), true).attach({0});
  world.crash(2, false);
  world.run_for(20s);
  world.heal(cut);
  const auto have_met = [&] {
    return &world.agent_believed(world.agent(0), world.rank(1).id().machine) == &world.agent(1);
  };
  fmt::print("{}\n", world.run_until(have_met, 60s)
                         ? "held: the machines have found each other"
                         : "broken: the machines have not met 60 s after the cut has healed");
}
