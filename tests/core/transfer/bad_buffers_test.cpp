// Receive buffers that pass the library's check, and that the agent then finds bad.
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

constexpr std::uint64_t length = 12 * kibibyte;

class BadBuffer : public testing::Test {
 protected:
  Operation& send(Protocol protocol = Protocol::eager) {
    return sender.send(receiver.id(), {.length = length, .protocol = protocol});
  }
  Operation& receive(bool unmapped) {
    return receiver.receive(sender.id(), {.length = length, .unmapped = unmapped});
  }

  Simulated world{{.machines = 2}};
  Process& receiver = world.rank(0);
  Process& sender = world.rank(1);
};

TEST_F(BadBuffer, LeavesAKeptMessageWhereItIs) {
  ASSERT_EQ(world.outcome(send()), Cause::none);
  EXPECT_EQ(world.outcome(receive(true)), Cause::bad_buffer);
  EXPECT_EQ(world.outcome(receive(false)), Cause::none);
}

TEST_F(BadBuffer, LeavesAnArrivingMessageToTheNextReceive) {
  const std::array receives{&receive(true), &receive(true), &receive(false)};
  ASSERT_EQ(world.outcome(send()), Cause::none);
  EXPECT_EQ(world.outcome(*receives[1]), Cause::bad_buffer);
  EXPECT_EQ(world.outcome(*receives[2]), Cause::none);
}

TEST_F(BadBuffer, LeavesAClaimedMessageWithItsClaim) {
  ASSERT_EQ(world.outcome(send()), Cause::none);
  Operation& claim = receiver.receive(sender.id(), {.mode = wire::ReceiveMode::claim});
  ASSERT_EQ(world.outcome(claim), Cause::none);
  EXPECT_EQ(world.outcome(receiver.try_claimed(claim, length, true)), Cause::bad_buffer);
  EXPECT_EQ(world.outcome(receiver.receive_claimed(claim, length)), Cause::none);
}

TEST_F(BadBuffer, IsNotBlamedOnTheSenderOfAMessageThatWasBeingFetched) {
  for (const Protocol protocol : {Protocol::pull, Protocol::pipeline}) {
    const Operation& fetched = send(protocol);
    EXPECT_EQ(world.outcome(receive(true)), Cause::bad_buffer);
    EXPECT_EQ(world.outcome(fetched), Cause::cancelled);
  }
}

}  // namespace
}  // namespace orrery::sim
