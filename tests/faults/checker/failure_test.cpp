// Promises 4 and 5. Each test passes a history, doctors it, and names the check that must fail.
#include <gmock/gmock.h>

#include "faults/story.hpp"

namespace orrery::faults {
namespace {

class Failure : public testing::Test, public Story {};

TEST_F(Failure, TheDeadlineRunsFromTheLaterOfFaultAndPost) {
  Entry& before = call(0, Kind::receive, 1, 5, 14.9, Cause::peer_unreachable);
  Entry& during = call(0, Kind::read, 1, 12, 16.95, Cause::peer_unreachable);
  cut();
  EXPECT_EQ(failures(), "");
  EXPECT_NEAR(to_seconds(verdict().slowest_error()), 4.95, 1e-6);
  end_at(before, 15.1);
  EXPECT_EQ(failures(), "deadline");
  EXPECT_EQ(failures({.skew = 200 * millisecond}), "");
  end_at(before, 13);
  during.state = State::unfinished;
  EXPECT_EQ(failures(), "deadline stall");
}

TEST_F(Failure, ARestartDoesNotLiftTheDeadline) {
  Entry& waiting = call(1, Kind::receive, 0, 9, 10.1, Cause::peer_died);
  restart();
  EXPECT_EQ(failures(), "");
  waiting.state = State::unfinished;
  EXPECT_EQ(failures(), "deadline");
}

TEST_F(Failure, ADeathDoesNotRestartTheClockOfAStop) {
  Entry& waiting = call(1, Kind::receive, 0, 9, 14.9, Cause::peer_stopped);
  fault("10 17 stop-rank 0");
  fault("13 20 kill-machine 0");
  end_without_leaving(0, 10);
  tell(1, PeerChange::lost, 0, 14.9);
  tell(1, PeerChange::restarted, start(0, 20), 21);
  EXPECT_EQ(failures(), "");
  EXPECT_NEAR(to_seconds(verdict().slowest_error()), 4.9, 1e-6);
  end_at(waiting, 15.1);
  EXPECT_EQ(failures(), "deadline");
}

TEST_F(Failure, ALeaveThatHasReturnedIsNoDeath) {
  cut();
  receive(1, send(0, 1, 94), 94);
  Entry& leave = add(0, {.kind = Kind::leave}, 95, 96.1);
  end_without_leaving(0, 95);
  fault("96 96 kill-agent 0");
  tell(1, PeerChange::lost, 0, 97);
  tell(2, PeerChange::lost, 0, 97);
  EXPECT_EQ(failures(), "");
  end_at(leave, 95.1);
  EXPECT_EQ(failures(), "left");
  EXPECT_EQ(verdict().total(), 1);
}

TEST_F(Failure, OnlyAMemberThatHadLeftOwesNoWildcardAnError) {
  wildcard(1, 0, 1, 1).state = State::unfinished;
  Entry& leave = add(0, {.kind = Kind::leave}, 9, 9.1);
  end_without_leaving(0, 9);
  fault("10 10 kill-agent 0");
  EXPECT_EQ(failures(), "");
  end_at(leave, 10.2);
  EXPECT_EQ(failures(), "wildcard");
  Entry& told = call(1, Kind::receive, 0, 8, 9.5, Cause::peer_left);
  EXPECT_EQ(failures(), "");
  leave.posted = from_seconds(10.1);
  end_at(told, 10.2);
  EXPECT_EQ(failures(), "wildcard");
}

TEST_F(Failure, ALeaversMessageIsOwedToTheIncarnationThatItReached) {
  send(0, 1, 5);
  Entry& second_send = send(0, 1, 6);
  add(0, {.kind = Kind::leave}, 9, 9.1);
  end_without_leaving(0, 9);
  fault("10 10 kill-agent 1");
  Entry& late = call(1, Kind::receive, 0, 11, 11.1, Cause::peer_left);
  EXPECT_EQ(failures(), "undelivered");
  late.own = Incarnation{999};
  EXPECT_EQ(failures(), "");
  second_send.incarnation = late.own;
  EXPECT_EQ(failures(), "undelivered");
}

TEST_F(Failure, AnErrorThatFallsDueInAPauseComesWithinHalfASecondOfWaking) {
  Entry& waiting = call(0, Kind::receive, 1, 9, 20.5, Cause::self_stopped);
  fault("10 20 stop-rank 0");
  EXPECT_EQ(failures(), "");
  EXPECT_EQ(verdict().slowest_error(), 0);
  end_at(waiting, 20.6);
  EXPECT_EQ(failures(), "deadline");
  EXPECT_NEAR(to_seconds(verdict().slowest_error()), 5.1, 0.002);
}

TEST_F(Failure, AnEarlierPauseDoesNotRestartTheClock) {
  Entry& waiting = call(0, Kind::receive, 1, 9, 14.9, Cause::peer_unreachable);
  cut();
  fault("11 13 stop-machine 0");
  EXPECT_EQ(failures(), "");
  end_at(waiting, 15.2);
  EXPECT_EQ(failures(), "deadline");
  fault("14 14.8 stop-agent 0");
  EXPECT_EQ(failures(), "");
  end_at(waiting, 15.4);
  EXPECT_EQ(failures(), "deadline");
}

TEST_F(Failure, AnAgentThatStaysPausedMustBeEnded) {
  Entry& waiting = call(0, Kind::receive, 1, 9, 13.6, Cause::agent_lost);
  fault("10 20 stop-agent 0");
  EXPECT_EQ(failures(), "");
  end_at(waiting, 15.1);
  EXPECT_EQ(failures(), "deadline");
}

TEST_F(Failure, TheDeadAreOwedAnErrorHoweverLateThePost) {
  fault("10 10 kill-rank 0");
  end_without_leaving(0, 10);
  start(0, 11);
  Entry& waiting = call(1, Kind::receive, 0, 30, 34, Cause::cancelled);
  waiting.cancel_asked = true;
  EXPECT_EQ(failures(), "");
  end_at(waiting, 36);
  EXPECT_EQ(failures(), "deadline");
}

TEST_F(Failure, OnlyCutsCountAsOneAcrossAGap) {
  tell(0, PeerChange::lost, 1, 13);
  tell(0, PeerChange::resumed, 1, 14);
  fault("10 12 cut 0 1");
  fault("12.4 13.5 stop-agent 1");
  fault("12.6 13.5 cut 0 1");
  EXPECT_EQ(failures(), "false-alarm");
  fault("12.4 13.5 cut 0 1");
  EXPECT_EQ(failures(), "");
}

TEST_F(Failure, NothingSucceedsAcrossACut) {
  cut();
  send(0, 2, 11);
  EXPECT_EQ(failures(), "");
  send(0, 1, 11);
  EXPECT_EQ(failures(), "false-success");
}

TEST_F(Failure, NothingSucceedsAtAStoppedMachineFromTheOnsetToTheEnd) {
  fault("10 12 stop-machine 1 margin=0.001 onset=0.1");
  call(0, Kind::read, 1, 10.09, 10.095);
  EXPECT_THAT(failures(), testing::Not(testing::HasSubstr("false-success")));
  call(0, Kind::read, 1, 10.11, 10.115);
  call(0, Kind::read, 1, 11.98, 11.99);
  EXPECT_EQ(verdict({}).by_check().at("false-success").count, 2);
}

TEST_F(Failure, NothingSucceedsBeforeTheReturnIsAcknowledged) {
  cut();
  send(0, 1, 21.05);
  EXPECT_EQ(failures(), "while-lost");
}

TEST_F(Failure, ASynchronousSendWaitsForItsReceive) {
  Entry& sent = send(0, 1, 1);
  receive(1, sent, 2);
  EXPECT_EQ(failures(), "");
  sent.kind = Kind::send_synchronous;
  EXPECT_EQ(failures(), "synchronous");
}

TEST_F(Failure, AFailedSendIsFenced) {
  const Entry& sent = call(0, Kind::send, 1, 9.9, 13, Cause::peer_unreachable);
  cut();
  EXPECT_EQ(failures(), "");
  receive(1, sent, 22);
  EXPECT_EQ(failures(), "fence");
}

TEST_F(Failure, OnlyASilenceOfMoreThanTwoSecondsMayCauseALoss) {
  call(0, Kind::send, 1, 11, 11.9, Cause::peer_unreachable);
  tell(0, PeerChange::lost, 1, 11.9);
  tell(0, PeerChange::resumed, 1, 13);
  for (const char* harmless : {"10 12 cut 0 1", "10 12 stop-agent 1", "10 14 reset 0",
                               "10 14 loss 1", "10 20 cut 1 2", "10 20 stop-launcher 0"}) {
    fault(harmless);
    EXPECT_EQ(failures(), "false-alarm") << harmless;
  }
  fault("12 12.5 stop-rank 1");
  EXPECT_EQ(failures(), "");
}

TEST_F(Failure, OperationsWorkOnceTheReturnIsAcknowledged) {
  cut();
  call(0, Kind::send, 1, 21.05, 21.05, Cause::peer_returned);
  EXPECT_EQ(failures(), "");
  call(0, Kind::send, 1, 22, 22, Cause::peer_returned);
  EXPECT_EQ(failures(), "event");
}

TEST_F(Failure, AWildcardFailsWhenAnyMemberIsLost) {
  Entry& waiting = wildcard(2, 0, 1, 10.2);
  const Process successor = restart();
  tell(2, PeerChange::lost, 0, 10.2);
  tell(2, PeerChange::restarted, successor, 11.1);
  EXPECT_EQ(failures(), "");
  waiting.reported_peer = no_rank;
  EXPECT_EQ(failures(), "wildcard");
  waiting.state = State::unfinished;
  EXPECT_EQ(failures(), "wildcard");
}

TEST_F(Failure, AWildcardFailsEvenIfNoEventComes) {
  wildcard(2, 0, 1, 1).state = State::unfinished;
  cut();
  EXPECT_EQ(failures(), "");
  fault("30 40 cut 0");
  EXPECT_EQ(failures(), "wildcard");
}

TEST_F(Failure, AWildcardAtACutHasFiveSecondsFromTheFirstPost) {
  Entry& waiting = wildcard(0, 1, 1, 16.5);
  cut();
  call(0, Kind::send, 1, 12, 13, Cause::peer_unreachable);
  EXPECT_EQ(failures(), "");
  end_at(waiting, 17.5);
  EXPECT_EQ(failures(), "wildcard");
}

TEST_F(Failure, ASecondFaultDoesNotRestartAWildcardsClock) {
  wildcard(2, 0, 1, 14);
  fault("5 6 stop-rank 0");
  fault("10 20 cut 0");
  fault("13 20 stop-rank 0");
  EXPECT_NEAR(to_seconds(verdict().slowest_error()), 4, 1e-6);
}

TEST_F(Failure, AWildcardIgnoresACutBetweenOthers) {
  cut();
  wildcard(2, 0, 1, 13);
  EXPECT_EQ(failures(), "false-alarm");
}

TEST_F(Failure, AWildcardIgnoresALeaver) {
  wildcard(2, 0, 1, 100).cause = Cause::peer_left;
  EXPECT_EQ(failures(), "cause");
}

TEST_F(Failure, AHealedCutBringsAnEvent) {
  fault("10 20 cut 0 1");
  tell(0, PeerChange::lost, 1, 13);
  EXPECT_EQ(failures(), "return");
  tell(0, PeerChange::resumed, 1, 21);
  EXPECT_EQ(failures(), "");
}

TEST_F(Failure, ACancellationMustHaveBeenAskedFor) {
  Entry& cancelled = call(0, Kind::receive, 1, 1, 1, Cause::cancelled);
  EXPECT_EQ(failures(), "cause");
  cancelled.cancel_asked = true;
  EXPECT_EQ(failures(), "");
}

TEST_F(Failure, OnlyTheKilledDieAndTheyComeBack) {
  end_without_leaving(2, 50);
  EXPECT_EQ(failures(), "life");
  fault("50 55 kill-machine 2");
  EXPECT_EQ(failures(), "life");
  start(2, 55.1);
  EXPECT_EQ(failures(), "");
}

TEST_F(Failure, ARankThatFailsComesBackAndAllAreTold) {
  fault("10 10.1 fail-rank 0");
  add(0, {.kind = Kind::leave}, 10, 10.05);
  end_without_leaving(0, 10);
  EXPECT_EQ(failures(), "life return");
  const Process successor = start(0, 11);
  tell(1, PeerChange::restarted, successor, 11.1);
  EXPECT_EQ(failures(), "return");
  tell(2, PeerChange::restarted, successor, 11.1);
  call(1, Kind::receive, 0, 9, 10.1, Cause::peer_left);
  EXPECT_EQ(failures(), "");
  call(1, Kind::receive, 0, 30, 30, Cause::peer_left);
  EXPECT_EQ(failures(), "cause");
}

/// Machine 0 is paused at 10 s and replaced at 11 s, which rank 1 is told. It wakes at 20 s.
class Zombie : public Failure {
 protected:
  Zombie() {
    fault("10 11 kill-machine 0 woken=20");
    end_without_leaving(0, 30);
    successor = start(0, 11.1);
    tell(1, PeerChange::restarted, successor, 11.2);
    tell(0, PeerChange::lost, 1, 21);
  }
  Process successor;
};

TEST_F(Zombie, GetsErrorsInTime) {
  Entry& sent = call(0, Kind::send, 1, 9.9, 20.4, Cause::peer_unreachable);
  EXPECT_EQ(failures(), "");
  end_at(sent, 20.6);
  EXPECT_EQ(failures(), "deadline");
}

TEST_F(Zombie, GetsNoMoreTimeForWakingEarly) {
  fault("30 31 kill-machine 2 woken=32");
  end_without_leaving(2, 44);
  tell(1, PeerChange::restarted, start(2, 31.1), 31.2);
  tell(2, PeerChange::lost, 1, 36);
  Entry& sent = call(2, Kind::send, 1, 29.9, 36.1, Cause::peer_unreachable);
  sent.addressed = incarnation(1);
  EXPECT_EQ(failures(), "");
  end_at(sent, 36.3);
  EXPECT_EQ(failures(), "deadline");
}

TEST_F(Zombie, MayTakeAFailedSendUntilItHasNewsOfTheSender) {
  Entry& got = receive(0, call(1, Kind::send, 0, 10.5, 11.2, Cause::peer_died), 20);
  EXPECT_EQ(failures(), "");
  end_at(got, 21.5);
  EXPECT_EQ(failures(), "after-loss fence");
}

TEST_F(Zombie, IsFencedInTimeEvenWithoutNews) {
  tell(2, PeerChange::restarted, successor, 11.2);
  receive(0, call(2, Kind::send, 0, 10.5, 11.2, Cause::peer_died), 25.1);
  EXPECT_EQ(failures(), "fence");
}

TEST_F(Zombie, IsFencedLikeAnyPeerIfTheSenderResumesWithIt) {
  const Entry& sent = call(2, Kind::send, 0, 10.5, 14, Cause::peer_unreachable);
  tell(2, PeerChange::lost, 0, 14);
  tell(2, PeerChange::resumed, 0, 20.1);
  EXPECT_EQ(failures(), "");
  receive(0, sent, 20.5);
  EXPECT_EQ(failures(), "fence");
}

TEST_F(Zombie, ExcusesNoSendThatFailedBeforeItsPause) {
  fault("1 6 cut 0 2");
  const Entry& sent = call(2, Kind::send, 0, 1, 4, Cause::peer_unreachable);
  tell(2, PeerChange::lost, 0, 4);
  tell(2, PeerChange::restarted, successor, 11.2);
  EXPECT_EQ(failures(), "");
  receive(0, sent, 20.5);
  EXPECT_EQ(failures(), "fence");
}

TEST_F(Zombie, IsNotTrustedToHaveEnteredABarrier) {
  barrier(1, 9, 9.5);
  barrier(2, 9, 9.5);
  EXPECT_EQ(failures(), "collective");
  barrier(0, 9, 9.5);
  EXPECT_EQ(failures(), "");
}

TEST_F(Zombie, ReachesNobody) {
  send(0, 2, 20.5);
  EXPECT_EQ(failures(), "false-success");
  send(0, 1, 20.5);
  EXPECT_EQ(failures(), "false-success zombie");
}

TEST_F(Zombie, IsNotHeard) {
  receive(1, send(0, 1, 20.5, Kind::send_buffered), 20.6);
  EXPECT_EQ(failures(), "zombie");
}

TEST_F(Zombie, DoesNotComeBack) {
  tell(1, PeerChange::resumed, 0, 20.5);
  EXPECT_EQ(failures(), "zombie");
}

TEST_F(Zombie, ExcusesNothingAtItsSuccessor) {
  call(successor, Kind::send, 2, 20, 21, Cause::peer_unreachable);
  EXPECT_EQ(failures(), "false-alarm");
}

TEST_F(Failure, ARankMustAcknowledgeLosingItsOwnMessage) {
  fault("10 20 stop-rank 0");
  send(0, 0, 9.9, Kind::send_buffered);
  Entry& flush = add(0, {.kind = Kind::flush, .cause = Cause::self_stopped}, 9.95, 20);
  receive(0, send(0, 0, 21), 21);
  EXPECT_EQ(failures(), "hole");
  tell(0, PeerChange::lost, 0, 20.1);
  tell(0, PeerChange::resumed, 0, 20.3);
  EXPECT_EQ(failures(), "");
  flush.cause = Cause::none;
  EXPECT_EQ(failures(), "hole");
}

TEST_F(Failure, ABarrierWaitsForEveryone) {
  Entry& early = barrier(0, 11, 11.5);
  barrier(1, 11, 11.5);
  barrier(2, 11.4, 11.5);
  EXPECT_EQ(failures(), "");
  end_at(early, 11.1);
  EXPECT_EQ(failures(), "collective");
}

TEST_F(Failure, ACollectiveThatFailsSomewhereEndsEverywhere) {
  barrier(0, 11, 13, Cause::group_broken);
  barrier(1, 11, 13, Cause::group_broken);
  Entry& third = barrier(2, 11, 13, Cause::group_broken);
  EXPECT_EQ(failures(), "false-alarm");
  cut();
  EXPECT_EQ(failures(), "");
  third.state = State::unfinished;
  EXPECT_EQ(failures(), "collective");
}

TEST_F(Failure, NoFaultExtendsTheTimeOfACollectiveThatFailedElsewhere) {
  fault("10 13 stop-rank 0");
  barrier(0, 9, 13, Cause::group_broken);
  Entry& other = barrier(1, 9, 17.9);
  other.state = State::dropped;
  fault("16 17 stop-agent 2");
  EXPECT_EQ(failures(), "");
  end_at(other, 18.1);
  EXPECT_EQ(failures(), "collective");
}

TEST_F(Failure, ACollectiveEndsOnceItsRankIsToldOfALoss) {
  fault("10 13 cut 0 1");
  tell(1, PeerChange::lost, 0, 13);
  tell(1, PeerChange::resumed, 0, 13.5);
  Entry& waiting = barrier(1, 14, 14);
  waiting.state = State::unfinished;
  EXPECT_EQ(failures(), "");
  waiting.reported_length = 2500;
  EXPECT_EQ(failures(), "collective");
}

TEST_F(Failure, ACollectiveIsTimedFromTheFirstFaultThatOwedItsError) {
  barrier(2, 9, 14, Cause::group_broken);
  fault("10 20 stop-rank 0");
  fault("13 20 stop-rank 1");
  EXPECT_NEAR(to_seconds(verdict().slowest_error()), 4, 1e-6);
}

TEST_F(Failure, AGroupMadeAfterTheRecoveryWorks) {
  Entry& failed = barrier(2, 30, 30, Cause::group_broken);
  failed.subject = (30 * second + round_notice) / round_period;
  fault("10 20 cut 0 1");
  tell(0, PeerChange::lost, 1, 13);
  Entry& answer = tell(0, PeerChange::resumed, 1, 21);
  EXPECT_EQ(failures(), "false-alarm");
  end_at(answer, 30.1);
  answer.posted = from_seconds(30);
  EXPECT_EQ(failures(), "");
}

TEST_F(Failure, ALeaveExplainsOnlySomeErrorsOfACollective) {
  Entry& failed = barrier(1, 99.9, 100, Cause::peer_left);
  EXPECT_EQ(failures(), "");
  failed.cause = Cause::bad_buffer;
  EXPECT_EQ(failures(), "cause");
}

TEST_F(Failure, ACollectiveDoesNotWaitOutACutBetweenTwoMembers) {
  cut();
  barrier(0, 11, 11.5);
  barrier(1, 11, 11.5);
  Entry& third = barrier(2, 11, 15.9);
  EXPECT_EQ(failures(), "");
  end_at(third, 20.1);
  EXPECT_EQ(failures(), "collective");
}

TEST_F(Failure, AGroupFromBeforeAKillFailsEvenOnceThatIsAcknowledged) {
  restart();
  Entry& waiting = barrier(1, 12, 12);
  waiting.state = State::unfinished;
  waiting.reported_length = 1000;
  EXPECT_EQ(failures(), "");
  waiting.reported_length = 2500;
  EXPECT_EQ(failures(), "collective");
}

TEST_F(Failure, AllMembersGetTheSameBits) {
  barrier(0, 11, 11.5).value = 7;
  barrier(1, 11, 11.5).value = 7;
  Entry& third = barrier(2, 11, 11.5);
  third.value = 7;
  EXPECT_EQ(failures(), "");
  third.value = 9;
  EXPECT_EQ(failures(), "collective");
}

TEST_F(Failure, EachTurnOfAMixedRoundWaitsForItsOwnTeam) {
  mix_collectives();
  // In this round, even ranks are one team and odd ranks another.
  const auto turn = [&](Process process, std::uint32_t number, double posted, double finished) {
    Entry& entry = barrier(process, posted, finished);
    entry.subject = 21;
    entry.length = number;
  };
  turn(0, 0, 11, 11.1);
  turn(2, 0, 11, 11.1);
  turn(1, 0, 12, 12.1);
  EXPECT_EQ(failures(), "");
  turn(0, 1, 11.2, 11.3);
  EXPECT_EQ(failures(), "collective");
}

TEST_F(Failure, ZombiesInACollectiveWaitForEachOtherAndNotForSuccessors) {
  for (const Process machine : {0, 1, 2}) {
    fault("5 6 kill-machine " + std::to_string(machine) + " woken=7");
    barrier(start(static_cast<int>(machine), 6), 12, 12.1);
  }
  barrier(0, 11, 11.1);
  barrier(1, 11, 11.1);
  Entry& last = barrier(2, 11, 11.1);
  EXPECT_EQ(failures(), "");
  last.posted = from_seconds(11.5);
  end_at(last, 11.6);
  EXPECT_EQ(failures(), "collective");
}

TEST_F(Failure, AZombieThatWasPausedAfterASuccessorStartedWaitsForThatSuccessor) {
  for (const Process machine : {1, 2}) {
    fault("5 6 kill-machine " + std::to_string(machine) + " woken=7");
    barrier(machine, 11, 11.1, Cause::group_broken);
  }
  fault("9 10 kill-machine 0 woken=10");
  barrier(0, 11, 11.6);
  barrier(start(1, 6), 11.5, 12.1);
  Entry& last = barrier(start(2, 6), 11.5, 12.1);
  barrier(start(0, 10), 11.5, 12.1);
  EXPECT_EQ(failures(), "");
  last.posted = from_seconds(12);
  EXPECT_EQ(failures(), "collective");
}

TEST_F(Failure, NoCollectiveFailsForTheCap) {
  limit_envelopes();
  mix_collectives();
  barrier(0, 11, 12, Cause::envelope_limit).subject = 20;
  EXPECT_EQ(failures(), "cause");
  barrier(1, 11, 12, Cause::group_broken).subject = 20;
  EXPECT_EQ(failures(), "cause false-alarm");
}

TEST_F(Failure, BystandersCarryOn) {
  cut();
  Entry& got = receive(2, send(0, 2, 11), 11);
  EXPECT_EQ(failures(), "");
  end_at(got, 13);
  EXPECT_EQ(failures(), "stall");
  fault("11 12 stop-agent 2");
  EXPECT_EQ(failures(), "");
}

TEST_F(Failure, NeitherAResetNorALaterFaultExcusesAStall) {
  Entry& got = receive(1, send(0, 1, 11), 11);
  end_at(got, 13);
  fault("11 12 reset 0");
  fault("12.1 13 stop-agent 1");
  EXPECT_EQ(failures(), "stall");
  fault("11.9 13 cut 1");
  EXPECT_EQ(failures(), "");
}

TEST_F(Failure, TimeSpentNotLookingIsNoStall) {
  Entry& read = call(0, Kind::read, 1, 11, 13);
  EXPECT_EQ(failures(), "stall");
  read.still_unfinished = read.posted;
  EXPECT_EQ(failures(), "");
}

TEST(Verdict, AddsUpJobs) {
  Story story;
  story.call(0, Kind::receive, 1, 9, 14, Cause::peer_unreachable);
  Verdict total(1);
  total.add(story.verdict());
  total.add(story.verdict());
  total.add(Story().verdict());
  EXPECT_EQ(total.total(), 2);
  EXPECT_EQ(total.by_check().at("false-alarm").examples.size(), 1);
  EXPECT_EQ(total.slowest_error(), 5 * second);
}

TEST(FaultLog, ReadsRangesAndRefusesNonsense) {
  std::istringstream log("# comment\n\n5 never kill-machine 7,2-4 margin=0.5 # why\n1 2 cut 0 1\n");
  const std::vector<Fault> faults = read_fault_log(log);
  ASSERT_EQ(faults.size(), 2);
  EXPECT_EQ(faults[0].others, std::vector{1});
  EXPECT_EQ(faults[1].targets, (std::vector{2, 3, 4, 7}));
  EXPECT_EQ(faults[1].end, never);
  EXPECT_EQ(faults[1].margin, second / 2);
  for (const char* line : {"1 2 flood 0", "2 1 cut 0", "1 2 cut", "1 2 cut x"}) {
    std::istringstream bad(line);
    EXPECT_THROW(read_fault_log(bad), std::runtime_error) << line;
  }
}

}  // namespace
}  // namespace orrery::faults
