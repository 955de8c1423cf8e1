// A rank stops, and its machine goes out of reach before it can say so.
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

/// Long enough for the stop to be no longer harmless, and for the others to have heard of that.
constexpr Duration overdue = 2900ms;

/// Of machine 0, machine 1 is a neighbour, 3 has business with it, and 5 is neither.
bool all_fail_in_time(Duration stop_at, Duration death_after) {
  Simulated world({.machines = 12});
  Process& sleeper = world.rank(0);
  world.talk(world.rank(3), sleeper);
  world.run_for(stop_at);
  world.stop(sleeper);
  const std::array waiting{&world.rank(1).receive(wire::any_peer, {}),
                           &world.rank(3).send(sleeper.id(), {.length = mebibyte}),
                           &world.rank(5).receive(wire::any_peer, {})};
  world.run_for(death_after);
  world.crash(0, false);
  world.run_for(5s - death_after);
  return std::ranges::all_of(waiting, &Operation::done);
}

TEST(RankLifecycle, AStopIsReportedInTimeWheneverItsMachineDies) {
  for (Duration stop_at = 1s; stop_at < 2s; stop_at += 130ms) {
    for (Duration delay = 0s; delay < 4s; delay += 70ms)
      EXPECT_TRUE(all_fail_in_time(stop_at, delay)) << stop_at / 1ms << ", " << delay / 1ms;
  }
}

TEST(RankLifecycle, PingsThatAreReplayedDoNotPutThatOff) {
  for (std::uint64_t seed = 0; seed < 400; ++seed) {
    Simulated world({.machines = 2, .network = {.duplication = 100}, .seed = seed});
    world.stop(world.rank(0));
    const Operation& wildcard = world.rank(1).receive(wire::any_peer, {});
    world.run_for(2100ms);
    world.cut({1}, {}, true, false);
    EXPECT_NE(world.outcome(wildcard, 2900ms), Cause::timed_out) << seed;
  }
}

TEST(RankLifecycle, ARankThatIsOverdueAsItsMachineComesBackIsSoonLostAgain) {
  Simulated world({.machines = 2});
  const auto& reports = world.rank(1).reports;
  Outage& cut = world.cut({0});
  world.run_for(4s);
  world.stop(world.rank(0));
  world.run_for(2300ms);
  world.heal(cut);
  ASSERT_TRUE(world.run_until([&] { return reports.back().change == PeerChange::resumed; }, 1s));
  world.run_for(200ms);
  world.cut({0});
  world.run_for(1500ms);
  EXPECT_EQ(reports.back().change, PeerChange::lost);
}

TEST(RankLifecycle, ItsFellowRanksStillRideOutAHarmlessCut) {
  for (Duration delay = 0s; delay < 4s; delay += 70ms) {
    Simulated world({.machines = 2, .ranks_per_machine = 2});
    Process& sender = world.rank(2);
    Process& fellow = world.rank(1);
    world.talk(sender, fellow);
    world.stop(world.rank(0));
    const Operation& doomed = sender.receive(world.rank(0).id(), {});
    world.run_for(delay);
    Outage& cut = world.cut({0});
    const Operation& block = fellow.receive(sender.id(), {.length = mebibyte});
    sender.send(fellow.id(), {.length = mebibyte});
    const Operation& halo = fellow.send(sender.id(), {});
    world.run_for(2s);
    world.heal(cut);
    EXPECT_EQ(world.outcome(block), Cause::none) << delay / 1ms;
    EXPECT_EQ(world.outcome(halo), Cause::none) << delay / 1ms;
    EXPECT_EQ(world.outcome(doomed), Cause::peer_stopped) << delay / 1ms;
    EXPECT_LE(doomed.took(), 5s) << delay / 1ms;
  }
}

