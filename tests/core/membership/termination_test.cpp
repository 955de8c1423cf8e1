// When agents may exit: each has to answer for its ranks for as long as any other rank may ask.
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

class Termination : public testing::Test {
 protected:
  static void finish(Agent& agent) {
    for (Process* process : agent.processes()) process->leave();
    agent.finish();
  }

  static bool all_exit(World& world, Duration limit) {
    return world.run_until([&] { return std::ranges::none_of(world.agents, &Agent::alive); },
                           limit);
  }
};

TEST_F(Termination, AMachineThatAnotherHasLostIsStillWaitedFor) {
  Simulated world({.machines = 3});
  world.cut({0}, {2});
  world.run_for(5s);
  finish(world.agent(0));
  finish(world.agent(1));
  world.run_for(10s);
  EXPECT_EQ(world.outcome(world.rank(2).send(world.rank(1).id(), {})), Cause::peer_left);
  finish(world.agent(2));
  EXPECT_TRUE(all_exit(world, 1s));
}

TEST_F(Termination, AMachineThatFinishedAndThenRejoinedIsWaitedFor) {
  Simulated world({.machines = 4});
  for (const Site site : {2, 1, 0}) finish(world.agent(site));
  world.run_for(1s);
  world.crash(1, false);
  world.rejoin(1, 0);
  world.run_for(1s);
  Outage& cut = world.cut({3}, {1});
  for (int count = 0; count < 8; ++count) world.reset_a_connection(3);
  finish(world.agent(3));
  world.run_for(1s);
  world.heal(cut);
  world.run_for(10s);
  EXPECT_EQ(world.outcome(world.rank(1).send(world.rank(3).id(), {})), Cause::peer_left);
  finish(world.agent(1));
  EXPECT_TRUE(all_exit(world, 1s));
}

TEST_F(Termination, LostMachinesDelayNobodysExit) {
  Simulated world({.machines = 200});
  for (const Site site : {7, 8, 100}) world.crash(site, false);
  world.run_for(6s);
  for (Agent& agent : world.agents) {
    if (agent.alive()) finish(agent);
  }
  EXPECT_TRUE(all_exit(world, 1s));
}

TEST_F(Termination, AJobThatLostNothingEndsWithoutARollCall) {
  Simulated world({.machines = 500});
  for (Agent& agent : world.agents) finish(agent);
  ASSERT_TRUE(all_exit(world, 1s));
  EXPECT_LT(world.network.traffic(0).datagrams, world.sites() / 2);
}

/// What each agent would tell its launcher.
struct Outcomes : Observer {
  void exiting(Agent& agent) override { all.push_back(agent.engine().job_ending()); }

  std::vector<wire::JobEnding> all;
};

TEST_F(Termination, EveryAgentKnowsOfAFailedRankAndOfAMachineThatNeverFinished) {
  for (const bool crashes : {false, true}) {
    Outcomes outcomes;
    Simulated world({.machines = 40});
    world.observers.push_back(&outcomes);
    if (crashes) world.crash(7, false);
    for (Agent& agent : world.agents) {
      if (agent.alive() && &agent != &world.agent(23)) finish(agent);
    }
    world.run_for(6s);
    world.agent(23).notice_exit({.status = 42});
    finish(world.agent(23));
    ASSERT_TRUE(all_exit(world, 5s));
    ASSERT_EQ(outcomes.all.size(), crashes ? 39U : 40U);
    for (const wire::JobEnding& outcome : outcomes.all) {
      EXPECT_EQ(outcome.status, 42);
      EXPECT_EQ(outcome.incomplete != 0, crashes);
      EXPECT_EQ(outcome.missing.value, crashes ? 7 : 0);
    }
  }
}

TEST_F(Termination, AnOrderToStopReachesEveryMachineAndWaitsOutAHarmlessCut) {
  Simulated world({.machines = 40});
  world.crash(7, false);
  Outage& cut = world.cut({23});
  world.agent(23).engine().order_stop(42);
  world.run_for(1500ms);
  EXPECT_EQ(world.agent(23).engine().stop_order(), wire::StopOrder{42});
  EXPECT_EQ(world.agent(0).engine().stop_order(), wire::StopOrder{});
  world.heal(cut);
  world.run_for(4s);
  for (Agent& agent : world.agents) {
    if (!agent.alive()) continue;
    EXPECT_EQ(agent.engine().stop_order(), (wire::StopOrder{.status = 42, .passed_on = 1}));
  }
}

TEST_F(Termination, AnOrderToStopWaitsOutAShortCutButNotACrash) {
  Simulated world({.machines = 3});
  Outage& cut = world.cut({1});
  world.crash(2, false);
  world.run_for(1s);
  world.agent(0).engine().order_stop(42);
  world.run_for(10s);
  EXPECT_TRUE(world.agent(0).engine().stop_may_reach_more());
  world.heal(cut);
  world.run_for(1s);
  EXPECT_EQ(world.agent(1).engine().stop_order().status, 42);
  world.run_for(4s);
  EXPECT_FALSE(world.agent(0).engine().stop_may_reach_more());
}

TEST(EndingOfAnotherJob, FailsNoLeaveIfThatJobWasNeverReached) {
  Simulated world({.machines = 1, .strangers = 1});
  Process& leaver = world.rank(0);
  Process& stranger = *world.agent(1).occupant({0});
  const Operation& resolved = leaver.resolve(stranger);
  ASSERT_EQ(world.outcome(resolved), Cause::none);
  stranger.leave();
  world.agent(1).finish();
  ASSERT_TRUE(world.run_until([&] { return !world.agent(1).alive(); }, 1s));

  leaver.receive(resolved.report->peer, {});
  world.run_for(1ms);
  EXPECT_EQ(world.outcome(leaver.leave()), Cause::none);
}

}  // namespace
}  // namespace orrery::sim
