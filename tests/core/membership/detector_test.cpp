#include <numeric>

#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

void resume_and_talk(Simulated& world, std::size_t sender, std::size_t receiver) {
  catch_up(world.rank(sender));
  catch_up(world.rank(receiver));
  world.talk(world.rank(sender), world.rank(receiver));
}

TEST(Detector, AFirstMessageToASilentMachineDoesNotPutOffItsLoss) {
  Simulated world({.machines = 3});
  const Operation& wildcard = world.rank(0).receive(wire::any_peer, {});
  world.run_for(1s);
  world.crash(1, false);
  world.run_for(2900ms);
  world.rank(0).send(world.rank(1).id(), {});
  EXPECT_EQ(world.outcome(wildcard, 2100ms), Cause::peer_unreachable);
}

TEST(Detector, ARankThatStopsBehindACutIsReportedInTime) {
  // Machines 0 and 5 are not neighbours, and have had no business.
  Simulated world({.machines = 16});
  const Operation& wildcard = world.rank(0).receive(wire::any_peer, {});
  world.run_for(1s);
  world.cut({0}, {5});
  world.stop(world.rank(5));
  EXPECT_EQ(world.outcome(wildcard, 5s), Cause::peer_unreachable);
}

TEST(Detector, NoOtherNewsHidesThatARankHasStoppedBehindACut) {
  for (Duration start = 0s; start <= 2s; start += 100ms) {
    Simulated world({.machines = 16});
    const Operation& wildcard = world.rank(0).receive(wire::any_peer, {});
    world.run_for(1s);
    world.stop(world.rank(5));
    // A neighbour's suspicion makes everybody look at machine 5, and find it well.
    world.timeline.after(400ms, [&] {
      world.timeline.after(1200ms, [&, &brief = world.cut({5}, {6})] { world.heal(brief); });
    });
    world.run_for(start);
    world.cut({0}, {5});
    EXPECT_EQ(world.outcome(wildcard), Cause::peer_unreachable) << start / 1ms << " ms";
  }
}

TEST(Detector, ARankThatHasLeftIsNotMournedWhenItsMachineGoesDownAfterwards) {
  // More links than have a turn in one tick.
  constexpr std::size_t machines = 200;
  for (const Duration later : {1ms, 100ms}) {
    Simulated world({.machines = machines});
    Process& leaver = world.rank(0);
    for (std::size_t rank = 1; rank < machines; ++rank) leaver.send(world.rank(rank).id(), {});
    world.run_for(2s);
    ASSERT_EQ(world.outcome(leaver.leave()), Cause::none);
    world.run_for(later);
    world.crash(0, false);
    world.run_for(6s);
    int refused = 0;
    for (std::size_t rank = 1; rank < machines; ++rank) {
      if (world.outcome(world.rank(rank).receive(leaver.id(), {})) != Cause::none) ++refused;
    }
    EXPECT_EQ(refused, 0) << later / 1ms << " ms";
  }
}

TEST(Detector, NorIsOneThatLeftDuringAHarmlessCut) {
  Simulated world({.machines = 2});
  Process& leaver = world.rank(0);
  ASSERT_EQ(world.outcome(leaver.send(world.rank(1).id(), {})), Cause::none);
  Outage& cut = world.cut({0});
  world.timeline.after(2s, [&] { world.heal(cut); });
  ASSERT_EQ(world.outcome(leaver.leave()), Cause::none);
  world.crash(0, false);
  world.run_for(6s);
  EXPECT_EQ(world.outcome(world.rank(1).receive(leaver.id(), {})), Cause::none);
}

TEST(Detector, AMachineThatDiesWithAllOfItsNeighboursIsMissedInTime) {
  for (const Duration later : {0s, 10s}) {
    Simulated world({.machines = 64});
    world.run_for(1s);
    for (const Site site : {1, 2, 4, 8, 16, 32, 48, 56, 60, 62, 63}) world.crash(site, false);
    world.run_for(later);
    world.crash(0, false);
    world.run_for(5s);
    EXPECT_EQ(world.rank(21).reports.size(), 12);
  }
}

