#include "core/local/fake_pair.hpp"

namespace orrery::core {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Sending = FakePair;

constexpr wire::SendCommand through_agent{.protocol = Protocol::eager};

TEST(AskingForARing, WaitsForSomeMessagesAndLongerAfterARefusal) {
  constexpr wire::PeerId peer{{0}, {1}};
  FakeRank rank({.first_ring_after = 8});
  const auto messages_until_asked = [&] {
    int count = 0;
    for (; count < 1000 && rank.take_commands<wire::PairCommand>().empty(); ++count)
      rank.send(peer, "text");
    return count;
  };
  EXPECT_EQ(messages_until_asked(), 9);
  EXPECT_EQ(messages_until_asked(), 1000) << "one request at a time";
  rank.report(wire::PairReport{.sends = 1, .peer = peer});
  EXPECT_EQ(messages_until_asked(), 65);
}

TEST_F(Sending, ASmallMessageSucceedsAtOnceWithoutTheAgent) {
  const Request& sent = send("text", {.context = {3}, .tag = {4}, .immediate = 5});
  EXPECT_EQ(sent.cause(), Cause::none);
  EXPECT_EQ(sent.report->incarnation, receiver_incarnation);
  EXPECT_THAT(sender.commands, IsEmpty());

  const Request& receive = receiver.receive(sender.self, {.context = {3}, .tag = {4}});
  receiver.engine->poll();
  EXPECT_EQ(receive.text(), "text");
  EXPECT_EQ(receive.report->value, 5);
  EXPECT_EQ(receive.report->incarnation, FakeRank::first_incarnation);
}

TEST_F(Sending, NeitherWayOvertakesTheOther) {
  send("ring");
  send("agent", through_agent);
  send("behind it");
  receiver.engine->poll();
  ASSERT_EQ(relay(1), 1);
  send("still behind");
  ASSERT_EQ(relay(), 2);
  send("ring again");
  EXPECT_EQ(relay(), 0);
  EXPECT_THAT(received(), ElementsAre("ring", "agent", "behind it", "still behind", "ring again"));
}

TEST_F(Sending, AMessageThroughTheAgentDoesNotPassAnUnreadRing) {
  send("ring");
  send("agent", through_agent);
  ASSERT_EQ(relay(), 1);
  EXPECT_THAT(received(), ElementsAre("ring", "agent"));
}

TEST_F(Sending, AMessageThatWentBackAtTheCapKeepsTheRingClosed) {
  send("held", through_agent);
  const wire::SendCommand held = sender.take_commands<wire::SendCommand>().at(0);
  receiver.arrive(sender.self, "held",
                  {.sender = FakeRank::Sender::provisional, .sequence = held.sequence});
  EXPECT_FALSE(send("later").report);
  EXPECT_THAT(received(), IsEmpty());
}

TEST_F(Sending, ABadBufferKeepsItsPlaceAndIsLeftToTheAgent) {
  sender.next_buffer_is_unmapped = true;
  EXPECT_FALSE(send("bad").report);
  EXPECT_FALSE(send("later").report);
  EXPECT_EQ(sender.take_commands<wire::SendCommand>().size(), 2);
}

TEST_F(Sending, SendsWaitInOrderWhileTheRingIsFull) {
  const std::vector<std::string> texts = send_numbers(ring_messages + 10);
  const Request& last = send("agent", through_agent);
  EXPECT_EQ(relay(), 0);
  EXPECT_TRUE(sender.engine->busy());
  EXPECT_EQ(sender_end.doorbell_rings, 1) << "the receiver is away, and must make room";

  std::vector<std::string> all = received();
  EXPECT_EQ(all.size(), ring_messages);
  EXPECT_EQ(receiver_end.doorbell_rings, 1);
  sender.engine->poll();
  EXPECT_FALSE(sender.engine->busy());
  EXPECT_EQ(relay(), 1);
  std::ranges::copy(received(), std::back_inserter(all));
  EXPECT_EQ(last.cause(), Cause::none);
  EXPECT_EQ(all.back(), "agent");
  all.pop_back();
  EXPECT_EQ(all, texts);
}

TEST_F(Sending, AnAbandonedSendThatWaitsIsNeverSent) {
  send_numbers(ring_messages);
  const Request& abandoned = send("abandoned");
  send("next");
  sender.engine->cancel(abandoned.id, false);
  EXPECT_FALSE(abandoned.report);
  sender.engine->cancel(abandoned.id, true);
  EXPECT_EQ(abandoned.cause(), Cause::cancelled);
  received();
  sender.engine->poll();
  EXPECT_THAT(received(), ElementsAre("next"));
}

TEST_F(Sending, AFullRingIsReplacedByALargerOneWithNothingLostOrReordered) {
  reconnect(capacity, true);
  std::vector<std::string> texts = send_numbers(ring_messages + 10);
  grant(4 * capacity);
  EXPECT_EQ(relay(), 10);
  std::ranges::copy(send_numbers(2 * ring_messages, 1000), std::back_inserter(texts));
  EXPECT_EQ(relay(), 0);
  EXPECT_FALSE(sender.engine->busy());
  EXPECT_EQ(received(), texts);
}

TEST_F(Sending, APayloadThatIsTooLongForTheRingTakesTheAgentAndAsksForMore) {
  reconnect(capacity, true);
  const std::string longest(wire::PairMemory::payload_limit_for(capacity), 'x');
  EXPECT_EQ(send(longest).cause(), Cause::none);
  send(longest + 'y');
  EXPECT_THAT(sender.take_commands(&wire::PairCommand::larger), ElementsAre(1));
  EXPECT_EQ(relay(), 1);
  EXPECT_THAT(received(capacity), ElementsAre(longest, longest + 'y'));
}

TEST_F(Sending, ARingWithAnOpenOfferIsNotReplaced) {
  reconnect(capacity, true);
  const Request& offered = offer("offered");
  send_numbers(ring_messages);
  EXPECT_THAT(sender.take_commands<wire::PairCommand>(), IsEmpty());
  EXPECT_EQ(received().front(), "offered");
  sender.engine->poll();
  EXPECT_EQ(offered.cause(), Cause::none);
}

TEST_F(Sending, OffersPastTheLimitsGoThroughTheAgent) {
  send(std::string(2 * mebibyte + 1, 'x'));
  EXPECT_EQ(relay(), 1);
  for (std::size_t count = 0; count <= wire::PairHeader::offer_limit; ++count) offer("text");
  EXPECT_EQ(relay(), 1);
}

TEST_F(Sending, NothingIsOfferedToAReceiverThatMayNotReadIt) {
  receiver_end.may_read = false;
  reconnect(capacity, false);
  offer("text");
  EXPECT_EQ(relay(), 1);
}

TEST_F(Sending, NoSendSucceedsOnceTheReceiverIsDeadThoughTheAgentIsSilent) {
  receiver.status.thread = std::uint32_t{1} << 30;  // As the kernel leaves a robust futex.
  EXPECT_FALSE(send("text").report);
  EXPECT_EQ(sender.take_commands<wire::SendCommand>().size(), 1);
}

TEST_F(Sending, NorOnceTheRingIsSealedThoughItSeemedOpenAMomentBefore) {
  const std::uint32_t admitted = header().admitted;
  receiver.engine->stop_receiving();
  header().admitted = admitted;
  EXPECT_FALSE(send("text").report);
  EXPECT_EQ(sender.take_commands<wire::SendCommand>().size(), 1);
}

TEST_F(Sending, ALossFailsWhatIsUnfinishedAfterTheNewsButNotWhatWasAnswered) {
  const Request& answered = offer("answered");
  ASSERT_THAT(received(), ElementsAre("answered"));
  const Request& open = offer("open");
  send_numbers(ring_messages);
  const Request& waiting = sender.requests.back();
  sender.history.clear();
  sender.lose(receiver.self, Cause::peer_stopped);

  EXPECT_EQ(sender.history.front(), "lost");
  EXPECT_EQ(answered.cause(), Cause::none);
  EXPECT_EQ(open.cause(), Cause::peer_stopped);
  EXPECT_EQ(waiting.cause(), Cause::peer_stopped);
  EXPECT_FALSE(sender.engine->busy());
  EXPECT_EQ(received().front(), testing::PrintToString(Cause::message_withdrawn));
  EXPECT_FALSE(send("the successor's").report);
}

TEST_F(Sending, WakesAReceiverOnlyIfItSleepsOrTheSenderWaitsForIt) {
  send("the timer finds this");
  offer("and this");
  EXPECT_EQ(sender_end.doorbell_rings, 0);
  sender.engine->hurry_receivers();
  EXPECT_EQ(sender_end.doorbell_rings, 1);
  receiver.status.sleep = wire::RankStatus::sleep_step | wire::RankStatus::progress_thread_asleep;
  send_numbers(5);
  EXPECT_EQ(sender_end.doorbell_rings, 2);
}

TEST_F(Sending, AScribbledAnswerGivesAKnownCause) {
  const Request& offered = offer("text");
  wire::Offer& slot = header().offers[0];
  slot.cause = static_cast<Cause>(0xee);
  slot.answered = slot.number.load();
  sender.engine->poll();
  EXPECT_EQ(offered.cause(), Cause::system);
}

}  // namespace
}  // namespace orrery::core
