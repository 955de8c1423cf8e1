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
  core::Turn next_turn() { return receiver.agent().engine().turn_for(receiver.endpoint()); }
  bool admits(core::Turn& turn, Tag tag) {
    return turn.admits(bytes_of(wire::ReceiveCommand{.source = sender.id(), .tag = tag}));
  }
  std::size_t receives_in_a_turn() {
    core::Turn turn = next_turn();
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
  EXPECT_EQ(receives_in_a_turn(), core::Turn::most_commands);
}

TEST_F(Turns, TakeFewWhoseBytesMustBeFetched) {
  send(1000, Protocol::pipeline);
  EXPECT_EQ(receives_in_a_turn(), core::Turn::most_pulls);
}

TEST_F(Turns, EndWhileADeepQueueIsBeingIndexed) {
  constexpr std::uint64_t depth = 5 * core::UnexpectedQueue::indexing_step;
  send(depth, Protocol::eager);
  for (int count = 1; count <= 5; ++count) {
    core::Turn turn = next_turn();
    EXPECT_EQ(admits(turn, {depth - 1}), count == 5);
  }
  EXPECT_EQ(world.outcome(receiver.receive(sender.id(), {.tag = {depth - 1}})), Cause::none);
}

}  // namespace
}  // namespace orrery::sim