TEST(Detector, AHarmlessPauseOfItsMachineDoesNotPutOffTheLossOfAStoppedRank) {
  Simulated world({.machines = 2});
  const Operation& wildcard = world.rank(0).receive(wire::any_peer, {});
  world.run_for(1s);
  world.stop(world.rank(1));
  world.pause(1);
  world.run_for(2s);
  world.wake(world.agent(1));
  EXPECT_EQ(world.outcome(wildcard, 2800ms), Cause::peer_stopped);
}

TEST(Detector, AZombieNeverTakesThePlaceOfASuccessorThatIsCutOff) {
  Simulated world({.machines = 3});
  Agent& zombie = world.agent(1);
  world.pause(1);
  world.rejoin(1, 0);
  world.run_for(1s);
  // This one has never heard of the zombie.
  world.crash(2, false);
  world.restart(2, world.agent(0).current_table(), false).attach({0});
  world.run_for(1s);

  world.pause(1);
  world.run_for(5s);
  world.wake(zombie);
  world.run_for(2s);
  world.wake(world.agent(1));
  world.run_for(2s);
  resume_and_talk(world, 1, 2);
}

TEST(Detector, ACutOffMachineThatReplacesItsAgentNeverDisplacesTheOneThatRejoined) {
  for (const bool had_rejoined_itself : {false, true}) {
    Simulated world({.machines = 2});
    if (had_rejoined_itself) {
      world.crash(1, false);
      world.rejoin(1, 0);
    }
    wire::JobTable table = world.agent(1).table();
    world.run_for(1s);
    world.crash(1, false);
    const wire::AgentId rejoined = world.rejoin(1, 0).agent_id();
    world.run_for(1s);
    world.pause(1);
    table.age += 2s;
    table.machines[1].incarnation = {world.random().next()};
    table.machines[1].replacements = 3;
    world.start_successor(1, table);
    world.run_for(10s);
    EXPECT_EQ(world.agent(0).engine().directory()[{1}].agent_id, rejoined);
  }
}

TEST(Detector, ARestartThatWasGivenAStaleTableStillRejoins) {
  Simulated world({.machines = 2});
  const wire::JobTable stale = world.agent(0).table();
  for (int restart = 0; restart < 2; ++restart) {
    world.crash(1, false);
    world.rejoin(1, 0);
    world.run_for(1s);
  }
  world.crash(1, false);
  world.restart(1, stale, true).attach({0});
  world.run_for(5s);
  resume_and_talk(world, 0, 1);
}

TEST(Detector, SoDoesOneWhoseInformantMissedTheEarlierRestarts) {
  Simulated world({.machines = 3});
  Outage& cut = world.cut({2});
  for (int restart = 0; restart < 3; ++restart) {
    world.crash(1, false);
    world.rejoin(1, 0);
    world.run_for(1s);
  }
  world.crash(1, false);
  world.heal(cut);
  world.rejoin(1, 2);
  world.run_for(5s);
  resume_and_talk(world, 0, 1);
}

TEST(Detector, AZombieThatTheInformantNeverMetIsStillOlderThanItsSuccessor) {
  Simulated world({.machines = 3});
  Outage& cut = world.cut({2});
  for (int restart = 0; restart < 2; ++restart) {
    world.crash(1, false);
    world.rejoin(1, 0);
    world.run_for(1s);
  }
  Agent& zombie = world.agent(1);
  world.pause(1);
  world.heal(cut);
  const wire::AgentId successor = world.rejoin(1, 2).agent_id();
  world.run_for(5s);

  world.pause(1);
  world.run_for(5s);
  world.wake(zombie);
  world.run_for(2s);
  for (const Site site : {0, 2})
    EXPECT_EQ(world.agent(site).engine().directory()[{1}].agent_id, successor);
  EXPECT_EQ(zombie.engine().successor(), successor);
}

TEST(Detector, AMachineWhoseClockStoodStillLearnsTheAgeOfTheJob) {
  Simulated world({.machines = 2});
  world.pause(1, false);
  world.run_for(10s);
  world.wake(world.agent(1));
  world.run_for(1s);
  EXPECT_GT(world.agent(1).current_table().age, 10s);
}

