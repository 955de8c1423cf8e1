// The unhurried renewal of idle links.
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

/// Machines 0 and 5 have had business, and are not neighbours.
class IdleLink : public Simulated {
 public:
  explicit IdleLink(std::uint64_t seed = 0) : Simulated({.machines = 16, .seed = seed}) {
    talk(rank(0), rank(5));
    run_for(2s);
  }

  Duration round_trip(Site from, std::uint16_t to) {
    return agent(from).engine().directory()[{to}].lease.round_trip();
  }
};

std::uint64_t wakings_during(Simulated& world, Duration span) {
  const auto total = [&] {
    std::uint64_t sum = 0;
    for (Site site = 0; site < world.sites(); ++site)
      sum += world.agent(site).datagrams_woken_for();
    return sum;
  };
  const std::uint64_t before = total();
  world.run_for(span);
  return total() - before;
}

TEST(Renewal, AnIdleLinkSeldomWakesAnAgent) {
  Simulated strangers({.machines = 16});
  strangers.run_for(2s);
  const std::uint64_t without = wakings_during(strangers, 100s);
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    IdleLink world(seed);
    // It would be 300, if every renewal did.
    EXPECT_LT(wakings_during(world, 100s), without + 50) << "seed " << seed;
  }
}

TEST(Renewal, AnIdleLinksRoundTripIsFollowedAndHasNoWaitForATickInIt) {
  IdleLink world;
  for (const Duration latency : {50us, 70us, 10us}) {
    world.network.shape.latency = latency;
    world.run_for(40s);
    EXPECT_EQ(world.round_trip(0, 5), 2 * latency);
    EXPECT_EQ(world.round_trip(5, 0), 2 * latency);
  }
}

TEST(Renewal, ALinkInUseHasItsRoundTripMeasuredEverySecond) {
  IdleLink world;
  world.network.shape.latency = 500us;
  // Each measurement may add a quarter, so it takes eleven.
  for (int step = 0; step < 24; ++step) {
    world.talk(world.rank(0), world.rank(5));
    world.run_for(500ms);
  }
  EXPECT_EQ(world.round_trip(0, 5), 1ms);
  EXPECT_EQ(world.round_trip(5, 0), 1ms);
}

TEST(Renewal, AnIdleLinkKeepsItsSlackAndItsDeadlineInACutOfOneDirection) {
  for (const bool outward : {false, true}) {
    for (Duration rest = 1s; rest < 2s; rest += 25ms) {
      IdleLink world;
      const Operation& near = world.rank(0).receive(wire::any_peer, {});
      const Operation& far = world.rank(5).receive(wire::any_peer, {});
      world.run_for(rest);
      Outage& cut = world.cut({0}, {5}, outward, !outward);
      world.run_for(2800ms);
      world.heal(cut);
      world.run_for(2 * rest);
      ASSERT_FALSE(near.done() || far.done()) << rest / 1ms << " ms";

      world.cut({0}, {5}, outward, !outward);
      world.run_for(4100ms);
      EXPECT_TRUE(near.done() && far.done()) << rest / 1ms << " ms";
    }
  }
}

}  // namespace
}  // namespace orrery::sim
