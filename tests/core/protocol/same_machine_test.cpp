// Messages between two ranks of one machine, with the real agent behind their ring.
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

/// The pair has its ring from the start. Calls that are made without running the world in between
/// fall into one round of the agent.
class SameMachine : public testing::Test {
 protected:
  SameMachine() {
    for (int count = 0; count < 10; ++count) world.talk(sender, receiver);
  }
  std::uint64_t stream_end() {
    return sender.agent().engine().directory().self().link.stream.end();
  }

  Simulated world{{.machines = 1, .ranks_per_machine = 2}};
  Process& sender = world.rank(0);
  Process& receiver = world.rank(1);
};

TEST_F(SameMachine, AMessageCompletesAtBothEndsWithoutAFrame) {
  const std::uint64_t before = stream_end();
  for (const std::uint64_t length : {std::uint64_t{8}, mebibyte}) {
    const Operation& receive = receiver.receive(sender.id(), {.length = length});
    EXPECT_EQ(world.outcome(sender.send(receiver.id(), {.length = length})), Cause::none);
    EXPECT_EQ(world.outcome(receive), Cause::none);
  }
  EXPECT_EQ(stream_end(), before);
}

TEST_F(SameMachine, TheRingOvertakesNoMessageInTheStream) {
  constexpr std::uint64_t length = 2 * core::PairBroker::offer_limit;
  const Operation& first = receiver.receive(sender.id(), {.length = length});
  const Operation& second = receiver.receive(sender.id(), {.length = length});
  sender.send(receiver.id(), {.length = length});
  sender.send(receiver.id(), {.length = 8});
  ASSERT_EQ(world.outcome(first), Cause::none);
  ASSERT_EQ(world.outcome(second), Cause::none);
  EXPECT_EQ(second.report->length, 8);
}

TEST_F(SameMachine, TheRingOvertakesNoMessageThatWaitsForTheWindow) {
  constexpr std::uint64_t length = 4 * kibibyte;
  for (int count = 0; count < 100; ++count)
    sender.send(receiver.id(), {.length = length, .protocol = Protocol::eager});
  sender.send(receiver.id(), {.length = length, .tag = {1}, .protocol = Protocol::eager});
  // An attachment has the stream read to its end, but sends nothing more.
  ASSERT_NE(sender.agent().attach(wire::no_slot), nullptr);
  const Operation& receive = receiver.receive(sender.id(), {.length = length, .tag = {1}});
  sender.send(receiver.id(), {.length = 8, .tag = {1}});
  ASSERT_EQ(world.outcome(receive), Cause::none);
  EXPECT_EQ(receive.report->length, length);
}

}  // namespace
}  // namespace orrery::sim