TEST(Detector, TwoMachinesThatHaveMovedFindEachOtherWhenNobodyElseKnowsThem) {
  Simulated world({.machines = 3});
  for (const Site site : {0, 1}) world.crash(site, false);
  for (const Site site : {0, 1}) world.rejoin(site, 2);
  world.crash(2, false);
  world.run_for(5s);
  resume_and_talk(world, 0, 1);
}

TEST(Detector, SoDoTwoThatWereCutOffFromEachOtherUntilLongAfterThat) {
  Simulated world({.machines = 3});
  Outage& cut = world.cut({0}, {1});
  for (const Site site : {0, 1}) world.crash(site, false);
  for (const Site site : {0, 1}) world.rejoin(site, 2);
  world.crash(2, false);
  world.run_for(20s);
  world.heal(cut);
  world.run_for(1s);
  resume_and_talk(world, 0, 1);
}

TEST(Detector, TwoMachinesThatRejoinAtOnceMeetBeforeTheirInformantIsGone) {
  Simulated world({.machines = 3, .network = {.multicast = false}});
  for (const Site site : {0, 1}) world.crash(site, false);
  for (const Site site : {0, 1}) world.rejoin(site, 2);
  world.run_for(200ms);
  world.crash(2, false);
  world.run_for(5s);
  resume_and_talk(world, 0, 1);
}

/// Each successor is given a table that has the other's predecessor.
void replace_both_and_wake_their_zombies(Simulated& world, bool clocks_run) {
  Agent& first = world.agent(0);
  Agent& second = world.agent(1);
  world.pause(0, clocks_run);
  world.pause(1, clocks_run);
  world.restart(0, second.current_table(), true).attach({0});
  world.restart(1, first.current_table(), true).attach({0});
  world.run_for(5s);
  world.wake(first);
  world.wake(second);
  world.run_for(5s);
}

TEST(Detector, TwoSuccessorsFindEachOtherThroughTheirZombies) {
  Simulated world({.machines = 2, .network = {.multicast = false}});
  world.run_for(1s);
  replace_both_and_wake_their_zombies(world, true);
  resume_and_talk(world, 0, 1);
}

TEST(Detector, ZombiesThatEachMeetTheOthersSuccessorFirstStillIntroduceThem) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Simulated world({.machines = 2, .network = {.multicast = false}, .seed = seed});
    world.run_for(1s + seed * 25ms);
    // With their clocks stopped, neither has a ping due when it wakes.
    replace_both_and_wake_their_zombies(world, false);
    resume_and_talk(world, 0, 1);
  }
}

TEST(Detector, MachinesThatAreCutOffTogetherStillLearnOfEachOthersLosses) {
  // Machines 0 and 5 are not neighbours, so no news can pass between them.
  Simulated world({.machines = 16});
  world.cut({0, 5});
  world.run_for(6s);
  catch_up(world.rank(0));
  const Operation& wildcard = world.rank(0).receive(wire::any_peer, {});
  world.kill(world.rank(5));
  EXPECT_EQ(world.outcome(wildcard), Cause::peer_died);
}

TEST(Detector, AMachineWhoseClockStoodStillCatchesUpOnTheNews) {
  Simulated world({.machines = 16, .network = {.latency = 5ms}});
  world.crash(0, false);
  world.rejoin(0, 1);
  // Its pings are out. When it wakes, machine 5's pong will look as if it had just come.
  world.run_for(2ms);
  world.pause(0, false);
  world.run_for(5s);
  world.crash(5, false);
  world.run_for(5s);
  world.wake(world.agent(0));
  const Operation& wildcard = world.rank(0).receive(wire::any_peer, {});
  ASSERT_EQ(world.outcome(wildcard), Cause::peer_unreachable);
  EXPECT_EQ(wildcard.report->peer, world.rank(5).id());
}

