// What must still hold while a large job relies on hearsay.
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

/// Machines 0, 10 and 21 are not neighbours of each other, and never among the crowd.
class Gossiping : public Simulated {
 public:
  explicit Gossiping(std::uint16_t ranks = 1)
      : Simulated({.machines = 100, .ranks_per_machine = ranks}) {
    for (Site site = 1; site < sites(); site += 3) {
      if (site != 10) crowd.push_back(site);
    }
    run_for(1s);
  }

  /// Gossip begins about a second from now, and lasts for about five.
  void pause_the_crowd(Duration length = 2s) {
    for (const Site site : crowd) pause(site);
    timeline.after(length, [this] {
      for (const Site site : crowd) wake(agent(site));
    });
  }
  std::size_t reports_to(std::size_t listener) { return rank(listener).reports.size(); }

  std::vector<Site> crowd;
};

TEST(LivenessGossip, AMachineThatDiesAtAnyStageOfItIsMissedInTime) {
  for (Duration start = 0s; start < 8s; start += 450ms) {
    Gossiping world;
    const Operation& wildcard = world.rank(0).receive(wire::any_peer, {});
    world.pause_the_crowd();
    world.run_for(start);
    world.crash(21, false);
    EXPECT_EQ(world.outcome(wildcard), Cause::peer_unreachable) << start / 1ms << " ms";
    EXPECT_EQ(world.reports_to(0), 1);
  }
}

TEST(LivenessGossip, NoTableVouchesForAMachineWhoseRankHasStoppedBehindACut) {
  for (Duration start = 0s; start < 7s; start += 650ms) {
    Gossiping world;
    const Operation& wildcard = world.rank(0).receive(wire::any_peer, {});
    world.pause_the_crowd();
    world.run_for(start);
    world.cut({0}, {21});
    world.stop(world.rank(21));
    EXPECT_EQ(world.outcome(wildcard), Cause::peer_unreachable) << start / 1ms << " ms";
  }
}

TEST(LivenessGossip, NoTableHidesACutBetweenTwoMachinesThatHaveBusiness) {
  for (Duration start = 0s; start < 4s; start += 650ms) {
    Gossiping world;
    const Operation& far = world.rank(21).receive(wire::any_peer, {});
    world.pause_the_crowd();
    world.run_for(start);
    world.cut({0}, {21});
    const Operation& send = world.rank(0).send(world.rank(21).id(), {});
    world.run_for(5s);
    EXPECT_TRUE(send.ended_with(Cause::peer_unreachable)) << start / 1ms << " ms";
    EXPECT_TRUE(far.ended_with(Cause::peer_unreachable)) << start / 1ms << " ms";
    EXPECT_EQ(world.reports_to(10), 0);
  }
}

TEST(LivenessGossip, ACrowdThatIsCutOffOneWayCannotVouchForItself) {
  for (const bool outward : {false, true}) {
    Gossiping world;
    world.cut(world.crowd, {}, outward, !outward);
    world.run_for(5s);
    EXPECT_EQ(world.reports_to(0), world.crowd.size());
  }
}

TEST(LivenessGossip, ATableWhoseClockHasStoodStillKeepsNobodyAlive) {
  Gossiping world;
  const Operation& wildcard = world.rank(0).receive(wire::any_peer, {});
  world.pause_the_crowd();
  world.run_for(2500ms);
  world.pause(10, false);
  world.crash(21, false);
  world.run_for(2s);
  world.wake(world.agent(10));
  EXPECT_EQ(world.outcome(wildcard, 3s), Cause::peer_unreachable);
}

TEST(LivenessGossip, RanksThatHadLeftAreNotMournedWithACrowd) {
  Gossiping world(2);
  for (const Site site : world.crowd) world.rank(2 * site).leave();
  world.run_for(1s);
  for (const Site site : world.crowd) world.crash(site, false);
  world.run_for(5s);
  EXPECT_EQ(world.reports_to(0), world.crowd.size());
}

/// The latency stands for a crowded host, on which every entry is old before a silence begins.
TEST(LivenessGossip, RanksThatHaveLeftAddNoFloodsToBriefSilences) {
  const auto datagram_bytes = [](bool after_leaves) {
    Gossiping world(2);
    for (const Site site : world.crowd) {
      if (after_leaves) world.rank(2 * site).leave();
    }
    world.run_for(2s);
    world.network.shape.latency = 450ms;
    world.pause_the_crowd(1500ms);
    world.run_for(2500ms);
    const std::uint64_t before = world.network.traffic(0).datagram_bytes;
    world.pause_the_crowd(600ms);
    world.run_for(2100ms);
    return world.network.traffic(0).datagram_bytes - before;
  };
  EXPECT_LT(datagram_bytes(true), 3 * datagram_bytes(false) / 2);
}

TEST(LivenessGossip, MachinesWithoutBusinessReturnWithoutALinkAndCanThenTalk) {
  Gossiping world;
  world.pause_the_crowd(6s);
  world.run_for(10s);
  world.failures.check_reunited();
  const Site sleeper = 7;
  EXPECT_EQ(world.agent(0).engine().directory()[{sleeper}].link.state, core::LinkState::dormant);
  catch_up(world.rank(0));
  catch_up(world.rank(sleeper));
  world.talk(world.rank(0), world.rank(sleeper));
  world.talk(world.rank(sleeper), world.rank(0));
}

TEST(LivenessGossip, ARankThatHasDiedMeanwhileDoesNotReturnWithItsMachine) {
  Gossiping world(2);
  Outage& cut = world.cut(world.crowd);
  world.run_for(5s);
  world.kill(world.rank(15));
  world.run_for(10s);
  world.heal(cut);
  world.run_for(5s);
  auto& standings = world.rank(0).standings;
  EXPECT_EQ(standings[world.rank(14).id()].state, Standing::State::returned);
  EXPECT_EQ(standings[world.rank(15).id()].state, Standing::State::lost);
}

}  // namespace
}  // namespace orrery::sim
