// The checks must be able to fail. Each case falsifies one fact in the record of a sound run.
#include <gmock/gmock.h>

#include "core/simulated.hpp"
#include "wire/contexts.hpp"

namespace orrery::sim {
namespace {

using testing::HasSubstr;

/// At 1 Gbit/s this takes 8 ms, so its bound is a little over 66 ms.
constexpr std::uint64_t megabyte = 1'000'000;

class Checks : public testing::Test {
 protected:
  Checks() {
    transfer(8);
    world.run_for(5s);
  }

  Operation& transfer(std::uint64_t length, std::size_t target = 1) {
    world.rank(0).send(world.rank(target).id(), {.length = length});
    Operation& receive = world.rank(target).receive(world.rank(0).id(), {.length = length});
    EXPECT_TRUE(world.run_until([&] { return receive.succeeded(); }, 5s));
    return receive;
  }
  static void pretend_it_took(Operation& operation, Duration time) {
    operation.completed.time = operation.posted.time + time;
  }

  CheckedWorld world{{.machines = 3, .network = {.bytes_per_microsecond = 125}}};
};

TEST_F(Checks, ATransferHasTwiceItsWireTimePlus50Milliseconds) {
  Operation& receive = transfer(megabyte);
  pretend_it_took(receive, 66ms);
  EXPECT_EQ(world.verdict(), "");
  pretend_it_took(receive, 67ms);
  EXPECT_THAT(world.verdict(), HasSubstr("promise 5"));
}

TEST_F(Checks, BeingSlowEarnsNoOverlap) {
  Operation& first = transfer(megabyte);
  for (int count = 0; count < 5; ++count) transfer(megabyte);
  pretend_it_took(first, 70ms);
  EXPECT_THAT(world.verdict(), HasSubstr("promise 5"));
}

TEST_F(Checks, ADatagramThatWasLostLongAgoExcusesNothing) {
  world.network.shape.loss = 20;
  world.run_for(5s);
  world.network.shape.loss = 0;
  world.run_for(3s);
  pretend_it_took(transfer(8), 51ms);
  EXPECT_THAT(world.verdict(), HasSubstr("promise 5"));
}

TEST_F(Checks, ACutExcusesOnlyItsOwnMachinesAndOnlyBeforeTheDeadline) {
  Operation& receive = transfer(8);
  world.cut({0}, {2});
  world.run_for(60ms);
  world.cut({0}, {1});
  pretend_it_took(receive, 100ms);
  EXPECT_THAT(world.verdict(), HasSubstr("promise 5"));
}

TEST_F(Checks, ATransferThatOverlapsACutIsCountedApart) {
  Operation& receive = transfer(8);
  world.cut({0}, {1});
  pretend_it_took(receive, 100ms);
  EXPECT_EQ(world.verdict(), "");
  EXPECT_EQ(world.progress.timings().slow_apart, 1);
}

TEST_F(Checks, ATransferToAStoppedRankIsTimedFromItsWaking) {
  Operation& receive = transfer(8);
  world.rank(1).stops.emplace_back(receive.posted.time, receive.posted.time + 1s);
  pretend_it_took(receive, 1050ms);
  EXPECT_EQ(world.verdict(), "");
  pretend_it_took(receive, 1052ms);
  EXPECT_THAT(world.verdict(), HasSubstr("promise 5"));
}

TEST_F(Checks, OnlyAStoppedSenderMayGetItsCompletionLate) {
  Operation& send = world.history[transfer(8).report->value];
  pretend_it_took(send, 1s);
  world.rank(0).stops.emplace_back(send.posted.time, send.completed.time);
  EXPECT_EQ(world.verdict(), "");
  world.rank(0).stops.clear();
  EXPECT_THAT(world.verdict(), HasSubstr("promise 5"));
}

TEST_F(Checks, ARankWithUnreadReportsKeepsNoMoreThanWasCharged) {
  world.stop(world.rank(1));
  world.rank(0).send(world.rank(1).id(), {});
  world.run_for(10ms);
  world.rank(1).library().status.kept_bytes += megabyte;
  world.run_for(1s);
  EXPECT_THAT(world.verdict(), HasSubstr("keeps other payloads"));
}

TEST_F(Checks, AStuckReadOfARegionExplainsNoLateEvent) {
  Process& target = world.rank(1);
  const Operation& exposing = target.expose(page_bytes);
  world.run_for(100ms);
  target.agent().hold_up(target, 8s);
  world.rank(0).access(target.id(), exposing.region, {});
  world.run_for(100ms);
  world.tamper_with_report = [&](Process& process, Record& record) {
    if (&process == &target) record.clear();
  };
  world.kill(world.rank(2));
  world.run_for(6s);
  EXPECT_THAT(world.timeline.violation(), HasSubstr("has not been told in 5 s"));
}

TEST_F(Checks, AWriteFromAfterTheLossNeedsItsOriginsReturn) {
  Process& target = world.rank(1);
  const Operation& exposing = target.expose(page_bytes);
  world.stop(world.rank(0));
  world.run_for(5s);
  world.tamper_with_report = [&](Process& process, Record& record) {
    if (&process == &target) record.clear();
  };
  world.resume(world.rank(0));
  world.run_for(500ms);
  catch_up(world.rank(0));
  world.rank(0).access(target.id(), exposing.region, {wire::AccessMode::write});
  world.run_for(100ms);
  EXPECT_THAT(world.verdict(), HasSubstr("after the news of its origin's loss"));
}

/// The sender is a leaver's successor. It leaves too, and is succeeded a second before its arrival
/// is acknowledged. The match then seems to take so long.
std::string verdict_on_successors_message(bool is_agent_replaced, Duration delay) {
  CheckedWorld world({.machines = 3});
  Process& receiver = world.rank(1);
  Process& first = world.rank(0);
  receiver.send(first.id(), {});
  world.run_for(5s);
  first.leave();
  world.run_for(1s);
  Process& sender = *world.restart_leaver(first);
  world.run_for(100ms);
  sender.send(receiver.id(), {});
  Operation& receive = receiver.receive(wire::any_peer, {});
  world.run_for(100ms);
  sender.leave();
  world.run_for(100ms);
  is_agent_replaced ? world.replace_agent(0).attach({0}) : world.restart_leaver(sender);
  world.run_for(1s);
  EXPECT_EQ(receiver.reports.size(), 2);
  EXPECT_FALSE(receive.done());
  receiver.acknowledge(receiver.reports.at(0));
  world.run_for(100ms);
  EXPECT_TRUE(receive.succeeded());
  receive.completed.time += delay;
  return world.verdict();
}

TEST(SuccessorChecks, AMessageIsTimedFromTheAcknowledgementOfItsSendersArrival) {
  EXPECT_EQ(verdict_on_successors_message(true, 0s), "");
  EXPECT_EQ(verdict_on_successors_message(false, 0s), "");
  EXPECT_THAT(verdict_on_successors_message(false, 60ms), HasSubstr("promise 5"));
}

/// The sender is lost and leaves, and two successors come and go. Its message is received as the
/// loss is acknowledged, or seems to be only as the first one's arrival is, seconds later.
std::string verdict_on_lost_leavers_message(bool is_successor_lost, bool is_late) {
  CheckedWorld world({.machines = 3});
  Process& receiver = world.rank(1);
  Process& sender = world.rank(0);
  sender.send(receiver.id(), {});
  world.run_for(1s);
  world.stop(sender);
  world.run_for(5s);
  world.resume(sender);
  sender.leave();
  world.run_for(1s);
  catch_up(receiver);
  Operation& receive = receiver.receive(sender.id(), {});
  world.run_for(1s);
  EXPECT_TRUE(receive.succeeded());
  Process& successor = *world.restart_leaver(sender);
  world.run_for(1s);
  const wire::PeerReport arrival = receiver.reports.back();
  EXPECT_EQ(arrival.change, PeerChange::restarted);
  is_successor_lost ? world.kill(successor) : void(successor.leave());
  world.run_for(1s);
  is_successor_lost ? world.agent(0).attach({0}) : world.restart_leaver(successor);
  world.run_for(1s);
  receiver.acknowledge(arrival);
  world.run_for(1ms);
  if (is_late) receive.completed = world.moment();
  return world.verdict();
}

TEST(SuccessorChecks, ALeaversMessageIsNotTimedFromTheAcknowledgementOfItsSuccessor) {
  for (const bool is_successor_lost : {false, true}) {
    SCOPED_TRACE(is_successor_lost);
    EXPECT_EQ(verdict_on_lost_leavers_message(is_successor_lost, false), "");
    EXPECT_THAT(verdict_on_lost_leavers_message(is_successor_lost, true), HasSubstr("promise 5"));
  }
}

TEST_F(Checks, APeersDeathDoesNotExplainABadBuffer) {
  world.kill(world.rank(1));
  Operation& send = world.rank(0).send(world.rank(1).id(), {.length = megabyte});
  ASSERT_TRUE(world.run_until([&] { return send.done(); }, 5s));
  send.report->cause = Cause::bad_buffer;
  world.failures.completed(send);
  EXPECT_THAT(world.verdict(), HasSubstr("bad_buffer for no reason"));
}

TEST_F(Checks, AResetEarnsOnlyTheRoundTripsOfAFirstContact) {
  Operation& receive = transfer(8);
  world.reset_a_connection(0);
  pretend_it_took(receive, 52ms);
  EXPECT_THAT(world.verdict(), HasSubstr("promise 5"));
}

TEST_F(Checks, ABadArgumentDoesNotExplainItself) {
  world.rank(0).send(world.rank(1).id(), {});
  Operation& claim = world.rank(1).receive(world.rank(0).id(), {.mode = wire::ReceiveMode::claim});
  world.run_for(1s);
  Operation& receive = world.rank(1).try_claimed(claim, 8);
  ASSERT_TRUE(receive.succeeded());
  receive.report->cause = Cause::bad_argument;
  world.failures.completed(receive);
  EXPECT_THAT(world.verdict(), HasSubstr("bad_argument for no reason"));
}

TEST_F(Checks, ABadBufferForAnotherTagDoesNotExplainACancelledSend) {
  world.rank(1).receive(world.rank(0).id(), {.tag = {1}, .unmapped = true});
  Operation& send = world.rank(0).send(world.rank(1).id(), {});
  world.run_for(1s);
  world.kill(world.rank(1));
  send.report->cause = Cause::cancelled;
  world.failures.completed(send);
  EXPECT_THAT(world.verdict(), HasSubstr("cancelled for no reason"));
}

TEST_F(Checks, ALateAttachExplainsAStopOnlyWhileItIsNews) {
  world.crash(1, true);
  Agent& agent = world.replace_agent(1);
  world.run_for(4s);
  const wire::PeerReport stop{.change = PeerChange::lost,
                              .cause = Cause::peer_stopped,
                              .peer = agent.attach({0}, true)->id()};
  world.run_for(5s);
  world.failures.announced(world.rank(0), stop);
  EXPECT_EQ(world.verdict(), "");
  world.run_for(1ms);
  world.failures.announced(world.rank(0), stop);
  EXPECT_THAT(world.verdict(), HasSubstr("falsely told"));
}

TEST_F(Checks, ADeathDoesNotExplainARestartThatNeverCame) {
  Process& dead = world.rank(1);
  world.kill(dead);
  world.run_for(1s);
  world.messages.announced(world.rank(0), {.change = PeerChange::restarted,
                                           .peer = dead.id(),
                                           .incarnation = wire::successor_of(dead.incarnation())});
  EXPECT_THAT(world.verdict(), HasSubstr("never was"));
}

TEST_F(Checks, ADeadRanksClaimExplainsNoEnvelopePastTheCap) {
  Process& dead = world.rank(1);
  dead.receive(world.rank(0).id(), {.mode = wire::ReceiveMode::claim});
  world.kill(dead);
  world.run_for(1s);
  Process& successor = *world.agent(1).attach({0});
  // The check is not shown this claim, which takes a message all the same.
  std::erase(world.observers, &world.resources);
  successor.receive(successor.id(), {.mode = wire::ReceiveMode::claim});
  successor.send(successor.id(), {});
  world.run_for(1s);
  EXPECT_THAT(world.verdict(), HasSubstr("past the cap"));
}

TEST_F(Checks, AnEnvelopeMayNotOutlastItsRank) {
  world.rank(1).leave();
  ++world.rank(1).endpoint().credit.envelopes;
  world.run_for(1s);
  EXPECT_THAT(world.verdict(), HasSubstr("still has envelopes"));
}

TEST_F(Checks, AHoldupGivesAnErrorNoTime) {
  Process& rank = world.rank(1);
  Operation& receive = rank.receive(world.rank(2).id(), {});
  world.kill(world.rank(2));
  std::erase(world.observers, &world.failures);
  rank.holdups.emplace_back(world.now(), world.now() + 7s);
  world.run_for(6s);
  world.failures.posted(receive);
  EXPECT_THAT(world.verdict(), HasSubstr("1.00 s late"));
}

TEST_F(Checks, AnOpenBugAccountsOnlyForWhatAHoldupHasPutOff) {
  Operation& receive = transfer(8);
  world.rank(1).holdups.emplace_back(receive.posted.time, receive.posted.time + 1s);
  world.run_for(2s);
  pretend_it_took(receive, 1100ms);
  EXPECT_THAT(world.verdict(), HasSubstr("promise 5"));
  EXPECT_EQ(world.timeline.violation(), "");
  pretend_it_took(receive, 1200ms);
  world.verdict();
  EXPECT_THAT(world.timeline.violation(), HasSubstr("promise 5"));
}

/// A leaver's messages come back when its loss is acknowledged, whether or not its successor's
/// arrival has been. That acknowledgement allows a hole, and starts their clocks.
TEST_F(Checks, AnAcknowledgedLossAllowsAHoleBeforeALeaversMessage) {
  Process& sender = world.rank(0);
  Process& receiver = world.rank(1);
  sender.send(receiver.id(), {.length = megabyte});
  sender.send(receiver.id(), {});
  world.stop(receiver);
  world.run_for(5s);
  sender.leave();
  world.resume(receiver);
  world.run_for(1s);
  world.crash(0, true);
  world.replace_agent(0).attach({0});
  world.run_for(3s);
  receiver.acknowledge(*std::ranges::find(receiver.reports, sender.id(), &wire::PeerReport::peer));
  EXPECT_TRUE(receiver.receive(sender.id(), {}).succeeded());
  EXPECT_EQ(world.verdict(), "");
}

/// Rank 0 has links to both other machines, and leaves just after machine 1 has been cut off.
class LeaveChecks : public Checks {
 protected:
  Operation& leave_behind_a_cut() {
    transfer(8, 2);
    cut = &world.cut({0}, {1});
    return world.rank(0).leave();
  }
  /// Keeps the leave's real completion from the check, which is told of it `time` after the call.
  void delay_completion(Operation& leave, Duration time) {
    std::erase(world.observers, &world.leaves);
    world.run_for(leave.called_at + time - world.now());
    ASSERT_EQ(leave.report.value().cause, Cause::peer_unreachable);
    world.leaves.completed(leave);
  }

