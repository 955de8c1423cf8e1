// A leave excuses only what the contract lets it, and only at the ranks that heard of it.
#include <gtest/gtest.h>

#include "faults/story.hpp"

namespace orrery::faults {
namespace {

class Leaves : public testing::Test, public Story {
 protected:
  Entry& leave(Process process, double posted, double finished, Cause cause = Cause::none) {
    end_without_leaving(process, finished);
    return add(process, {.reported_peer = Rank{2}, .kind = Kind::leave, .cause = cause}, posted,
               finished);
  }

  /// Tells `process` of `successor`, and of how its predecessor ended. Returns the event.
  Entry& tell_of(Process process, Process successor, double time, Cause cause) {
    Entry& event = call(process, Kind::event, successor, time, time, cause);
    event.tag = static_cast<std::uint32_t>(PeerChange::restarted);
    event.incarnation = incarnation(successor);
    call(process, Kind::acknowledge, successor, time + 0.1, time + 0.1).subject =
        position_of(name(event));
    return event;
  }

  [[nodiscard]] bool violates(const std::string& check) const {
    return verdict().by_check().contains(check);
  }
};

TEST_F(Leaves, ALeaveThatNobodyCouldHearIsADeath) {
  const Entry& sent = send(0, 1, 9);
  leave(0, 10, 10).state = State::unfinished;
  fault("10.5 11 kill-machine 0");
  tell_of(1, start(0, 11), 11.5, Cause::peer_left);
  receive(1, sent, 12);
  EXPECT_EQ(failures(), "");
  fault("9.5 10.8 cut 0");
  EXPECT_EQ(failures(), "after-loss zombie");
}

TEST_F(Leaves, ALeaveDoesNotSaveTheMessagesOfAnEarlierIncarnation) {
  Entry& sent = send(0, 1, 5);
  fault("10 10.1 fail-rank 0");
  leave(0, 10, 10.05);
  const Process successor = start(0, 11);
  tell_of(1, successor, 11.1, Cause::peer_left);
  tell_of(2, successor, 11.1, Cause::peer_left);
  Entry& got = receive(1, sent, 12);
  EXPECT_EQ(failures(), "");
  sent.own = got.incarnation = Incarnation{7};
  EXPECT_EQ(failures(), "after-loss zombie");
}

TEST_F(Leaves, ASuccessorsLeaveDoesNotSaveTheMessagesOfOneThatDiedLeaving) {
  const Entry& sent = send(0, 1, 9);
  leave(0, 10, 10).state = State::unfinished;
  fault("10 10 kill-rank 0");
  const Process second_life = start(0, 11);
  tell_of(1, second_life, 11.1, Cause::peer_died);
  fault("20 20.1 fail-rank 0");
  leave(second_life, 20, 20.05);
  tell_of(1, start(0, 21), 21.1, Cause::peer_left);
  receive(1, sent, 21.15);
  EXPECT_TRUE(violates("while-lost"));
}

TEST_F(Leaves, ASuccessorsDeathDoesNotDropALeaversMessages) {
  const Entry& sent = send(0, 1, 9);
  fault("10 10.1 fail-rank 0");
  leave(0, 10, 10.05);
  const Process second_life = start(0, 11);
  tell_of(1, second_life, 11.1, Cause::peer_left);
  tell_of(2, second_life, 11.1, Cause::peer_left);
  fault("20 20 kill-rank 0");
  end_without_leaving(second_life, 20);
  tell_of(1, start(0, 21), 21.1, Cause::peer_died);
  call(1, Kind::receive, 0, 100, 100, Cause::peer_left);
  EXPECT_EQ(failures(), "undelivered");
  receive(1, sent, 22);
  EXPECT_EQ(failures(), "");
}

TEST_F(Leaves, AnUnreachableThirdMachineExcusesNoDroppedMessage) {
  send(0, 1, 2).lane = Lane::farewell;
  fault("10 never cut 0 2");
  leave(0, 11, 14, Cause::peer_unreachable);
  fault("15 never kill-machine 0");
  call(1, Kind::receive, 0, 20, 20, Cause::peer_unreachable).lane = Lane::farewell;
  EXPECT_TRUE(violates("undelivered"));
  fault("10 never cut 0 1");
  EXPECT_FALSE(violates("undelivered"));
}

TEST_F(Leaves, ALeaverThatIsCalledDeadStillOwesItsMessages) {
  send(0, 1, 2);
  fault("10 10.1 fail-rank 0");
  Entry& left = leave(0, 10, 10.05);
  tell_of(1, start(0, 11), 11.1, Cause::peer_died);
  call(1, Kind::receive, 0, 100, 100, Cause::peer_left);
  EXPECT_TRUE(violates("undelivered"));
  left.state = State::unfinished;
  EXPECT_FALSE(violates("undelivered"));
}

TEST_F(Leaves, AWildcardIsOwedAnErrorWhereAFailedLeaveWasNotHeard) {
  wildcard(1, 0, 1, 1).state = State::unfinished;
  fault("10 never cut 0 2");
  leave(0, 11, 14, Cause::peer_unreachable);
  fault("15 never kill-machine 0");
  EXPECT_FALSE(violates("wildcard"));
  fault("12 never cut 0 1");
  EXPECT_TRUE(violates("wildcard"));
  call(1, Kind::receive, 0, 11, 11.5, Cause::peer_left);
  EXPECT_FALSE(violates("wildcard"));
}

TEST_F(Leaves, AProbeShowsInTimeThatALeaveOutlivedItsAgent) {
  wildcard(1, 0, 1, 1).state = State::unfinished;
  leave(0, 10, 10.4, Cause::agent_lost);
  fault("10.3 10.3 kill-agent 0");
  call(1, Kind::probe, 0, 11, 11, Cause::no_message);
  call(2, Kind::probe, 0, 11, 11, Cause::peer_left);
  call(1, Kind::probe, 0, 16, 16, Cause::peer_left);
  EXPECT_TRUE(violates("wildcard"));
  call(1, Kind::probe, 0, 12, 12, Cause::peer_left);
  EXPECT_FALSE(violates("wildcard"));
}

TEST_F(Leaves, ALeaveThatOutlivedItsAgentStillOwesItsMessages) {
  send(0, 1, 9).lane = Lane::farewell;
  leave(0, 10, 10.4, Cause::agent_lost);
  fault("10.3 10.3 kill-agent 0");
  call(1, Kind::probe, 0, 11, 11, Cause::peer_left);
  EXPECT_FALSE(violates("undelivered"));
  call(1, Kind::receive, 0, 12, 12, Cause::peer_left).lane = Lane::farewell;
  EXPECT_TRUE(violates("undelivered"));
}

TEST_F(Leaves, AWildcardIsOwedAnErrorWhenALeaversSuccessorDies) {
  wildcard(1, 0, 1, 1).state = State::unfinished;
  fault("10 10.1 fail-rank 0");
  leave(0, 10, 10.05);
  const Process successor = start(0, 11);
  tell_of(1, successor, 11.1, Cause::peer_left);
  EXPECT_FALSE(violates("wildcard"));
  fault("14 never kill-machine 0");
  end_without_leaving(successor, 14);
  EXPECT_TRUE(violates("wildcard"));
}

}  // namespace
}  // namespace orrery::faults
