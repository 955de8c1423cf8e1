// A machine's own pause puts its errors off only until 0.5 s after it wakes.
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

/// The parameters are the length of the pause, and whether the clock runs meanwhile.
class APausedMachine : public testing::TestWithParam<std::tuple<int, bool>> {
 protected:
  APausedMachine() { world_.run_for(2s); }

  /// Pauses machine 0, whose socket keeps nothing.
  void pause() {
    world_.pause(0, std::get<1>(GetParam()));
    world_.agent(0).fill_socket();
  }
  /// The fault was `before` the pause.
  Cause outcome_by_the_deadline(const Operation& operation, Duration before = 0s) {
    const Duration length = std::get<0>(GetParam()) * 1ms;
    world_.run_for(length);
    world_.wake(world_.agent(0));
    world_.run_for(std::max<Duration>(4850ms - before - length, 450ms));
    return world_.outcome(operation, 0s);
  }

  /// Machines 0 and 5 are not neighbours, and have had no business.
  Simulated world_{{.machines = 16, .ranks_per_machine = 2}};
  Process& rank_ = world_.rank(0);
};
INSTANTIATE_TEST_SUITE_P(AgentClock, APausedMachine,
                         testing::Combine(testing::Values(900, 2000, 3200, 4400, 20000),
                                          testing::Bool()));

TEST_P(APausedMachine, ReportsADeathWhoseNewsItMissed) {
  const Operation& receive = rank_.receive(wire::any_peer, {});
  world_.crash(5, false);
  world_.run_for(450ms);
  pause();
  EXPECT_EQ(outcome_by_the_deadline(receive, 450ms), Cause::peer_unreachable);
  EXPECT_TRUE(std::ranges::count(rank_.reports, world_.rank(10).id(), &wire::PeerReport::peer) > 0);
}

TEST_P(APausedMachine, ReportsTheStopOfItsOwnRank) {
  const Operation& receive = rank_.receive(world_.rank(1).id(), {});
  world_.stop(world_.rank(1));
  pause();
  EXPECT_EQ(outcome_by_the_deadline(receive), Cause::peer_stopped);
}

TEST_P(APausedMachine, ReportsTheStopOfAnEndpointThatItHadYetToLookAt) {
  Process& newcomer = *world_.agent(0).attach(wire::no_slot);
  const Operation& receive = rank_.receive(newcomer.id(), {});
  world_.stop(newcomer);
  pause();
  EXPECT_EQ(outcome_by_the_deadline(receive), Cause::peer_stopped);
}

TEST_P(APausedMachine, FailsAFirstSendThatWaitedForItBehindACut) {
  world_.cut({0}, {5});
  pause();
  EXPECT_EQ(outcome_by_the_deadline(rank_.send(world_.rank(10).id(), {})), Cause::peer_unreachable);
}

TEST_P(APausedMachine, DoesNotTakeItsOwnRanksForStopped) {
  pause();
  const Operation& receive = rank_.receive(world_.rank(1).id(), {});
  EXPECT_EQ(outcome_by_the_deadline(receive), Cause::timed_out);
}

TEST(AgentClock, ASendThatWaitedOutAPauseFailsSoonEvenIfItsPeersMachineAnswersOnce) {
  Simulated world({.machines = 1, .ranks_per_machine = 2, .strangers = 1});
  Process& stranger = *world.agent(1).occupant({0});
  const Operation& named = world.rank(0).resolve(stranger);
  world.kill(stranger);
  world.pause(0);
  const Operation& send = world.rank(0).send(named.report->peer, {});
  world.run_for(10s);
  world.wake(world.agent(0));
  world.run_for(3 * world.network.shape.latency);
  world.cut({0});
  EXPECT_EQ(world.outcome(send, 450ms), Cause::peer_unreachable);
}

TEST(AgentClock, APeerWhoseClockLeapsCostsNobodyElseALease) {
  Simulated world({.machines = 3});
  world.run_for(2s);
  Agent& agent = world.agent(0);
  const wire::Heartbeat leap{.sender = world.agent(1).agent_id(),
                             .wanted = agent.agent_id().incarnation,
                             .uptime_ms = 60'000};
  agent.engine().datagram(bytes_of(leap));
  world.run_for(5s);
  EXPECT_TRUE(world.rank(0).reports.empty());
}

}  // namespace
}  // namespace orrery::sim
