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
  std::size_t receives_in_a_turn() {
    core::Turn turn = receiver.agent().engine().begin_turn();
    Tag tag;
    for (; turn.admits_another(); ++tag.value) receiver.receive(sender.id(), {.tag = tag});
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

}  // namespace
}  // namespace orrery::sim
