// Faults that meet slices which a card can store. The world's checks hold each run to the promises.
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

constexpr std::uint64_t block_bytes = 4 * mebibyte;
constexpr std::uint64_t seeds = 12;

/// A block whose receiving machine is paused in the midst of it.
struct PausedBlock {
  explicit PausedBlock(std::uint64_t seed)
      : world({.machines = 2, .network = {.latency = 1ms}, .seed = seed}) {
    world.has_cards = true;
    // A lane is accepted only by an agent that runs.
    const Operation& first = receiver.receive(sender.id(), {.length = block_bytes});
    EXPECT_EQ(world.outcome(sender.send(receiver.id(), {.length = block_bytes})), Cause::none);
    EXPECT_EQ(world.outcome(first), Cause::none);
    const std::uint64_t asked = world.agent(1).slices_asked_for();
    receive = &receiver.receive(sender.id(), {.length = block_bytes});
    send = &sender.send(receiver.id(), {.length = block_bytes});
    EXPECT_TRUE(
        world.run_until([&] { return world.agent(1).slices_asked_for() > asked; }, 1s, 100us));
    world.run_for(1500us);
    world.pause(1);
    const ByteView buffer = receiver.memory.bytes(receive->buffer);
    const std::vector before(buffer.begin(), buffer.end());
    world.run_for(100ms);
    was_stored_in_pause = !std::ranges::equal(buffer, before);
  }

  Simulated world;
  Process& sender = world.rank(0);
  Process& receiver = world.rank(1);
  Operation* receive = nullptr;
  Operation* send = nullptr;
  bool was_stored_in_pause = false;
};

/// A registration may fail, and then the card stores nothing.
void for_blocks_stored_in_a_pause(const std::function<void(PausedBlock&)>& go_on) {
  std::uint64_t stored = 0;
  for (std::uint64_t seed = 0; seed < seeds; ++seed) {
    PausedBlock block(seed);
    stored += block.was_stored_in_pause ? 1 : 0;
    go_on(block);
  }
  EXPECT_GE(stored, seeds / 2);
}

TEST(Cards, ABlockGoesOnAfterAHarmlessPause) {
  for_blocks_stored_in_a_pause([](PausedBlock& block) {
    block.world.wake(block.world.agent(1));
    EXPECT_EQ(block.world.outcome(*block.receive), Cause::none);
    EXPECT_EQ(block.world.outcome(*block.send), Cause::none);
  });
}

TEST(Cards, BothEndsFailAfterALastingPause) {
  for_blocks_stored_in_a_pause([](PausedBlock& block) {
    EXPECT_EQ(block.world.outcome(*block.send), Cause::peer_unreachable);
    block.world.wake(block.world.agent(1));
    EXPECT_EQ(block.world.outcome(*block.receive, 500ms), Cause::peer_unreachable);
    block.world.run_for(1s);
  });
}

TEST(Cards, AReceiveFailsIfItsSenderDiesInThePause) {
  for_blocks_stored_in_a_pause([](PausedBlock& block) {
    block.world.kill(block.sender);
    block.world.run_for(1s);
    block.world.wake(block.world.agent(1));
    EXPECT_EQ(block.world.outcome(*block.receive), Cause::peer_died);
    block.world.run_for(1s);
  });
}

TEST(Cards, ARefusedReadEndsWithItsCauseOnceItsKeyIsRevoked) {
  for (std::uint64_t seed = 0; seed < seeds; ++seed) {
    Simulated world({.machines = 2, .seed = seed});
    world.has_cards = true;
    Process& reader = world.rank(0);
    const Operation& read = reader.access(world.rank(1).id(), nullptr, {.length = block_bytes});
    EXPECT_EQ(world.outcome(read, 50ms), Cause::bad_key);
    world.run_for(1s);
  }
}

}  // namespace
}  // namespace orrery::sim