TEST(RankLifecycle, AHarmlessStopAndThenAHarmlessCutCauseNoError) {
  for (Duration delay = 1500ms; delay < 3s; delay += 50ms) {
    Simulated world({.machines = 2});
    world.talk(world.rank(1), world.rank(0));
    world.stop(world.rank(0));
    world.timeline.after(2s, [&] { world.resume(world.rank(0)); });
    world.run_for(delay);
    Outage& cut = world.cut({0});
    world.run_for(2s);
    world.heal(cut);
    world.run_for(5s);
    EXPECT_TRUE(world.rank(1).reports.empty()) << delay / 1ms;
  }
}

TEST(RankLifecycle, WhatWaitsForTheAnswerOfAForsakenRankEndsWithoutIt) {
  Simulated world({.machines = 2, .network = {.bytes_per_microsecond = 125}});
  Process& sleeper = world.rank(0);
  Process& other = world.rank(1);
  world.talk(other, sleeper);
  Region* region = sleeper.expose(64).region;
  sleeper.send(other.id(), {.length = 64, .protocol = Protocol::pipeline});
  sleeper.receive(other.id(), {.length = 4 * mebibyte});
  world.stop(sleeper);
  world.run_for(overdue);
  const Operation& lent = other.send(sleeper.id(), {.length = 4 * mebibyte});
  world.run_for(10ms);
  world.cut({0});
  const std::array waiting{&lent, &std::as_const(other.access(sleeper.id(), region, {})),
                           &std::as_const(other.receive(sleeper.id(), {.length = 64}))};
  world.run_for(5s - overdue - 10ms);
  for (const Operation* operation : waiting)
    EXPECT_TRUE(operation->ended_with(Cause::peer_stopped));
}

/// The world checks that no byte of it lands once the writer has heard that the target is back.
TEST(RankLifecycle, AWriteThatAStopHasFailedDoesNotLandAfterTheResumption) {
  constexpr std::uint64_t length = 200 * kibibyte;
  for (Duration delay = 3350ms; delay < 3500ms; delay += 20ms) {
    Simulated world({.machines = 2, .network = {.bytes_per_microsecond = 1}});
    Process& sleeper = world.rank(0);
    Process& writer = world.rank(1);
    world.talk(writer, sleeper);
    Operation& exposure = sleeper.expose(length);
    ASSERT_EQ(world.outcome(exposure), Cause::none);
    world.stop(sleeper);
    world.run_for(delay);
    const Operation& write = writer.access(sleeper.id(), exposure.region,
                                           {.mode = wire::AccessMode::write, .length = length});
    EXPECT_EQ(world.outcome(write), Cause::peer_stopped);
    world.resume(sleeper);
    world.run_for(1s);
    catch_up(sleeper);
    catch_up(writer);
    world.talk(writer, sleeper);
  }
}

/// Rank 1's message arrives, but not its acknowledgement. Rank 0 runs again at `resumes_after`.
/// Returns the cut, which still lasts.
Outage& lose_an_acknowledgement(Simulated& world, Tag tag, Duration resumes_after) {
  Process& sleeper = world.rank(0);
  Process& sender = world.rank(1);
  world.talk(sender, sleeper);
  world.stop(sleeper);
  world.timeline.after(resumes_after, [&] { world.resume(sleeper); });
  world.run_for(overdue);
  const Operation& failed = sender.send(sleeper.id(), {.tag = tag});
  const auto arrived = [&] { return sleeper.agent().engine().statistics().waiting_envelopes > 0; };
  EXPECT_TRUE(world.run_until(arrived, 1ms, 1us));
  Outage& cut = world.cut({0});
  world.run_for(1900ms);
  EXPECT_TRUE(failed.ended_with(Cause::peer_stopped));
  catch_up(sleeper);
  return cut;
}

void fail_a_message_that_has_arrived(Duration resumes_after) {
  Simulated world({.machines = 2});
  Process& sleeper = world.rank(0);
  Process& sender = world.rank(1);
  Outage& cut = lose_an_acknowledgement(world, {1}, resumes_after);

  world.heal(cut);
  world.run_for(1s);
  ASSERT_FALSE(sleeper.reports.empty());
  EXPECT_EQ(sleeper.reports.front().cause, Cause::self_stopped);
  EXPECT_EQ(sender.reports.back().change, PeerChange::resumed);
  catch_up(sleeper);
  catch_up(sender);
  EXPECT_EQ(world.outcome(sleeper.receive(sender.id(), {.tag = {1}, .waits = false})),
            Cause::no_message);
  world.talk(sender, sleeper);
}