  Outage* cut = nullptr;
};

TEST_F(LeaveChecks, ALeaveHasFiveSeconds) {
  Operation& leave = leave_behind_a_cut();
  world.run_for(1s);
  delay_completion(leave, 5s);
  EXPECT_EQ(world.verdict(), "");
}

TEST_F(LeaveChecks, ASecondFaultDoesNotExtendThem) {
  Operation& leave = leave_behind_a_cut();
  world.run_for(1s);
  world.crash(2, false);
  delay_completion(leave, 5100ms);
  EXPECT_THAT(world.verdict(), HasSubstr("0.10 s late"));
}

TEST_F(LeaveChecks, NorDoesTheHealingOfTheCut) {
  Operation& leave = leave_behind_a_cut();
  world.run_for(1s);
  world.timeline.after(3800ms, [&] { world.heal(*cut); });
  delay_completion(leave, 5100ms);
  EXPECT_THAT(world.verdict(), HasSubstr("0.10 s late"));
}

TEST_F(LeaveChecks, ALeaveThatNeverEndsIsLate) {
  leave_behind_a_cut();
  world.run_for(1s);
  std::erase(world.observers, &world.leaves);
  world.run_for(5s);
  world.leaves.conclude(false);
  EXPECT_THAT(world.verdict(), HasSubstr("1.00 s late"));
}

/// A rank attaches after a pause of 4 s. After `gap` come a pause of `second` and a stop of 0.6 s.
std::string verdict_on_report_of_short_stop(bool clock_runs, Duration gap, Duration second) {
  CheckedWorld world({.ranks_per_machine = 2, .attached = false});
  Process& neighbour = *world.agent(0).attach({0});
  world.agent(1).attach({0});
  const auto pause_for = [&](Duration length) {
    world.pause(0, clock_runs);
    world.run_for(length);
    world.wake(world.agent(0));
  };
  world.run_for(2s);
  pause_for(4s);
  Process& newcomer = *world.agent(0).attach({1});
  world.run_for(gap);
  if (second > 0s) pause_for(second);
  world.stop(newcomer);
  world.run_for(600ms);
  world.failures.announced(
      neighbour, {.change = PeerChange::lost, .cause = Cause::peer_stopped, .peer = newcomer.id()});
  return world.timeline.violation();
}

TEST(StopChecks, APauseFromBeforeTheRankAttachedCountsOnlyIfItStoppedTheClockAndAdjoins) {
  EXPECT_EQ(verdict_on_report_of_short_stop(false, 10us, 0s), "");
  EXPECT_THAT(verdict_on_report_of_short_stop(false, 10us, 1s), HasSubstr("falsely told"));
  EXPECT_THAT(verdict_on_report_of_short_stop(false, 500ms, 1s), HasSubstr("falsely told"));
  EXPECT_THAT(verdict_on_report_of_short_stop(true, 10us, 1s), HasSubstr("falsely told"));
  EXPECT_THAT(verdict_on_report_of_short_stop(true, 10us, 0s), HasSubstr("falsely told"));
}

/// Rank 1 joins only after its agent was replaced, and rank 2 has left by then.
class LateJoinerChecks : public testing::Test {
 protected:
  LateJoinerChecks() {
    world.agent(0).attach({0});
    world.agent(2).attach({0})->leave();
    world.run_for(1s);
    world.crash(1, true);
    Agent& agent = world.replace_agent(1);
    world.run_for(1s);
    joiner = agent.attach({0});
    world.run_for(1s);
  }
  const std::string& verdict_on_loss_of(std::size_t rank) {
    world.failures.announced(
        *joiner,
        {.change = PeerChange::lost, .cause = Cause::agent_lost, .peer = world.rank(rank).id()});
    return world.timeline.violation();
  }

