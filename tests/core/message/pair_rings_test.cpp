#include <gmock/gmock.h>

#include "core/simulated.hpp"
#include "wire/contexts.hpp"

namespace orrery::sim {
namespace {

class PairRings : public testing::Test {
 protected:
  PairRings() { open_ring(sender, receiver); }

  void open_ring(Process& from, Process& to, std::uint64_t length = 8) {
    to.receive(from.id(), {.length = length});
    from.send(to.id(), {.length = length});
    world.run_for(1ms);
  }
  static std::uint64_t through_rings(const Process& process) {
    return process.library().status.pair_messages;
  }

  Simulated world{{.machines = 1, .ranks_per_machine = 8, .messages_before_ring = 0}};
  Process& sender = world.rank(0);
  Process& receiver = world.rank(1);
};

TEST_F(PairRings, AHaloTakesTheRingWhileABlockWaitsForItsReceive) {
  const Operation& block = sender.send(receiver.id(), {.length = mebibyte, .tag = {1}});
  world.run_for(1ms);
  world.talk(sender, receiver);
  EXPECT_EQ(through_rings(receiver), 1);
  EXPECT_FALSE(block.done());
}

TEST_F(PairRings, AProbeSeesAMessageWhoseWakeUpIsStillOnItsWay) {
  world.run_for(1s);
  world.tamper_with_command = [](Process&, Record& record) {
    if (static_cast<wire::CommandKind>(record.front()) == wire::CommandKind::pair) record.clear();
  };
  ASSERT_TRUE(sender.send(receiver.id(), {}).succeeded());
  EXPECT_TRUE(receiver.receive(sender.id(), {.waits = false}).succeeded());
}

TEST_F(PairRings, ABusyPairCostsTheAgentNothing) {
  int commands = 0;
  world.tamper_with_command = [&](Process&, Record&) { ++commands; };
  for (int count = 0; count < 1000; ++count) world.talk(sender, receiver);
  world.tamper_with_command = nullptr;
  EXPECT_EQ(commands, 0);
}

TEST_F(PairRings, TheStatisticsCountTheirMessages) {
  for (int count = 0; count < 10; ++count) world.talk(sender, receiver);
  ASSERT_EQ(world.outcome(sender.ask_statistics()), Cause::none);
  EXPECT_EQ(sender.last_statistics.eager_messages, 11);
  EXPECT_EQ(sender.last_statistics.eager_bytes, 88);
}

TEST_F(PairRings, ASendIntoAClosedContextFails) {
  const Context context{wire::private_contexts + 5};
  receiver.library().execute(wire::CloseContextsCommand{.first = context, .last = context});
  world.run_for(1ms);
  world.observers.clear();
  EXPECT_EQ(world.outcome(sender.send(receiver.id(), {.context = context})), Cause::group_broken);
}

TEST_F(PairRings, ASendFailsOnceItsReceiverHasStoppedReceiving) {
  receiver.stop_receiving();
  world.run_for(1ms);
  EXPECT_EQ(world.outcome(sender.send(receiver.id(), {})), Cause::peer_left);
}

TEST_F(PairRings, TheWholeBudgetIsStillThereForUnexpectedMessages) {
  for (std::size_t rank = 2; rank < 8; ++rank) open_ring(world.rank(rank), receiver, 64 * kibibyte);
  ASSERT_GT(receiver.endpoint().credit.ring_capacity, mebibyte);
  for (std::uint64_t sent = 0; sent < world.settings.unexpected_bytes; sent += 8 * kibibyte)
    ASSERT_EQ(world.outcome(sender.send(receiver.id(), {.length = 8 * kibibyte})), Cause::none)
        << sent;
  EXPECT_EQ(receiver.endpoint().credit.ring_capacity, 0);
}

TEST_F(PairRings, ALeaversRingIsTakenBack) {
  sender.send(receiver.id(), {});
  sender.leave();
  world.run_for(1s);
  EXPECT_EQ(receiver.endpoint().credit.ring_capacity, 0);
  EXPECT_EQ(world.outcome(receiver.receive(sender.id(), {})), Cause::none);
}

TEST_F(PairRings, NoSenderCanFloodAStoppedReceiverWithNotices) {
  world.stop(receiver);
  const std::uint64_t before = receiver.endpoint().matcher.pair_notices;
  for (int count = 0; count < 1000; ++count) {
    for (const auto request : {wire::PairRequest::wake, wire::PairRequest::ring})
      sender.library().submit(
          bytes_of(wire::PairCommand{.request = request, .peer = receiver.id()}));
    world.run_for(1ms);
  }
  EXPECT_LE(receiver.endpoint().matcher.pair_notices - before, 2);
}

TEST_F(PairRings, AnIdleRingMakesRoomForABusyOne) {
  for (std::size_t rank = 2; rank < 8; ++rank)
    open_ring(world.rank(rank), receiver, 128 * kibibyte);
  world.run_for(3s);
  for (int count = 0; count < 8; ++count) open_ring(sender, receiver, 128 * kibibyte);
  EXPECT_GT(through_rings(receiver), 0);
}

TEST_F(PairRings, ASenderThatNeverPausesIsToldToWaitForItsRing) {
  using Route = core::PairSender::Route;
  core::PairSender& way = sender.library().pairs().rings().sender();
  const auto send = [&] {
    return way.send({.peer = receiver.id()}, {}, [](std::byte*, ByteView) { return true; });
  };
  way.note_send({.peer = receiver.id()});
  std::vector<int> waits;
  for (int count = 0; count < 7000; ++count) {
    if (send() == Route::agent) continue;
    ASSERT_EQ(send(), Route::behind);
    waits.push_back(count);
    way.give_up({.peer = receiver.id()}, Route::behind);
  }
  EXPECT_THAT(waits, testing::ElementsAre(64, 193, 450, 963, 1988, 4037));
}

/// A block is a quarter of the way through its ring.
class RingTransfers : public PairRings {
 protected:
  static constexpr std::uint64_t length = 8 * mebibyte;