TEST(Detector, NewsOfALossOutlastsAnyDeafnessThatGoesUnpunished) {
  for (Duration start = 0s; start <= 1s; start += 100ms) {
    Simulated world({.machines = 16});
    const Operation& wildcard = world.rank(0).receive(wire::any_peer, {});
    world.run_for(1s);
    world.crash(5, false);
    world.run_for(start);
    world.pause(0, false);
    world.agent(0).fill_socket();
    world.run_for(2900ms);
    world.wake(world.agent(0));
    EXPECT_EQ(world.outcome(wildcard), Cause::peer_unreachable) << start / 1ms << " ms";
  }
}

TEST(Detector, ABriefCutThatSwallowsTheFirstNewsDoesNotMakeALossLate) {
  for (Duration start = 0s; start <= 1200ms; start += 100ms) {
    for (const Duration length : {300ms, 700ms, 1200ms, 2000ms}) {
      Simulated world({.machines = 16});
      const Operation& wildcard = world.rank(0).receive(wire::any_peer, {});
      world.run_for(1010ms);
      world.crash(5, false);
      world.run_for(start);
      Outage& cut = world.cut({0});
      world.run_for(length);
      world.heal(cut);
      EXPECT_EQ(world.outcome(wildcard, 5s - start - length), Cause::peer_unreachable)
          << length / 1ms << " ms from " << start / 1ms;
    }
  }
}

TEST(Detector, NorDoBriefCutsThatSwallowItsRepeatsToo) {
  for (Duration start = 0s; start <= 1100ms; start += 100ms) {
    Simulated world({.machines = 16});
    const Operation& wildcard = world.rank(0).receive(wire::any_peer, {});
    world.run_for(1010ms);
    world.crash(5, false);
    world.run_for(start);
    for (int count = 0; count < 3; ++count) {
      Outage& cut = world.cut({0});
      world.run_for(200ms);
      world.heal(cut);
      world.run_for(core::timing::news_interval - 200ms);
    }
    EXPECT_EQ(world.outcome(wildcard, 1550ms - start), Cause::peer_unreachable) << start / 1ms;
  }
}

TEST(Detector, NorDoTwoPausesThatSwallowItsRepeatToo) {
  for (int trial = 0; trial < 50; ++trial) {
    const Duration start = 500ms + trial % 10 * 60ms;
    Simulated world({.machines = 24});
    const Operation& wildcard = world.rank(21).receive(wire::any_peer, {});
    world.run_for(1s + trial / 10 * 100ms);
    world.crash(15, false);
    world.run_for(start);
    for (const Duration length : {500ms, 2000ms}) {
      world.pause(21);
      world.agent(21).fill_socket();
      world.run_for(length);
      world.wake(world.agent(21));
      world.run_for(560ms);
    }
    EXPECT_EQ(world.outcome(wildcard, 1230ms - start), Cause::peer_unreachable) << trial;
  }
}

TEST(Detector, AQuickRestartDoesNotHideALossFromAMachineThatCannotHearTheSuccessor) {
  Simulated world({.machines = 9});
  const Operation& wildcard = world.rank(3).receive(wire::any_peer, {});
  world.run_for(120ms);
  world.crash(0, false);
  world.cut({0}, {3});
  world.run_for(550ms);
  world.rejoin(0, 1);
  EXPECT_EQ(world.outcome(wildcard, 4300ms), Cause::peer_unreachable);
}

TEST(Detector, ARestartedMachineLearnsOfAnOldDeathInTimeThoughItHearsOnlyOnePong) {
  for (Duration lull = 0ms; lull < 400ms; lull += 10ms) {
    Simulated world({.machines = 2, .ranks_per_machine = 2, .network = {.latency = 5ms}});
    world.kill(world.rank(1));
    world.crash(1, false);
    world.run_for(10s);
    Outage& cut = world.cut({1});
    world.rejoin(1, 0);
    const Operation& wildcard = world.rank(2).receive(wire::any_peer, {});
    world.run_for(2s);
    world.heal(cut);
    world.run_for(lull);
    world.cut({1});
    EXPECT_NE(world.outcome(wildcard, 2850ms - lull), Cause::timed_out) << lull / 1ms;
  }
}