  CheckedWorld world{{.machines = 3, .attached = false}};
  Process* joiner = nullptr;
};

TEST_F(LateJoinerChecks, ALivePeerGoesWithTheAgentOnlyAtTheJoin) {
  EXPECT_EQ(world.verdict(), "");
  EXPECT_THAT(verdict_on_loss_of(0), HasSubstr("falsely told"));
}

TEST_F(LateJoinerChecks, ALeaverGoesWithItOnce) {
  EXPECT_EQ(verdict_on_loss_of(2), "");
  EXPECT_THAT(verdict_on_loss_of(2), HasSubstr("told twice"));
}

TEST_F(LateJoinerChecks, NothingDoesOnceTheLossIsAcknowledged) {
  catch_up(*joiner);
  EXPECT_THAT(verdict_on_loss_of(2), HasSubstr("falsely told"));
}

TEST_F(LateJoinerChecks, NorDoesAnOperationFailForItThen) {
  catch_up(*joiner);
  Operation& send = joiner->send(world.rank(2).id(), {});
  ASSERT_TRUE(send.ended_with(Cause::peer_left));
  send.report->cause = Cause::agent_lost;
  world.failures.completed(send);
  EXPECT_THAT(world.verdict(), HasSubstr("agent_lost for no reason"));
}

/// Of two messages that have arrived, the first is recalled, and its sender never hears the answer.
/// If the recall doesn't arrive either, the receiver is made to lose that message earlier.
std::string verdict_on_unanswered_recall(bool arrives, bool behind_a_copy = false) {
  constexpr Context of_mpi{wire::first_mpi_context};
  CheckedWorld world({.machines = 2, .network = {.latency = 1ms}});
  Process& sender = world.rank(0);
  Process& receiver = world.rank(1);
  if (behind_a_copy) {
    sender.send(receiver.id(),
                {.length = 16 * kibibyte, .context = of_mpi, .protocol = Protocol::eager});
    world.run_for(1s);
    receiver.library().hold_up(10s);
    EXPECT_FALSE(
        receiver.receive(sender.id(), {.length = 16 * kibibyte, .context = of_mpi}).done());
  }
  const std::uint64_t before =
      receiver.agent().engine().directory()[sender.id().machine].link.received;
  Operation& first = sender.send(receiver.id(), {.context = of_mpi, .synchronous = true});
  world.run_for(1s);
  const wire::SequenceNumber first_sequence{
      receiver.agent().engine().directory()[sender.id().machine].link.received};
  sender.send(receiver.id(), {.context = of_mpi});
  world.run_for(1s);
  if (!arrives) {
    world.tamper_with_command = [&](Process& process, Record& record) {
      if (&process == &receiver) record.clear();
    };
    // That is what the agent would say of a sender that it had lost.
    receiver.library().deliver(bytes_of(wire::DiscardNotice{.which = wire::Discarded::all,
                                                            .peer = sender.id(),
                                                            .first = {before + 1},
                                                            .last = first_sequence}),
                               {}, true);
    world.run_for(1s);
    world.cut({0});
  }
  sender.cancel(first);
  world.run_for(1500us);
  world.crash(0, false);
  EXPECT_FALSE(first.done());
  receiver.library().end_holdup();
  world.run_for(1ms);
  EXPECT_TRUE(receiver.receive(sender.id(), {.context = of_mpi}).succeeded());
  return world.verdict();
}

TEST(RecallChecks, OneOfUnknownOutcomeAllowsAHoleOnlyIfItTookTheMessage) {
  EXPECT_EQ(verdict_on_unanswered_recall(true), "");
  EXPECT_THAT(verdict_on_unanswered_recall(false), HasSubstr("silently skipped"));
}

TEST(RecallChecks, TheSameHoldsForMessagesThatWaitBehindACopy) {
  EXPECT_THAT(verdict_on_unanswered_recall(true, true), HasSubstr(late_transfers_in_holdups));
  EXPECT_THAT(verdict_on_unanswered_recall(false, true), HasSubstr("silently skipped"));
}

/// While a write is stuck, its target is refused the address of the writer, or of its predecessor.
std::string verdict_on_refused_address(bool of_writer) {
  CheckedWorld world({.machines = 2});
  Process& target = world.rank(0);
  Process& predecessor = world.rank(1);
  world.kill(predecessor);
  world.run_for(1s);
  Process& writer = *world.agent(1).attach({0});
  const Operation& exposing = target.expose(page_bytes);
  Operation& resolving = target.resolve(of_writer ? writer : predecessor);
  world.run_for(1s);
  catch_up(target);
  target.agent().hold_up(target, 1s);
  writer.access(target.id(), exposing.region, {wire::AccessMode::write});
  world.run_for(100ms);
  resolving.report->cause = Cause::peer_died;
  world.accesses.completed(resolving);
  world.run_for(2s);
  return world.timeline.violation();
}

TEST(StuckStoreChecks, OnlyTheWritersOwnAddressIsNewsOfItsEnd) {
  EXPECT_THAT(verdict_on_refused_address(true), HasSubstr("after the news of its origin's end"));
  EXPECT_EQ(verdict_on_refused_address(false), "");
}

/// A successor's write is stuck, and the claim of its predecessor's message fails.
std::string verdict_on_failed_claim(bool is_older_than_loss) {
  CheckedWorld world({.machines = 2});
  Process& target = world.rank(0);
  const Operation& exposing = target.expose(page_bytes);
  world.rank(1).send(target.id(), {});
  Operation& claim = target.receive(wire::any_peer, {.mode = wire::ReceiveMode::claim});
  world.run_for(1s);
  world.kill(world.rank(1));
  world.run_for(1s);
  Process& writer = *world.agent(1).attach({0});
  world.run_for(1s);
  catch_up(target);
  if (!is_older_than_loss) claim.completed = world.moment();
  target.agent().hold_up(target, 1s);
  writer.access(target.id(), exposing.region, {wire::AccessMode::write});
  world.run_for(100ms);
  EXPECT_TRUE(target.receive_claimed(claim, 8).ended_with(Cause::peer_died));
  world.run_for(2s);
  return world.timeline.violation();
}

TEST(StuckStoreChecks, OnlyAClaimFromBeforeTheLastLossRepeatsThat) {
  EXPECT_EQ(verdict_on_failed_claim(true), "");
  EXPECT_THAT(verdict_on_failed_claim(false), HasSubstr("after the news of its origin's end"));
}

/// A claim's sender is stopped and resumes. Its write gets stuck, and it is stopped again.
std::string verdict_on_claim_after_second_stop(bool gives_it_away) {
  CheckedWorld world({.machines = 2});
  Process& target = world.rank(0);
  Process& writer = world.rank(1);
  const Operation& exposing = target.expose(page_bytes);
  writer.send(target.id(), {});
  Operation& claim = target.receive(wire::any_peer, {.mode = wire::ReceiveMode::claim});
  world.run_for(1s);
  world.stop(writer);
  world.run_for(5s);
  world.resume(writer);
  world.run_for(1s);
  catch_up(target);
  catch_up(writer);
  target.agent().hold_up(target, 6s);
  writer.access(target.id(), exposing.region, {wire::AccessMode::write});
  world.run_for(100ms);
  world.stop(writer);
  world.run_for(4500ms);
  Operation receive = target.receive_claimed(claim, 8);
  EXPECT_TRUE(target.stuck_at && !receive.done());
  receive.report = {.cause = Cause::peer_stopped, .peer = writer.id()};
  if (gives_it_away) world.accesses.completed(receive);
  world.run_for(2s);
  return world.timeline.violation();
}

TEST(StuckStoreChecks, AClaimsErrorIsNewsOfASecondLossWithTheSameCause) {
  EXPECT_EQ(verdict_on_claim_after_second_stop(false), "");
  EXPECT_THAT(verdict_on_claim_after_second_stop(true),
              HasSubstr("after the news of its origin's end"));
}

/// A successor's write is stuck, and a wildcard fails for the unacknowledged death before it.
class RepeatedLossChecks : public testing::Test {
 protected:
  RepeatedLossChecks() {
    world.kill(world.rank(1));
    world.run_for(1s);
    writer = world.agent(1).attach({0});
    const Operation& exposing = target.expose(page_bytes);
    world.run_for(1s);
    target.agent().hold_up(target, 1s);
    writer->access(target.id(), exposing.region, {wire::AccessMode::write});
    world.run_for(100ms);
    wildcard = &target.receive(wire::any_peer, {});
    world.run_for(100ms);
    EXPECT_TRUE(target.stuck_at && wildcard->ended_with(Cause::peer_died));
  }
  const std::string& verdict() {
    world.run_for(2s);
    return world.timeline.violation();
  }

