#include "core/fake_rank.hpp"

namespace orrery::core {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Sender = FakeRank::Sender;

constexpr wire::PeerId peer{{1}, {0}};
constexpr wire::PeerId other{{2}, {0}};
constexpr wire::ArrivalReport rendezvous{.proposal = Protocol::pull};
constexpr wire::ArrivalReport synchronous{.sender = Sender::waits};

TEST(Matcher, DeliversWhicheverComesFirst) {
  FakeRank rank;
  const Request& early = rank.receive(peer, {.tag = {7}});
  rank.arrive(peer, "awaited", {.tag = {7}, .immediate = 9});
  rank.arrive(peer, "unexpected");
  EXPECT_EQ(early.text(), "awaited");
  EXPECT_EQ(early.report->peer, peer);
  EXPECT_EQ(early.report->incarnation, FakeRank::first_incarnation);
  EXPECT_EQ(early.report->tag, Tag{7});
  EXPECT_EQ(early.report->value, 9);
  EXPECT_EQ(rank.receive(peer).text(), "unexpected");
}

TEST(Matcher, NoNamedReceivePassesAnOlderWildcard) {
  FakeRank rank;
  const Request& wildcard = rank.receive(wire::any_peer);
  const Request& named = rank.receive(peer);
  rank.arrive(peer, "first");
  rank.arrive(peer, "second");
  EXPECT_EQ(wildcard.text(), "first");
  EXPECT_EQ(named.text(), "second");
}

TEST(Matcher, KeepsContextsApartHoweverManyComeAndGo) {
  FakeRank rank;
  rank.arrive(peer, "kept", {.context = {1}});
  const Request& waiting = rank.receive(peer, {.context = {2}});
  for (Context context{3}; context.value < 1000; ++context.value) {
    rank.arrive(peer, "passing", {.context = context});
    ASSERT_EQ(rank.receive(peer, {.context = context}).text(), "passing");
  }
  EXPECT_LT(rank.engine->matcher().contexts().size(), 100);
  rank.arrive(peer, "late", {.context = {2}});
  EXPECT_EQ(waiting.text(), "late");
  EXPECT_EQ(rank.receive(peer, {.context = {1}}).text(), "kept");
}

TEST(Matcher, TruncatesAndGivesTheRealLength) {
  FakeRank rank;
  const Request& early = rank.receive(peer, {}, 3);
  rank.arrive(peer, "awaited");
  rank.arrive(peer, "unknown");
  const Request& late = rank.receive(peer, {}, 3);
  for (const Request* request : {&early, &late}) {
    EXPECT_EQ(request->cause(), Cause::truncated);
    EXPECT_EQ(request->report->length, 7);
  }
  EXPECT_STREQ(early.buffer.c_str(), "awa");
  EXPECT_STREQ(late.buffer.c_str(), "unk");
}

TEST(Matcher, ABadBufferCostsItsOwnMessageOnly) {
  FakeRank rank;
  rank.arrive(peer, "first");
  rank.arrive(peer, "second");
  rank.next_buffer_is_unmapped = true;
  const Request& bad = rank.receive(peer);
  EXPECT_EQ(bad.cause(), Cause::bad_buffer);
  EXPECT_EQ(bad.buffer.front(), '.');
  EXPECT_THAT(rank.take_all(peer), ElementsAre("second"));
}

TEST(Matcher, LeavesARendezvousForTheAgentToComplete) {
  FakeRank rank;
  const wire::Ticket ticket = rank.arrive(peer, "a long block", rendezvous);
  const Request& receive = rank.receive(peer, {}, 6);
  const wire::PullCommand pull = rank.take_commands<wire::PullCommand>().at(0);
  EXPECT_EQ(pull.request, receive.id);
  EXPECT_EQ(pull.send.ticket, ticket);
  EXPECT_EQ(pull.send.incarnation, FakeRank::first_incarnation);
  EXPECT_EQ(pull.length, 12);
  EXPECT_EQ(pull.buffer.length, 6);
  // The agent may be writing to the buffer, so nothing here may end the receive.
  rank.engine->cancel(receive.id, true);
  rank.lose(peer);
  rank.engine->stop_receiving();
  EXPECT_FALSE(receive.report);
}

TEST(Matcher, ASynchronousSendEndsWithItsMatchAndNotBefore) {
  FakeRank rank;
  const Request& early = rank.receive(peer);
  rank.arrive(peer, "awaited", synchronous);
  EXPECT_EQ(early.text(), "awaited");
  EXPECT_THAT(rank.take_commands(&wire::FinishCommand::cause), ElementsAre(Cause::none));

  rank.arrive(peer, "unexpected", synchronous);
  EXPECT_THAT(rank.commands, testing::SizeIs(1)) << "only the watch on the sender's machine";
  rank.receive(peer);
  EXPECT_EQ(rank.take_commands<wire::PullCommand>().size(), 1);
}

TEST(Matcher, HintsOnlyAtLongMessagesFromOtherMachines) {
  FakeRank rank;
  const std::string block(wire::PrefetchCommand::least_length, 'x');
  rank.arrive(peer, "short", rendezvous);
  rank.arrive({rank.self.machine, {1}}, block, rendezvous);
  const wire::Ticket ticket = rank.arrive(peer, block, rendezvous);
  const auto hints = rank.take_commands<wire::PrefetchCommand>();
  ASSERT_EQ(hints.size(), 1);
  EXPECT_EQ(hints[0].send.ticket, ticket);
}

TEST(Matcher, APeekLeavesTheMessageAndAClaimTakesIt) {
  FakeRank rank;
  const Request& peek = rank.receive(peer, {.mode = ReceiveMode::peek});
  Request& claim = rank.receive(peer, {.mode = ReceiveMode::claim});
  rank.arrive(peer, "first");
  rank.arrive(peer, "second");
  EXPECT_EQ(peek.report.value().length, 5);
  EXPECT_EQ(claim.report.value().length, 5);
  EXPECT_EQ(rank.receive(peer, {.mode = ReceiveMode::peek}).report.value().length, 6);
  EXPECT_THAT(rank.take_all(peer), ElementsAre("second"));
  EXPECT_EQ(rank.receive_claimed(claim).text(), "first");
}

TEST(Matcher, ACancelledReceiveTakesNothing) {
  FakeRank rank;
  const Request& cancelled = rank.receive(peer, {.context = {5}});
  const Request& next = rank.receive(peer, {.context = {5}});
  rank.receive(other);
  rank.engine->cancel(cancelled.id, false);
  rank.arrive(peer, "text", {.context = {5}});
  rank.engine->cancel(next.id, false);
  EXPECT_EQ(cancelled.cause(), Cause::cancelled);
  EXPECT_EQ(next.text(), "text");
}

TEST(Matcher, HasEachMachineThatItWaitsForWatchedOnce) {
  constexpr wire::PeerId stranger{{3}, {FakeRank::ranks_per_machine}};
  FakeRank rank;
  rank.engine->enroll(other, {1});
  rank.engine->enroll(stranger, {1});
  for (int count = 0; count < 2; ++count) {
    rank.receive(rank.self);
    rank.receive(peer);
    rank.receive(wire::any_peer, {.context = {1}});
  }
  EXPECT_THAT(rank.take_commands(&wire::WatchCommand::machine),
              ElementsAre(peer.machine, stranger.machine));
}

TEST(Matcher, ClosingEndsEveryReceiveAndEveryWaitingSend) {
  FakeRank rank;
  rank.arrive(peer, "claimed", rendezvous);
  Request& claim = rank.receive(peer, {.mode = ReceiveMode::claim});
  rank.arrive(peer, "unmatched", rendezvous);
  rank.arrive(peer, "stored");
  const Request& waiting = rank.receive(other);
  rank.engine->stop_receiving();
  rank.arrive(peer, "on its way", rendezvous);

  EXPECT_EQ(waiting.cause(), Cause::closed);
  EXPECT_EQ(rank.receive(peer).cause(), Cause::closed);
  EXPECT_EQ(rank.receive_claimed(claim).cause(), Cause::closed);
  EXPECT_EQ(rank.take_commands(&wire::FinishCommand::cause), std::vector(3, Cause::peer_left));
  EXPECT_EQ(rank.usage.released_envelopes.get(), 4);
}

TEST(Matcher, AClosedContextFailsBothEndsWithItsValueAndNoOther) {
  constexpr Context closed{5};
  FakeRank rank;
  rank.arrive(peer, "before", {.proposal = Protocol::pull, .context = closed});
  const Request& waiting = rank.receive(other, {.context = closed});
  const Request& spared = rank.receive(other);
  rank.report(wire::DirectiveReport{
      .directive = wire::Directive::context_closed, .context = closed, .value = 42});
  rank.arrive(peer, "after", {.proposal = Protocol::pull, .context = closed});

  for (const Request& request : {waiting, rank.receive(peer, {.context = closed})}) {
    EXPECT_EQ(request.cause(), Cause::group_broken);
    EXPECT_EQ(request.report.value().value, 42);
  }
  EXPECT_THAT(rank.take_commands(&wire::FinishCommand::value), ElementsAre(42, 42));
  EXPECT_THAT(rank.take_commands<wire::PullCommand>(), IsEmpty());
  EXPECT_FALSE(spared.report);
}

}  // namespace
}  // namespace orrery::core
