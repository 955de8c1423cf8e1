// A request that is dropped while its bytes are being fetched.
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

/// A block takes 1.7 s on this link. The parameter is the sender: a neighbour, or not.
class DroppedFetch : public testing::TestWithParam<std::size_t> {
 protected:
  static constexpr std::uint64_t block = 16 * mebibyte;

  DroppedFetch() { world.talk(sender, receiver); }

  Simulated world{
      {.machines = 2, .ranks_per_machine = 2, .network = {.bytes_per_microsecond = 10}}};
  Process& receiver = world.rank(0);
  Process& sender = world.rank(GetParam());
};
INSTANTIATE_TEST_SUITE_P(From, DroppedFetch, testing::Values(1, 2));

TEST_P(DroppedFetch, AReceiveEndsLongBeforeItsBlockWouldAndTheSendSucceeds) {
  const Operation& send = sender.send(receiver.id(), {.length = block});
  const Operation& next = sender.send(receiver.id(), {});
  Operation& receive = receiver.receive(sender.id(), {.length = block});
  world.run_for(500us);
  receiver.cancel(receive, true);
  EXPECT_EQ(world.outcome(receive, 300ms), Cause::cancelled);
  EXPECT_EQ(world.outcome(send, 300ms), Cause::none);
  const Operation& later = receiver.receive(sender.id(), {});
  ASSERT_EQ(world.outcome(later), Cause::none);
  EXPECT_EQ(later.report->value, next.number);
}

TEST_P(DroppedFetch, SoDoesARead) {
  const Operation& exposing = sender.expose(block);
  ASSERT_EQ(world.outcome(exposing), Cause::none);
  Operation& read = receiver.access(sender.id(), exposing.region, {.length = block});
  world.run_for(500us);
  receiver.cancel(read, true);
  EXPECT_EQ(world.outcome(read, 300ms), Cause::cancelled);
}

TEST_P(DroppedFetch, AReceiveDoesNotWaitForASlowPageOfItsSender) {
  sender.agent().hold_up(sender, 10s);
  const Operation& send = sender.send(
      receiver.id(), {.length = kibibyte, .protocol = Protocol::pipeline, .pooled = false});
  Operation& receive = receiver.receive(sender.id(), {.length = kibibyte});
  world.run_for(10ms);
  receiver.cancel(receive, true);
  EXPECT_EQ(world.outcome(receive, 1ms), Cause::cancelled);
  EXPECT_EQ(world.outcome(send, 11s), Cause::none);
}

/// The link slows down once the window has grown, so the lanes still make progress.
TEST(DroppedFetches, ASliceThatCrawlsGoesWithItsConnection) {
  Simulated world({.machines = 2, .network = {.bytes_per_microsecond = 12500}});
  Process& receiver = world.rank(0);
  Process& sender = world.rank(1);
  world.talk(sender, receiver);
  for (int count = 0; count < 4; ++count) {
    sender.send(receiver.id(), {.length = 16 * mebibyte});
    ASSERT_EQ(world.outcome(receiver.receive(sender.id(), {.length = 16 * mebibyte})), Cause::none);
  }
  const Operation& send = sender.send(receiver.id(), {.length = 16 * mebibyte});
  Operation& receive = receiver.receive(sender.id(), {.length = 16 * mebibyte});
  world.run_for(300us);
  world.network.shape.bytes_per_microsecond = 1;
  receiver.cancel(receive, true);
  EXPECT_EQ(world.outcome(receive, 2s), Cause::timed_out);
  EXPECT_EQ(world.outcome(receive, 600ms), Cause::cancelled);
  EXPECT_EQ(world.outcome(send), Cause::none);
  world.network.shape.bytes_per_microsecond = 12500;
}

}  // namespace
}  // namespace orrery::sim
