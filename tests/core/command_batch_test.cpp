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
  core::CommandBatch next_turn() {
    return receiver.agent().engine().batch_for(receiver.endpoint());
  }
  bool admits(core::CommandBatch& turn, Tag tag) {
    return turn.admits(bytes_of(wire::ReceiveCommand{.source = sender.id(), .tag = tag}));
  }
  std::size_t receives_in_a_turn() {
    core::CommandBatch turn = next_turn();
    Tag tag;
    for (; admits(turn, tag); ++tag.value) receiver.receive(sender.id(), {.tag = tag});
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

TEST_F(Turns, EndWhileADeepQueueIsBeingWalked) {
  constexpr std::uint64_t depth = 5 * core::UnexpectedQueue::walking_step - 1;
  core::UnexpectedQueue& queue = receiver.endpoint().queues({}).unexpected;
  for (Tag tag; tag.value < depth; ++tag.value)
    queue.push(core::Envelope{.tag = tag, .source = sender.id()});
  receiver.endpoint().envelopes = depth;
  world.work_between_looks = core::BatchLimit::length;
  const wire::ReceiveCommand masked{.source = sender.id(), .tag = {depth - 1}, .ignore = 1};
  for (int count = 1; count <= 3; ++count)
    EXPECT_EQ(next_turn().admits(bytes_of(masked)), count == 3);
  queue = {};
  receiver.endpoint().envelopes = 0;
}

TEST_F(Turns, ATickLooksAtFewOfManyContextsAndSoonForgetsAllThatAreIdle) {
  constexpr std::uint32_t count = 8000;
  std::vector<Operation*> receives;
  for (Context context; context.value < count; ++context.value)
    receives.push_back(&receiver.receive(sender.id(), {.context = context}));
  world.run_for(1s);
  for (Operation* receive : receives) receiver.cancel(*receive);
  world.run_for(2 * core::tick_interval);
  EXPECT_GT(receiver.endpoint().contexts.size(), count / 2);
  world.run_for(1s);
  EXPECT_LE(receiver.endpoint().contexts.size(), 64);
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
  world.work_between_looks = core::BatchLimit::length;
  std::uint64_t kept = 0;
  std::uint64_t most_at_once = 0;
  const auto note = [&](Agent&) {
    const std::uint64_t now = receiver.endpoint().envelopes;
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