TEST(RankLifecycle, ARankThatRanAgainInTimeIsFencedAllTheSameIfItWasForsaken) {
  fail_a_message_that_has_arrived(3200ms);
}

TEST(RankLifecycle, SoIsOneThatHasResumedWithEverybodyMeanwhile) {
  fail_a_message_that_has_arrived(4s);
}

TEST(RankLifecycle, AClaimDoesNotCarryAFailedMessageOverTheFence) {
  Simulated world({.machines = 2});
  Process& sleeper = world.rank(0);
  Process& sender = world.rank(1);
  Outage& cut = lose_an_acknowledgement(world, {}, 4s);
  Operation& claim = sleeper.receive(sender.id(), {.mode = wire::ReceiveMode::claim});
  ASSERT_EQ(world.outcome(claim), Cause::none);

  world.heal(cut);
  world.run_for(1s);
  catch_up(sender);
  EXPECT_EQ(world.outcome(sleeper.receive_claimed(claim, 8)), Cause::message_withdrawn);
  EXPECT_EQ(sleeper.agent().engine().statistics().waiting_envelopes, 0);
}

/// Its receive has no bytes to fetch, so it would never learn that the sender has withdrawn it.
TEST(RankLifecycle, AnEmptyMessageThatAForsakenRankSentInVainIsNotDelivered) {
  Simulated world({.machines = 2});
  Process& sleeper = world.rank(0);
  Process& receiver = world.rank(1);
  world.talk(sleeper, receiver);
  world.stop(sleeper);
  world.run_for(overdue);
  Outage& cut = world.cut({0});
  world.run_for(300ms);
  world.resume(sleeper);
  const Operation& failed = sleeper.send(receiver.id(), {.length = 0, .synchronous = true});
  world.run_for(1600ms);
  world.heal(cut);
  ASSERT_EQ(world.outcome(failed), Cause::self_stopped);
  world.run_for(1s);
  catch_up(sleeper);
  catch_up(receiver);
  EXPECT_EQ(world.outcome(receiver.receive(sleeper.id(), {.waits = false})), Cause::no_message);
}

TEST(RankLifecycle, ASuccessorsFenceSparesTheMessagesOfARankThatHadLeft) {
  Simulated world({.machines = 2, .ranks_per_machine = 2});
  Process& sleeper = world.rank(0);
  Process& leaver = world.rank(2);
  // Its place in the old agent's stream is past all that the successor will write.
  ASSERT_EQ(world.outcome(leaver.send(sleeper.id(), {.length = 4 * kibibyte})), Cause::none);
  ASSERT_EQ(world.outcome(leaver.leave()), Cause::none);
  world.run_for(1s);
  world.crash(1, true);
  Agent& successor = world.replace_agent(1);
  successor.notice_exit({leaver.id().slot, 1});
  Process& survivor = *successor.attach({1}, true);
  world.run_for(2s);

  world.stop(sleeper);
  world.run_for(overdue);
  Outage& cut = world.cut({0});
  world.run_for(1900ms);
  ASSERT_EQ(survivor.reports.back().cause, Cause::peer_stopped);
  world.heal(cut);
  world.resume(sleeper);
  world.run_for(1s);
  catch_up(sleeper);
  EXPECT_EQ(world.outcome(sleeper.receive(leaver.id(), {.length = 4 * kibibyte})), Cause::none);
}

TEST(RankLifecycle, ALeaversSlotIsTakenOnlyOnceForEachRestartThatTheLauncherAnnounces) {
  Simulated world({.machines = 2});
  Agent& agent = world.agent(0);
  Process& leaver = world.rank(0);
  ASSERT_EQ(world.outcome(leaver.leave()), Cause::none);
  agent.notice_exit({.slot = {0}});
  EXPECT_EQ(agent.attach({0}), nullptr);

  Process* successor = world.restart_leaver(leaver);
  ASSERT_NE(successor, nullptr);
  ASSERT_EQ(world.outcome(successor->leave()), Cause::none);
  EXPECT_EQ(agent.attach({0}), nullptr);
}