  CheckedWorld world{{.machines = 2}};
  Process& target = world.rank(0);
  Process* writer = nullptr;
  Operation* wildcard = nullptr;
};

TEST_F(RepeatedLossChecks, ItIsNoNewsOfTheSuccessorsEnd) {
  world.kill(*writer);
  EXPECT_EQ(verdict(), "");
}

TEST_F(RepeatedLossChecks, NorIsOneThatWasPostedBeforeTheAcknowledgement) {
  catch_up(target);
  world.run_for(100ms);
  world.accesses.completed(*wildcard);
  EXPECT_EQ(verdict(), "");
}

TEST_F(RepeatedLossChecks, ARefusedSendIsNewsWhileTheWriterReceives) {
  Operation& send = target.send(writer->id(), {});
  world.run_for(100ms);
  send.report.value().cause = Cause::peer_left;
  world.accesses.completed(send);
  EXPECT_THAT(verdict(), HasSubstr("after the news of its origin's end"));
}

TEST_F(RepeatedLossChecks, TheSameErrorIsOnceTheLossHasBeenAcknowledged) {
  catch_up(target);
  wildcard->posted = world.moment();
  world.accesses.completed(*wildcard);
  EXPECT_THAT(verdict(), HasSubstr("after the news of its origin's end"));
}

TEST_F(RepeatedLossChecks, SoIsOneWithAnotherCause) {
  wildcard->report->cause = Cause::peer_unreachable;
  world.accesses.completed(*wildcard);
  EXPECT_THAT(verdict(), HasSubstr("after the news of its origin's end"));
}

/// The receiver sleeps through the sender's return from a cut. The sender then sends, and a third
/// machine's eviction makes that fail. A second cut keeps this from the receiver, which wakes.
class OldReturnChecks : public testing::Test {
 protected:
  void SetUp() override {
    Process& witness = world.rank(2);
    world.run_for(1s);
    sender.send(receiver.id(), {.tag = {1}});
    sender.send(witness.id(), {});
    world.run_for(1s);
    Outage& first_cut = world.cut({0}, {1});
    world.run_for(2s);
    world.stop(sender);
    world.run_for(2900ms);
    Outage& witness_cut = world.cut({1}, {2});
    world.resume(sender);
    world.stop(receiver);
    world.heal(first_cut);
    ASSERT_TRUE(world.run_until([&] { return sender.reports.size() == 2; }, 1s));
    catch_up(sender);
    world.run_for(10ms);

    const Operation& send = sender.send(receiver.id(), {.length = megabyte});
    world.run_for(10ms);
    second_cut = &world.cut({0}, {1});
    ASSERT_TRUE(world.run_until([&] { return !witness.reports.empty(); }, 1500ms));
    world.heal(witness_cut);
    ASSERT_TRUE(world.run_until([&] { return send.ended_with(Cause::self_stopped); }, 500ms));
    world.resume(receiver);
    world.run_for(10ms);
    ASSERT_EQ(receiver.reports.size(), 2);
    catch_up(receiver);
  }

