#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

class Turns : public testing::Test {
 protected:
  /// Each has a tag of its own, from 0.
  void send(std::uint64_t count, Protocol protocol) {
    for (Tag tag; tag.value < count; ++tag.value)
      sender.send(receiver.id(), {.tag = tag, .protocol = protocol});
    world.run_for(100ms);
  }
  core::CommandBatch next_turn() { return receiver.agent().engine().command_batch(); }

  std::size_t receives_in_a_turn() {
    core::CommandBatch turn = next_turn();
    Tag tag;
    for (; turn.admits(bytes_of(wire::FetchCommand{})); ++tag.value)
      receiver.receive(sender.id(), {.tag = tag});
    return tag.value;
  }

  Simulated world{{.machines = 2}};
  Process& receiver = world.rank(0);
  Process& sender = world.rank(1);
};

TEST_F(Turns, TakeManyReceivesWhoseBytesAreHere) {
  send(1000, Protocol::eager);
  EXPECT_EQ(receives_in_a_turn(), core::CommandBatch::most_commands);
}

TEST_F(Turns, TakeFewWhoseBytesMustBeFetched) {
  send(1000, Protocol::pipeline);
  EXPECT_EQ(receives_in_a_turn(), core::CommandBatch::most_pulls);
}

TEST_F(Turns, EndWhenTheirCommandsTakeLong) {
  send(1000, Protocol::eager);
  world.work_between_looks = core::BatchLimit::length;
  EXPECT_LT(receives_in_a_turn(), 2 * core::BatchLimit::items_between_looks);
}

TEST_F(Turns, EndAfterOneLongCommandThatIsNoTransfer) {
  world.work_between_looks = core::BatchLimit::length;
  const wire::AcknowledgeCommand command{.peer = sender.id()};
  core::CommandBatch turn = next_turn();
  EXPECT_TRUE(turn.admits(bytes_of(command)));
  EXPECT_FALSE(turn.admits(bytes_of(command)));
}

/// The parameter is the sender: a rank of the receiver's machine, or of another.
class SlowFrames : public testing::TestWithParam<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(From, SlowFrames, testing::Values(1, 2));

TEST_P(SlowFrames, AreReadAFewAtATimeAndInOrder) {
  constexpr std::uint64_t count = 200;
  Simulated world({.machines = 2, .ranks_per_machine = 2});
  Process& receiver = world.rank(0);
  Process& sender = world.rank(GetParam());
  world.talk(sender, receiver);
  world.run_for(core::tick_interval);
  world.work_between_looks = core::BatchLimit::length;
  std::uint64_t kept = 0;
  std::uint64_t most_at_once = 0;
  const auto note = [&](Agent&) {
    const std::uint64_t now = receiver.endpoint().credit.envelopes;
    most_at_once = std::max(most_at_once, now - std::exchange(kept, now));
  };
  const auto after_step = std::exchange(world.after_step, note);
  const auto after_flush = std::exchange(world.after_flush, note);
  for (Tag tag; tag.value < count; ++tag.value) sender.send(receiver.id(), {.tag = tag});
  world.run_for(10ms);
  world.after_step = after_step;
  world.after_flush = after_flush;
  EXPECT_EQ(kept, count);
  EXPECT_LT(most_at_once, 2 * core::BatchLimit::items_between_looks);
  for (Tag tag; tag.value < count; ++tag.value) {
    const Operation& receive = receiver.receive(sender.id(), {.ignore = ~0ULL});
    ASSERT_EQ(world.outcome(receive), Cause::none);
    EXPECT_EQ(receive.report->tag, tag);
  }
}

}  // namespace
}  // namespace orrery::sim
