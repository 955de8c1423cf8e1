#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

/// The cut leaves time for a pong, but the agent is not running when that arrives.
TEST(LocalHealth, AnAgentThatIsLateReadsItsSocketBeforeItGivesAMachineUp) {
  for (Duration rest = 1s; rest < 1500ms; rest += 50ms) {
    Simulated world({.machines = 2, .network = {.latency = 20ms}});
    world.run_for(rest);
    Outage& cut = world.cut({0}, {1}, true, false);
    world.run_for(2s);
    world.heal(cut);
    const std::uint64_t sent = world.network.traffic(0).datagrams;
    world.run_until([&] { return world.network.traffic(0).datagrams > sent; }, 1s);
    world.pause(0);
    world.run_for(1700ms);
    world.wake(world.agent(0));
    world.run_for(1ms);
    EXPECT_EQ(world.agent(0).engine().directory()[{1}].gossip.expired_at, Instant{-1h})
        << rest / 1ms << " ms";
  }
}

TEST(LocalHealth, AnAgentThatIsAlwaysLateStillKeepsTheDeadline) {
  for (const Duration delay : {100ms, 300ms, 900ms}) {
    Simulated world({.machines = 2});
    const Operation& wildcard = world.rank(0).receive(wire::any_peer, {});
    world.run_for(1s);
    world.crash(1, false);
    const Instant deadline = world.now() + 5s;
    while (world.now() < deadline) {
      world.pause(0);
      world.run_for(delay);
      world.wake(world.agent(0));
      world.run_for(1ms);
    }
    EXPECT_TRUE(wildcard.ended_with(Cause::peer_unreachable)) << delay / 1ms << " ms";
  }
}

}  // namespace
}  // namespace orrery::sim