  bool probe_finds_message() {
    const Operation& probe =
        receiver.receive(sender.id(), {.mode = wire::ReceiveMode::peek, .waits = false});
    world.run_for(10ms);
    EXPECT_TRUE(probe.done());
    return probe.succeeded();
  }

  CheckedWorld world{{.machines = 3}};
  Process& receiver = world.rank(0);
  Process& sender = world.rank(1);
  Outage* second_cut = nullptr;
};

TEST_F(OldReturnChecks, AMessageIsFencedOnlyByTheReturnFromItsSendersStop) {
  EXPECT_TRUE(probe_finds_message());
  world.heal(*second_cut);
  ASSERT_TRUE(world.run_until([&] { return receiver.reports.size() == 4; }, 2s));
  catch_up(receiver);
  catch_up(sender);
  EXPECT_FALSE(probe_finds_message());
  EXPECT_EQ(world.verdict(), "");
}

TEST_F(OldReturnChecks, AReceiveBeforeThatReturnGetsNoBytes) {
  const Operation& receive = receiver.receive(sender.id(), {.length = megabyte});
  world.run_for(10ms);
  world.heal(*second_cut);
  ASSERT_TRUE(world.run_until([&] { return receive.done(); }, 2s));
  EXPECT_TRUE(receive.ended_with(Cause::peer_stopped));
  EXPECT_EQ(world.verdict(), "");
}

TEST_F(OldReturnChecks, AMatchAfterALaterReturnIsCaught) {
  receiver.standings[sender.id()].return_published = world.timeline.step();
  EXPECT_TRUE(probe_finds_message());
  EXPECT_THAT(world.verdict(), HasSubstr("was delivered after the two resumed"));
}

TEST(IdealLink, TransfersOverlapOnlyWhileTheIdealScheduleHasThemUnderWay) {
  IdealLink link(1);
  const Instant start;
  // The first has 2,000 B left at 1 ms, and shares the link until the second ends at 3 ms.
  const std::size_t first = link.add(start, 3000);
  const std::size_t second = link.add(start + 1ms, 1000);
  const std::size_t third = link.add(start + 3500us, 100);
  const std::size_t fourth = link.add(start + 4200us, 500);
  link.schedule();
  EXPECT_EQ(link.wire_time(first), 4100us + 3us);
  EXPECT_EQ(link.wire_time(second), 2000us + 2us);
  EXPECT_EQ(link.wire_time(third), 200us + 2us);
  EXPECT_EQ(link.wire_time(fourth), 500us + 1us);
}

/// Two leavers come in one roster, and the second is restarted `lead` before a cut.
std::string verdict_on_second_restart(Duration lead) {
  CheckedWorld world({.machines = 3});
  world.run_for(1s);
  Outage& cut = world.cut({0});
  Process& first = world.rank(1);
  first.leave();
  world.run_for(1ms);
  world.kill(first);
  Process& second = *world.restart_leaver(first);
  world.run_for(100ms);
  second.leave();
  world.run_for(100ms);
  world.heal(cut);
  world.replace_agent(0).attach({0}, true);
  world.run_for(6s);
  catch_up(world.rank(0));
  world.fail_after_leaving(second);
  world.run_for(lead);
  world.cut({1});
  world.restart_leaver(second);
  world.run_for(6s);
  EXPECT_EQ(world.timeline.violation(), "");
  return world.verdict();
}

TEST(OpenBugs, ARestartThatACutHidesIsNamedAfterTwoLeaversInOneRoster) {
  EXPECT_THAT(verdict_on_second_restart(0s), HasSubstr(hidden_successor));
  EXPECT_EQ(verdict_on_second_restart(1s), "");
}

}  // namespace
}  // namespace orrery::sim
