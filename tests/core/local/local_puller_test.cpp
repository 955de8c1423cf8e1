#include "core/local/fake_pair.hpp"

namespace orrery::core {
namespace {

using testing::ElementsAre;

class Pulling : public FakePair {
 protected:
  static constexpr std::size_t length = 2 * LocalPuller::slice_bytes;

  static std::string block() {
    std::string bytes(length, 0);
    for (std::size_t index = 0; index < length; ++index)
      bytes[index] = static_cast<char>(index % 251);
    return bytes;
  }
  const Request& receive(std::size_t room = length) {
    return receiver.receive(sender.self, {}, room);
  }
  void copy_all() {
    do receiver.engine->poll();
    while (receiver.engine->has_bytes_to_copy());
    sender.engine->poll();
  }
};

TEST_F(Pulling, ABlockIsCopiedASliceAtATimeAndOnlyThenIsItsBufferFree) {
  const Request& sent = send(block());
  copy_all();
  EXPECT_FALSE(sent.report);
  const Request& got = receive();
  receiver.engine->poll();
  sender.engine->poll();
  EXPECT_EQ(receiver_end.bytes_read, LocalPuller::slice_bytes);
  EXPECT_FALSE(sent.report || got.report);
  copy_all();
  EXPECT_EQ(sent.cause(), Cause::none);
  EXPECT_TRUE(got.text() == block());
  EXPECT_EQ(got.report->protocol, Protocol::pull);
  EXPECT_EQ(relay(), 0);
}

TEST_F(Pulling, AShortBufferFailsTheReceiveAlone) {
  const Request& sent = offer("too long");
  const Request& got = receive(3);
  copy_all();
  EXPECT_EQ(sent.cause(), Cause::none);
  EXPECT_EQ(got.cause(), Cause::truncated);
  EXPECT_EQ(got.report->length, 8);
  EXPECT_EQ(receiver_end.bytes_read, 3);
}

TEST_F(Pulling, NoReceiveSucceedsWithABufferThatWasReusedDuringAnySliceOfTheCopy) {
  for (const int slice : {1, 2}) {
    Request& sent = send(block());
    receiver_end.during_read = [&, slices = 0]() mutable {
      if (++slices != slice) return;
      sender.engine->cancel(sent.id, true);
      ASSERT_EQ(sent.cause(), Cause::cancelled);
      std::ranges::fill(sent.buffer, '!');
    };
    const Request& got = receive();
    copy_all();
    EXPECT_EQ(got.cause(), Cause::message_withdrawn);
  }
}

TEST_F(Pulling, AWithdrawnOfferIsNotTakenForTheNextInItsPlace) {
  sender.engine->cancel(offer("withdrawn").id, true);
  const Request& next = offer("next");
  const Request& first = receive();
  copy_all();
  EXPECT_EQ(first.cause(), Cause::message_withdrawn);
  EXPECT_EQ(receiver_end.bytes_read, 0);
  EXPECT_FALSE(next.report);
  EXPECT_THAT(received(), ElementsAre("next"));
}

TEST_F(Pulling, NorForOneInTheNextRing) {
  sender.engine->cancel(offer("withdrawn").id, true);
  sender.lose(receiver.self);
  send("through the agent");
  grant();
  relay();
  offer("next");
  EXPECT_THAT(received(), ElementsAre(testing::PrintToString(Cause::message_withdrawn),
                                      "through the agent", "next"));
}

TEST_F(Pulling, AnEngineThatHasLostItsAgentWithdrawsItsOffers) {
  offer("text");
  sender.engine.reset();
  const Request& got = receive();
  receiver.engine->poll();
  EXPECT_EQ(got.cause(), Cause::message_withdrawn);
}

TEST_F(Pulling, ASendersDeathDuringTheCopyFailsTheReceiveOnlyAfterTheNews) {
  offer("text");
  receiver_end.during_read = [&] { sender.status.thread = 0; };
  const Request& got = receive();
  copy_all();
  EXPECT_FALSE(got.report);
  receiver.lose(sender.self, Cause::peer_died);
  EXPECT_EQ(got.cause(), Cause::peer_died);
  EXPECT_EQ(receiver.history.front(), "lost");
}

/// No news ever comes of a sender that has only scribbled on its status page.
TEST_F(Pulling, ASenderThatSeemsDeadDoesNotHoldUpAReceiveThatIsAbandoned) {
  offer("text");
  sender.status.thread = 0;
  const Request& got = receive();
  copy_all();
  receiver.engine->cancel(got.id, true);
  EXPECT_EQ(got.cause(), Cause::message_withdrawn);
}

TEST_F(Pulling, ALossBetweenTwoSlicesEndsTheCopy) {
  send(block());
  const Request& got = receive();
  receiver.engine->poll();
  receiver.lose(sender.self, Cause::peer_stopped);
  EXPECT_EQ(got.cause(), Cause::peer_stopped);
  copy_all();
  EXPECT_EQ(receiver_end.bytes_read, LocalPuller::slice_bytes);
}

TEST_F(Pulling, ABadSourceIsTheSendersFault) {
  receiver_end.read_outcome = Cause::message_withdrawn;
  const Request& sent = offer("text");
  const Request& got = receive();
  copy_all();
  EXPECT_EQ(sent.cause(), Cause::bad_buffer);
  EXPECT_EQ(got.cause(), Cause::message_withdrawn);
}

TEST_F(Pulling, OnceTheKernelHasRefusedNothingMoreIsOffered) {
  receiver_end.read_outcome = Cause::system;
  offer("text");
  receive();
  copy_all();
  offer("text");
  EXPECT_EQ(relay(), 1);
}

/// The blocks stand for those of many senders, which one pair's limit on offers would not allow.
TEST_F(Pulling, AShortTransferDoesNotWaitForAWholeSliceOfEachOfManyBlocks) {
  constexpr std::uint64_t blocks = 1000;
  Request& target = receiver.receive(sender.self, {.tag = {1}}, length);
  receiver.engine->cancel(target.id, false);
  target.report.reset();
  Inventory inventory(receiver.usage);
  LocalReceiver rings(receiver.engine->matcher(), inventory);
  rings.open({.peer = sender.self, .capacity = capacity, .offer_limit = length},
             std::make_unique<FakeLink>(pages.back(), sender.status, receiver_end));
  LocalPuller puller(receiver.host(), rings, receiver.usage);

  send(block());
  offer("short");
  const wire::CompletionReport report{.request = target.id, .peer = sender.self};
  for (std::uint64_t count = 0; count < blocks; ++count)
    puller.start(header().offers[0].number, {}, report, target.extent());
  puller.start(header().offers[1].number, {}, report, target.extent().part(0, 5));
  while (!target.report) puller.poll();
  EXPECT_LT(receiver_end.bytes_read, blocks * 64 * kibibyte);
}

}  // namespace
}  // namespace orrery::core
