// Takes a census in the simulated world, as `orrery status` does in a real one.
#pragma once

#include "core/simulated.hpp"

namespace orrery::sim {

/// It takes no time, and so lacks the snapshots unless they were asked for before.
inline wire::Census census_now(World& world, Site site) {
  return wire::Census::decode(world.agent(site).engine().census().encode()).value();
}

inline wire::Census census_of(World& world, Site site) {
  Agent& agent = world.agent(site);
  agent.prepare_census();
  EXPECT_TRUE(world.run_until([&] { return agent.engine().census_is_ready(); }, 1s, 10us));
  return census_now(world, site);
}

}  // namespace orrery::sim
