#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

Duration left_out_by(Simulated& world, Site site) {
  return world.agent(site).pauses().back().left_out;
}

TEST(Awakening, ASuspendedJobGoesOnThoughItsMachinesWakeApart) {
  for (const std::size_t machines : {2, 3, 9, 100}) {
    Simulated world({.machines = machines});
    world.talk(world.rank(0), world.rank(1));
    const Operation& wildcard = world.rank(1).receive(wire::any_peer, {});
    world.run_for(1s);
    world.suspend(1min, 2s);
    world.run_for(70s);
    EXPECT_EQ(world.outcome(world.rank(0).send(world.rank(1).id(), {})), Cause::none);
    EXPECT_EQ(world.outcome(wildcard), Cause::none);
    for (std::size_t rank = 0; rank < machines; ++rank)
      EXPECT_TRUE(world.rank(rank).reports.empty());
  }
}

TEST(Awakening, AMachineThatIsPausedAloneLeavesNothingOut) {
  enum class Other : std::uint8_t { runs, is_cut_off, loses_power, loses_agent };
  for (const Other other :
       {Other::runs, Other::is_cut_off, Other::loses_power, Other::loses_agent}) {
    for (const bool is_full : {false, true}) {
      Simulated world({.machines = 2});
      world.talk(world.rank(0), world.rank(1));
      const Operation& receive = world.rank(0).receive(world.rank(1).id(), {});
      world.run_for(1s);
      world.pause(0);
      if (is_full) world.agent(0).fill_socket();
      if (other == Other::is_cut_off) world.cut({0});
      if (other >= Other::loses_power) world.crash(1, other == Other::loses_agent);
      world.run_for(10s);
      world.wake(world.agent(0));
      EXPECT_EQ(world.outcome(receive, 500ms), Cause::peer_unreachable);
      EXPECT_EQ(left_out_by(world, 0), 0ns);
    }
  }
}

TEST(Awakening, AnEngineTakesNoSiblingsWordForASuspensionWhileItWatchesOthers) {
  const auto engines = wire::EngineMap::dividing(2, 4, 4);
  Simulated world({.machines = 8, .ranks_per_machine = 1, .engines = engines});
  const Operation& receive = world.rank(0).receive(world.rank(1).id(), {});
  world.run_for(1s);
  for (const Site site : {0, 2, 4, 6}) world.pause(site);
  for (const Site site : {1, 3, 5, 7}) world.crash(site, false);
  world.run_for(10s);
  for (const Site site : {0, 2, 4, 6}) world.wake(world.agent(site));
  EXPECT_EQ(world.outcome(receive, 500ms), Cause::peer_unreachable);
  EXPECT_EQ(left_out_by(world, 0), 0ns);
}

TEST(Awakening, TheEnginesOfALoneMachineOutlastItsPause) {
  const auto engines = wire::EngineMap::dividing(1, 4, 4);
  Simulated world({.machines = 4, .ranks_per_machine = 1, .engines = engines});
  const Operation& receive = world.rank(0).receive(world.rank(1).id(), {});
  world.run_for(1s);
  world.suspend(10s, 0s);
  world.run_for(15s);
  world.rank(1).send(world.rank(0).id(), {});
  EXPECT_EQ(world.outcome(receive), Cause::none);
}

TEST(Awakening, TwoThatArePausedWhileAThirdRunsLeaveNothingOut) {
  Simulated world({.machines = 3});
  world.run_for(1s);
  for (const Site site : {0, 1}) world.pause(site);
  world.run_for(10s);
  for (const Site site : {0, 1}) world.wake(world.agent(site));
  world.run_for(1s);
  for (const Site site : {0, 1}) EXPECT_EQ(left_out_by(world, site), 0ns);
}

TEST(Awakening, AMachineThatCrashesInASuspensionIsLostAtOnceAndAlone) {
  Simulated world({.machines = 3});
  const Operation& from_crashed = world.rank(0).receive(world.rank(2).id(), {});
  const Operation& from_sound = world.rank(0).receive(world.rank(1).id(), {});
  world.run_for(1s);
  world.suspend(10s, 0s);
  world.run_for(5s);
  world.crash(2, false);
  EXPECT_EQ(world.outcome(from_crashed, 5500ms), Cause::peer_unreachable);
  EXPECT_EQ(world.outcome(world.rank(1).send(world.rank(0).id(), {})), Cause::none);
  EXPECT_EQ(world.outcome(from_sound), Cause::none);
}

TEST(Awakening, AMachineThatStaysSuspendedIsLostWithinTheDeadline) {
  Simulated world({.machines = 2});
  const Operation& receive = world.rank(0).receive(world.rank(1).id(), {});
  world.run_for(1s);
  for (const Site site : {0, 1}) world.pause(site);
  world.run_for(10s);
  world.wake(world.agent(0));
  EXPECT_EQ(world.outcome(receive), Cause::peer_unreachable);
}

TEST(CleanUp, ALeaveIsKnownEverywhereThoughEachMachineIsKilledWithItsLastRank) {
  for (const std::size_t machines : {16, 200}) {
    Simulated world({.machines = machines});
    const Operation& wildcard = world.rank(0).receive(wire::any_peer, {});
    world.run_for(1s);
    std::map<Site, const Operation*> leaves;
    for (Site site = 2; site < machines; ++site) {
      world.agent(site).engine().expect_clean_up();
      world.rank(site).stop_receiving();
      leaves[site] = &world.rank(site).leave();
    }
    const auto clean_up = [&](const auto& leave) {
      if (leave.second->done()) world.crash(leave.first, true);
      return leave.second->done();
    };
    EXPECT_TRUE(
        world.run_until([&] { return std::erase_if(leaves, clean_up), leaves.empty(); }, 1s));
    world.run_for(10s);
    EXPECT_FALSE(wildcard.done());
  }
}

}  // namespace
}  // namespace orrery::sim
