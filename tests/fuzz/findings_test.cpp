// What fuzzing has found, written out, since a saved input changes its meaning with its target.
#include <gtest/gtest.h>

#include "fuzz/rank_rig.hpp"
#include "fuzz/rig.hpp"
#include "wire/matcher_commands.hpp"

namespace orrery::fuzz {
namespace {

using namespace wire;

/// A rank with an open link to `peer`. The host aborts at any access that it should not see.
class Findings : public testing::Test {
 protected:
  static constexpr PeerId peer{Rig::peers[0], {0}};

  Findings() {
    rig.connect(peer.machine, rig.hello_from(peer.machine));
    rig.send_roster(peer.machine);
    rig.flush();
  }

  /// Returns the ticket of the frame that the command led to.
  Ticket post(const auto& command) {
    rig.command(rank, bytes_of(command));
    rig.flush();
    return {rig.link(peer.machine).stream.end()};
  }
  void hear(const auto& frame) {
    rig.receive(peer.machine, bytes_of(frame));
    rig.flush();
  }
  /// Returns the name of a message of the peer's that waits for its receive.
  WaitingSend hear_of_message() {
    hear(EnvelopeFrame{.proposal = Protocol::pull, .source = peer.slot, .length = mebibyte});
    const ArrivalReport& arrival = session().arrivals.back();
    return {peer, {}, arrival.incarnation, arrival.ticket};
  }
  /// Returns how many bytes the agent sends to the peer's machine for 10,000 of these.
  std::uint64_t flood_with(const auto& command) {
    const Ticket before = post(AbandonCommand{});
    for (int count = 1; count < 10'000; ++count) post(command);
    return post(command).value - before.value;
  }
  CheckingHost::Session& session() { return rig.host.sessions.at(rank.session); }

  Rig rig{{.envelope_limit = 16}};
  Rig::Process rank = rig.attach({});
};

TEST_F(Findings, APeerCannotFetchTheBufferOfARead) {
  const Ticket ticket = post(AccessCommand{.peer = peer, .buffer = {page_bytes, 100}});
  hear(FetchFrame{.protocol = Protocol::pull,
                  .source = ticket.value,
                  .length = 100,
                  .reach = 100,
                  .receiver = peer.slot});
  EXPECT_TRUE(rig.host.connections[peer.machine].sending.empty());
}

TEST_F(Findings, AnUnknownCauseNeverReachesTheApplication) {
  const Ticket ticket = post(SendCommand{.peer = peer, .buffer = {page_bytes, 8}});
  hear(FinishFrame{.cause = Cause{200}, .ticket = ticket});
  EXPECT_EQ(session().last_completion.cause, Cause::peer_unreachable);
}

TEST_F(Findings, AnUnknownProtocolNeverReachesTheApplication) {
  const Ticket ticket = post(SendCommand{.peer = peer, .buffer = {page_bytes, 8}});
  hear(FinishFrame{.protocol = Protocol{200}, .ticket = ticket});
  EXPECT_EQ(session().last_completion.cause, Cause::peer_unreachable);
}

// Answers have no window, so a flood of them would grow without bound in front of others' messages.
TEST_F(Findings, ARankCannotFinishMoreSendsThanItWasShown) {
  const std::uint64_t sent = flood_with(FinishCommand{.send = hear_of_message()});
  EXPECT_GE(sent, sizeof(FinishFrame));
  EXPECT_LT(sent, 200);
}

TEST_F(Findings, ARankCannotPullMoreMessagesThanItWasShown) {
  EXPECT_LT(flood_with(PullCommand{.send = hear_of_message()}), 200);
  EXPECT_EQ(session().last_completion.cause, Cause::message_withdrawn);
}

TEST_F(Findings, ARankCannotFloodAHeldMachineWithInvitations) {
  while (session().undecided == 0) hear_of_message();
  post(DecisionCommand{.decision = Decision::held});
  const std::uint64_t sent =
      flood_with(InvitationCommand{.invitation = Invitation::wants, .machine = peer.machine});
  EXPECT_GE(sent, sizeof(InvitationFrame));
  EXPECT_LT(sent, 200);
}

TEST_F(Findings, NorWithWants) {
  while (session().undecided == 0) hear_of_message();
  post(DecisionCommand{.decision = Decision::held});
  EXPECT_EQ(flood_with(WantCommand{.machine = peer.machine}),
            want_limit * sizeof(WantFrame) + sizeof(InvitationFrame));
}

TEST_F(Findings, AScribbledEventStaysOutOfTheTrace) {
  struct Counter : core::Recorder {
    void record(TraceEvent) override { ++count; }
    int count = 0;
  } counter;
  rig.engine.tracer().start(counter);
  constexpr Milestone posted = Milestone::posted;
  post(TraceCommand{.event = {.milestone = posted}});
  post(TraceCommand{.event = {.milestone = posted, .activity = Activity{200}}});
  post(TraceCommand{.event = {.milestone = posted, .protocol = Protocol{200}}});
  post(TraceCommand{.event = {.milestone = posted, .cause = Cause{200}}});
  EXPECT_EQ(counter.count, 1);
}

TEST(PairFindings, APairGetsOneRingASecondOnceItHasStoppedGrowing) {
  Rig rig;
  Rig::Process sender = rig.attach(Slot{0});
  const Rig::Process receiver = rig.attach(Slot{1});
  const auto rings_after_flood = [&] {
    for (int count = 0; count < 1000; ++count)
      rig.command(sender, bytes_of(PairCommand{.larger = 1, .receiver = Slot{1}}));
    return std::exchange(rig.host.sessions.at(receiver.session).rings, 0);
  };
  EXPECT_LE(rings_after_flood(), 5);
  rig.advance(1s);
  EXPECT_EQ(rings_after_flood(), 1);
}

/// Or its sender would give up each ring that it gets, for a larger one that is refused.
TEST(PairFindings, ARingThatFoundNoRoomToGrowIsNotInvitedToAgain) {
  Rig rig({.unexpected_bytes = 32 * kibibyte});
  Rig::Process sender = rig.attach(Slot{0});
  rig.attach(Slot{1});
  const PairReport& answer = rig.host.sessions.at(sender.session).last_pair;
  for (const bool larger : {false, false, true})
    rig.command(sender, bytes_of(PairCommand{.larger = larger, .receiver = Slot{1}}));
  EXPECT_EQ(answer.capacity, 0);
  rig.advance(1s);
  rig.command(sender, bytes_of(PairCommand{.receiver = Slot{1}}));
  EXPECT_EQ(answer.capacity, smallest_pair_ring);
  EXPECT_FALSE(answer.may_grow);
}

/// It is the sanitizer that would object.
TEST(PairFindings, AFlagThatIsNeitherZeroNorOneCountsAsSet) {
  RankRig rig;
  rig.open_ring(rig[1], rig[0]);
  void* flag = &rig.ring(rig[1], rig[0])->memory().header().takes_offers;
  std::memset(flag, 107, 1);
  const RequestId send = rig[1].send(rig[0].id, 8, true);
  rig[0].receive(rig[1].id, 8);
  rig.settle();
  EXPECT_EQ(rig[1].requests[send.value].completion.value().protocol, Protocol::pull);
}

TEST(PairFindings, AReceiveFromARankThatOnlySeemsDeadCanBeAbandoned) {
  for (const int polls_before_abandoning : {0, 1}) {
    RankRig rig;
    rig.open_ring(rig[1], rig[0]);
    rig[1].send(rig[0].id, 8, true);
    rig[0].poll();
    rig[1].status.thread = 0;
    const RequestId receive = rig[0].receive(rig[1].id, 8);
    if (polls_before_abandoning > 0) rig[0].poll();
    ASSERT_FALSE(rig[0].requests[receive.value].completion);
    rig[0].engine.cancel(receive, true);
    rig[0].poll();
    EXPECT_TRUE(rig[0].requests[receive.value].completion);
  }
}

}  // namespace
}  // namespace orrery::fuzz