/// Seed 70256040 found this.
TEST(Detector, APostBeforeThatPongDoesNotMakeTheOldDeathLate) {
  for (Duration lull = 0ms; lull < 400ms; lull += 10ms) {
    Simulated world({.machines = 2, .ranks_per_machine = 2, .network = {.latency = 5ms}});
    world.kill(world.rank(1));
    world.crash(1, false);
    world.run_for(10s);
    Outage& cut = world.cut({1});
    world.rejoin(1, 0);
    const Operation& wildcard = world.rank(2).receive(wire::any_peer, {});
    world.run_for(2s);
    world.rank(3).send(world.rank(0).id(), {});
    world.heal(cut);
    world.run_for(lull);
    world.cut({1});
    EXPECT_NE(world.outcome(wildcard, 2850ms - lull), Cause::timed_out) << lull / 1ms;
  }
}

TEST(Detector, NewsOfALossDiesDown) {
  Simulated world({.machines = 16, .network = {.loss = 5}});
  world.run_for(1s);
  const auto bytes_in_a_while = [&] {
    const std::uint64_t before = world.network.traffic(0).datagram_bytes;
    world.run_for(10s);
    return world.network.traffic(0).datagram_bytes - before;
  };
  const std::uint64_t calm = bytes_in_a_while();
  world.kill(world.rank(5));
  world.run_for(10s);
  EXPECT_LT(bytes_in_a_while(), calm * 5 / 4);
}

TEST(Detector, ARackThatIsBrieflyCutOffMissesNoLossMeanwhile) {
  // Most neighbours of a machine in the middle of it are in the rack too.
  std::vector<Site> rack(20);
  std::iota(rack.begin(), rack.end(), 0);
  for (Duration start = 200ms; start <= 600ms; start += 200ms) {
    Simulated world({.machines = 200});
    const Operation& wildcard = world.rank(10).receive(wire::any_peer, {});
    world.run_for(1s);
    world.crash(100, false);
    world.run_for(start);
    Outage& cut = world.cut(rack);
    world.run_for(2s);
    world.heal(cut);
    EXPECT_EQ(world.outcome(wildcard, 3s - start), Cause::peer_unreachable) << start / 1ms << " ms";
  }
}

TEST(Detector, AMachineThatAnswersOnceAfterALongSilenceStaysWatched) {
  Simulated world({.machines = 16});
  const Operation& wildcard = world.rank(5).receive(wire::any_peer, {});
  // Its neighbours give machine 0 up and have no more to say of it, but machine 5 hears from it.
  world.cut({0}, {1, 2, 4, 8, 12, 14, 15});
  Outage& cut = world.cut({0}, {3, 5, 6, 7, 9, 10, 11, 13});
  world.run_for(2800ms);
  world.heal(cut);
  world.run_for(1s);
  world.crash(0, false);
  EXPECT_EQ(world.outcome(wildcard), Cause::peer_unreachable);
}

std::uint64_t datagrams_during(Simulated& world, Duration span) {
  const auto total = [&] {
    std::uint64_t sum = 0;
    for (Site site = 0; site < world.sites(); ++site) sum += world.network.traffic(site).datagrams;
    return sum;
  };
  const std::uint64_t before = total();
  world.run_for(span);
  return total() - before;
}

TEST(Detector, ALinkBeyondTheNeighboursCostsAtMostFourDatagramsASecond) {
  Simulated world({.machines = 16});
  world.run_for(1s);
  const std::uint64_t without = datagrams_during(world, 100s);
  world.talk(world.rank(0), world.rank(5));
  world.run_for(3s);
  // Three, unless the two pings cross. A neighbour costs eight.
  EXPECT_LE(datagrams_during(world, 100s) - without, 400U);
}