/// The first leave waits for the neighbour for longer than a harmless cut, so a loss is reported.
TEST(RankLifecycle, ANeighbourThatMissedSeveralLeavesInOneSlotTakesNoneForADeath) {
  Simulated world({.machines = 2});
  Outage& cut = world.cut({0});
  for (int count = 0; count < 3; ++count) {
    ASSERT_EQ(world.outcome(world.rank(0).leave()), Cause::none);
    ASSERT_GT(world.now() - cut.start, 2500ms);
    ASSERT_NE(world.restart_leaver(world.rank(0)), nullptr);
  }
  world.heal(cut);
  world.run_for(2s);
  std::vector<wire::PeerReport> reports = world.rank(1).reports;
  std::erase_if(reports, [](const auto& one) { return one.cause == Cause::peer_unreachable; });
  ASSERT_EQ(reports.size(), 1);
  EXPECT_EQ(reports[0].cause, Cause::peer_left);
  EXPECT_EQ(reports[0].incarnation, world.rank(0).incarnation());
}

/// Machine 5 is no neighbour of machine 0, so no leave waits for it.
TEST(RankLifecycle, AMachineThatMissedSeveralLeavesInOneSlotTakesNoneForADeath) {
  Simulated world({.machines = 12});
  Outage& cut = world.cut({0}, {5});
  for (int count = 0; count < 3; ++count) {
    ASSERT_EQ(world.outcome(world.rank(0).leave()), Cause::none);
    ASSERT_NE(world.restart_leaver(world.rank(0)), nullptr);
  }
  world.heal(cut);
  world.run_for(2s);
  ASSERT_EQ(world.rank(5).reports.size(), 1);
  EXPECT_EQ(world.rank(5).reports[0].cause, Cause::peer_left);
  EXPECT_EQ(world.rank(5).reports[0].incarnation, world.rank(0).incarnation());
}

/// Seed 30564 of `--leavers` found this.
TEST(RankLifecycle, AReadThatReachesALeaversSuccessorFails) {
  Simulated world({.machines = 2, .network = {.latency = 5ms}});
  Process& leaver = world.rank(0);
  world.talk(world.rank(1), leaver);
  Region* region = leaver.expose(mebibyte).region;
  world.run_for(1s);
  // The successor attaches while the read is on its way.
  const Operation& leave = leaver.leave();
  world.run_for(4ms);
  const Operation& read = world.rank(1).access(leaver.id(), region, {.length = mebibyte});
  ASSERT_FALSE(leave.done());
  ASSERT_NE(world.restart_leaver(leaver), nullptr);
  EXPECT_EQ(world.outcome(read), Cause::peer_left);
}

TEST(RankLifecycle, AStrangerHearsOfAnEarlierLeaveOnlyIfItKnewTheLeaver) {
  for (const bool knew_leaver : {true, false}) {
    Simulated world({.machines = 1, .strangers = 1});
    Process& stranger = world.rank(1);
    Outage& cut = world.cut({0});
    if (knew_leaver) stranger.resolve(world.rank(0));
    ASSERT_EQ(world.outcome(world.rank(0).leave()), Cause::none);
    Process& successor = *world.restart_leaver(world.rank(0));
    world.heal(cut);
    ASSERT_EQ(world.outcome(successor.send(successor.resolve(stranger).report->peer, {})),
              Cause::none);
    ASSERT_EQ(stranger.reports.size(), knew_leaver ? 1 : 0);
    for (const wire::PeerReport& report : stranger.reports)
      EXPECT_EQ(report.cause, Cause::peer_left);
  }
}