  RingTransfers() {
    for (int count = 0; count < 1000 && copied() < length / 4; ++count) world.run_for(10us);
    EXPECT_THAT(copied(), testing::AllOf(testing::Ge(length / 4), testing::Lt(length / 3)));
  }
  std::uint64_t copied() { return receiver.library().pairs().chunk_bytes; }

  Operation& receive = receiver.receive(sender.id(), {.length = length});
  Operation& send = sender.send(receiver.id(), {.length = length});
};

TEST_F(RingTransfers, CarryTheWholeBlockBesideHalos) {
  EXPECT_TRUE(sender.send(receiver.id(), {.tag = {1}}).succeeded());
  EXPECT_EQ(world.outcome(receive), Cause::none);
  EXPECT_EQ(world.outcome(send), Cause::none);
  EXPECT_EQ(copied(), length);
  EXPECT_EQ(through_rings(receiver), 1);
}

TEST_F(RingTransfers, LetAShorterBlockPass) {
  const Operation& shorter = receiver.receive(sender.id(), {.length = mebibyte});
  sender.send(receiver.id(), {.length = mebibyte});
  ASSERT_EQ(world.outcome(receive), Cause::none);
  ASSERT_TRUE(shorter.succeeded());
  EXPECT_LT(shorter.completed.time, receive.completed.time);
  EXPECT_EQ(copied(), length + mebibyte);
}

TEST_F(RingTransfers, LeaveASecondLongBlockToTheAgent) {
  const Operation& second = receiver.receive(sender.id(), {.length = length});
  sender.send(receiver.id(), {.length = length});
  EXPECT_EQ(world.outcome(second), Cause::none);
  EXPECT_EQ(world.outcome(receive), Cause::none);
  EXPECT_EQ(copied(), length);
}

TEST_F(RingTransfers, LeaveTheRestToTheAgentWhenBothEndsCompute) {
  sender.library().pairs().is_computing = receiver.library().pairs().is_computing = true;
  EXPECT_EQ(world.outcome(receive), Cause::none);
  EXPECT_LT(copied(), length / 2);
}

TEST_F(PairRings, LeaveABlockToTheAgentWhenBothEndsOnlyTestNowAndThen) {
  sender.library().pairs().between_calls = receiver.library().pairs().between_calls = 200us;
  const Operation& receive = receiver.receive(sender.id(), {.length = 16 * mebibyte});
  sender.send(receiver.id(), {.length = 16 * mebibyte});
  EXPECT_EQ(world.outcome(receive), Cause::none);
  EXPECT_THAT(receiver.library().pairs().chunk_bytes,
              testing::AllOf(testing::Gt(0), testing::Lt(8 * mebibyte)));
}

TEST_F(RingTransfers, LeaveTheRestToTheAgentWhenTheSenderIsStopped) {
  world.stop(sender);
  EXPECT_EQ(world.outcome(receive), Cause::none);
  EXPECT_LT(receive.took(), 50ms);
}

TEST_F(RingTransfers, FailWithTheirSender) {
  world.kill(sender);
  EXPECT_EQ(world.outcome(receive), Cause::peer_died);
}

TEST_F(RingTransfers, FailWithTheirReceiver) {
  world.kill(receiver);
  EXPECT_EQ(world.outcome(send), Cause::peer_died);
}

TEST_F(RingTransfers, WriteNothingIntoADroppedReceive) {
  receiver.cancel(receive, true);
  EXPECT_EQ(world.outcome(receive), Cause::cancelled);
  EXPECT_EQ(world.outcome(send), Cause::none);
  EXPECT_LT(copied(), length / 2);
}

TEST_F(RingTransfers, ReadNothingFromADroppedSend) {
  sender.cancel(send, true);
  EXPECT_EQ(world.outcome(send), Cause::cancelled);
  EXPECT_EQ(world.outcome(receive), Cause::message_withdrawn);
}

TEST(ManyPairRings, EachOf127SendersGetsOneWithinTwoMegabytes) {
  Simulated world({.machines = 1, .ranks_per_machine = 128, .messages_before_ring = 0});
  Process& receiver = world.rank(0);
  for (const std::uint64_t length : {8UL, 64 * kibibyte, 8UL}) {
    for (std::size_t rank = 1; rank < 128; ++rank) {
      receiver.receive(world.rank(rank).id(), {.length = length});
      world.rank(rank).send(receiver.id(), {.length = length});
      world.run_for(10ms);
    }
  }
  EXPECT_EQ(receiver.library().status.pair_messages, 127);
  EXPECT_LE(receiver.endpoint().credit.ring_capacity * 5 / 4 + 127 * page_bytes, 2 * mebibyte);
}

}  // namespace
}  // namespace orrery::sim