TEST(Detector, ALinkBeyondTheNeighboursRidesOutTwoSecondsAndEndsInTimeWheneverItIsCut) {
  for (Duration rest = 3s; rest < 4100ms; rest += 70ms) {
    Simulated world({.machines = 16});
    world.talk(world.rank(0), world.rank(5));
    const Operation& near = world.rank(0).receive(wire::any_peer, {});
    const Operation& far = world.rank(5).receive(wire::any_peer, {});
    world.run_for(rest);
    // With half a second to spare.
    Outage& cut = world.cut({0}, {5});
    world.run_for(2500ms);
    world.heal(cut);
    world.run_for(rest);
    ASSERT_FALSE(near.done() || far.done());

    world.cut({0}, {5});
    world.run_for(4100ms);
    EXPECT_TRUE(near.done() && far.done());
  }
}

TEST(Detector, AMachineThatIsOnlyLateCostsTheOthersLittle) {
  Simulated world({.machines = 200});
  world.run_for(1s);
  const std::uint64_t calm = datagrams_during(world, 4500ms);
  world.pause(0);
  std::uint64_t troubled = datagrams_during(world, 1500ms);
  world.wake(world.agent(0));
  troubled += datagrams_during(world, 3s);
  // Trying every 100 ms, and passing each notice on by itself, took 49.
  EXPECT_LT((troubled - calm) / world.sites(), 35U);
}

TEST(Detector, TheReunionsAfterAWideCutAreSpreadOut) {
  Simulated world({.machines = 200});
  std::vector<Site> rack(60);
  std::iota(rack.begin(), rack.end(), Site{0});
  world.run_for(1s);
  Outage& cut = world.cut(rack);
  world.run_for(20s);
  const auto reports = [&] { return world.rank(199).reports.size(); };
  world.heal(cut);
  std::size_t most = 0;
  for (Duration waited{}; waited < 3s; waited += 500ms) {
    const std::size_t before = reports();
    world.run_for(500ms);
    most = std::max(most, reports() - before);
  }
  EXPECT_LT(most, 2 * rack.size() / 3);
  EXPECT_EQ(reports(), 2 * rack.size());
  world.failures.check_reunited();
}

/// The parameter is the distance between the machines that go: a rack, or scattered.
class ATenthOfTheMachines : public testing::TestWithParam<std::size_t> {
 protected:
  ATenthOfTheMachines() {
    while (tenth_.size() < world_.sites() / 10) tenth_.push_back(tenth_.size() * GetParam());
    world_.run_for(1s);
  }

  Simulated world_{{.machines = 200}};
  std::vector<Site> tenth_;
  Process& onlooker_ = world_.rank(199);
};
INSTANTIATE_TEST_SUITE_P(Detector, ATenthOfTheMachines, testing::Values(1, 8));

// The world checks that every other rank is told in time, too.
TEST_P(ATenthOfTheMachines, CrashAtOnce) {
  for (const Site site : tenth_) world_.crash(site, false);
  world_.run_for(5s);
  EXPECT_EQ(onlooker_.reports.size(), tenth_.size());
}

TEST_P(ATenthOfTheMachines, AreCutOffAtOnceAndReturn) {
  Outage& cut = world_.cut(tenth_);
  world_.run_for(5s);
  world_.heal(cut);
  world_.run_for(1s);
  world_.failures.check_reunited();
  EXPECT_EQ(onlooker_.reports.size(), 2 * tenth_.size());
}

/// The seeds 80497675 and 80708191 found this. No heartbeat waits in the socket, so the clock skips
/// only at the witness's next ping. By then, the time for a silent machine to answer is used up.
TEST(Detector, ALateSkipGivesASilentMachineNoFurtherTime) {
  for (Duration pause = 1800ms; pause <= 2200ms; pause += 20ms) {
    Simulated world({.machines = 3});
    world.talk(world.rank(0), world.rank(1));
    world.run_for(2s);
    world.crash(1, false);
    const Operation& send = world.rank(0).send(world.rank(1).id(), {});
    world.run_for(2700ms);
    world.pause(0, false);
    world.agent(0).fill_socket();
    world.run_for(pause);
    world.wake(world.agent(0));
    EXPECT_EQ(world.outcome(send, 500ms), Cause::peer_unreachable) << pause / 1ms << " ms";
  }
}

}  // namespace
}  // namespace orrery::sim