/// Rank 1 shares the leaver's machine, rank 2 is on a neighbour, and rank 10 has no link to it.
TEST(RankLifecycle, ALeaversSuccessorIsReportedEverywhereWithoutALoss) {
  Simulated world({.machines = 12, .ranks_per_machine = 2});
  Process& leaver = world.rank(0);
  ASSERT_EQ(world.outcome(leaver.send(world.rank(2).id(), {})), Cause::none);
  ASSERT_EQ(world.outcome(leaver.leave()), Cause::none);
  world.run_for(1s);
  Process* successor = world.restart_leaver(leaver);
  ASSERT_NE(successor, nullptr);
  world.run_for(1s);
  EXPECT_EQ(world.outcome(world.rank(2).receive(leaver.id(), {})), Cause::none);

  for (const int rank : {1, 2, 10}) {
    Process& peer = world.rank(rank);
    ASSERT_EQ(peer.reports.size(), 1) << rank;
    EXPECT_EQ(peer.reports[0].change, PeerChange::restarted);
    EXPECT_EQ(peer.reports[0].incarnation, successor->incarnation());
    catch_up(peer);
    world.talk(peer, *successor);
    world.talk(*successor, peer);
  }

  // The roster after a cut names the leaver again, which must not count as another restart.
  Outage& cut = world.cut({0});
  world.run_for(6s);
  world.heal(cut);
  world.run_for(2s);
  EXPECT_EQ(world.rank(2).reports.back().change, PeerChange::resumed);
  EXPECT_EQ(
      std::ranges::count(world.rank(2).reports, PeerChange::restarted, &wire::PeerReport::change),
      1);
}

TEST(RankLifecycle, AnOldRosterDoesNotBringBackThePredecessorOfAResolvedRank) {
  Simulated world({.machines = 1, .ranks_per_machine = 2, .strangers = 1});
  Process& stranger = *world.agent(1).occupant({0});
  const Operation& named = world.rank(0).resolve(stranger);
  world.pause(1, true);
  world.rank(0).send(named.report->peer, {});
  world.kill(world.rank(1));
  world.run_for(100ms);
  const Process& successor = *world.agent(0).attach({1});
  const Operation& resolved = stranger.resolve(successor);
  world.wake(world.agent(1));
  world.run_for(2s);
  EXPECT_TRUE(stranger.reports.empty());
  const Operation& send = stranger.send(resolved.report->peer, {});
  ASSERT_EQ(world.outcome(send), Cause::none);
  EXPECT_EQ(send.report->incarnation, successor.incarnation());
}

/// A short cut leaves a write's slice in a lane that backs off, and then one of the two is given
/// up. The control stream recovers first, so the news of that and of the return overtakes the
/// slice.
void strand_a_slice(std::size_t stopped, Cause expected) {
  constexpr OneSided block{.mode = wire::AccessMode::write, .length = 100 * kibibyte};
  Simulated world({.machines = 2, .network = {.bytes_per_microsecond = 125}});
  Process& target = world.rank(0);
  Process& writer = world.rank(1);
  Region* region = target.expose(block.length).region;
  world.run_for(10ms);
  ASSERT_EQ(world.outcome(writer.access(target.id(), region, block)), Cause::none);
  world.stop(world.rank(stopped));
  world.run_for(lease_duration - 300ms);
  const Operation& write = writer.access(target.id(), region, block);
  world.run_for(500us);
  Outage& cut = world.cut({0});
  world.run_for(210ms);
  world.heal(cut);
  ASSERT_EQ(world.unread_outcome(write), expected);

  world.resume(world.rank(stopped));
  ASSERT_TRUE(world.run_until([&] { return world.rank(1 - stopped).reports.size() == 2; }, 200ms));
  const ByteView memory = target.memory.bytes(region->memory);
  const std::vector at_return(memory.begin(), memory.end());
  world.run_for(3s);
  EXPECT_TRUE(std::ranges::equal(memory, at_return));
}

TEST(RankLifecycle, NoSliceOfAFailedWriteLandsAfterItsTargetsReturn) {
  strand_a_slice(0, Cause::peer_stopped);
}

TEST(RankLifecycle, NorAfterItsWritersReturn) {
  strand_a_slice(1, Cause::self_stopped);
}

}  // namespace
}  // namespace orrery::sim
