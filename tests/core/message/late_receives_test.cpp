// A large message that waits for its receive costs nobody else anything.
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

constexpr std::uint64_t gigabit = 125;
constexpr std::uint64_t length = 6 * mebibyte;
constexpr Duration wire_time = 50ms;

/// Rank 0 has measured its port, and rank 1 has sent it a message that it has not asked for.
class LateReceive : public Simulated {
 public:
  LateReceive() : Simulated({.machines = 3, .network = {.bytes_per_microsecond = gigabit}}) {
    EXPECT_EQ(outcome(transfer(1, 0, 4 * mebibyte)), Cause::none);
    send = &rank(1).send(rank(0).id(), {.length = length, .tag = {1}});
  }

  Operation& transfer(std::size_t from, std::size_t to, std::uint64_t bytes) {
    rank(from).send(rank(to).id(), {.length = bytes});
    return rank(to).receive(rank(from).id(), {.length = bytes});
  }
  Operation& receive(Wanted wanted = {.length = length}) {
    wanted.tag = {1};
    return rank(0).receive(rank(1).id(), wanted);
  }
  std::uint64_t kept_bytes() { return rank(0).library().status.kept_bytes; }

  Operation* send;
};

TEST(LateReceives, TheMatchMayComeAtAnyMoment) {
  for (Duration delay = 0s; delay < wire_time; delay += 3300us) {
    LateReceive world;
    world.run_for(delay);
    EXPECT_EQ(world.outcome(world.receive(), wire_time + 10ms), Cause::none);
    world.run_for(10ms);
    EXPECT_EQ(world.kept_bytes(), 0);
  }
}

TEST(LateReceives, AWaitingMessageDelaysNoPostedTransferAtEitherPort) {
  for (const auto& [from, to] : {std::pair{2, 0}, {1, 2}}) {
    LateReceive world;
    EXPECT_EQ(world.outcome(world.transfer(from, to, length), wire_time + 10ms), Cause::none);
    EXPECT_LT(world.kept_bytes(), mebibyte);
  }
}

TEST(LateReceives, AWaitingMessageLeavesItsRoomToSmallOnes) {
  LateReceive world;
  world.run_for(2 * wire_time);
  for (int count = 0; count < 1000; ++count)
    ASSERT_EQ(world.outcome(world.rank(2).send(world.rank(0).id(), {.length = 8000})), Cause::none);
  EXPECT_EQ(world.outcome(world.receive()), Cause::none);
}

TEST(LateReceives, OneSendersWaitingMessagesDoNotFillItsPort) {
  Simulated world({.machines = 65, .network = {.bytes_per_microsecond = gigabit}});
  for (std::size_t rank = 1; rank <= 64; ++rank) {
    world.rank(0).send(world.rank(rank).id(), {.length = 2 * mebibyte});
    ASSERT_EQ(world.outcome(world.rank(rank).receive(world.rank(0).id(), {.length = 2 * mebibyte})),
              Cause::none);
  }
  for (std::size_t rank = 1; rank <= 64; ++rank)
    world.rank(0).send(world.rank(rank).id(), {.length = mebibyte, .tag = {1}});
  for (int count = 0; count < 20; ++count) {
    world.run_for(5ms);
    EXPECT_EQ(world.outcome(world.rank(0).send(world.rank(1).id(), {}), 15ms), Cause::none);
  }
}

TEST(LateReceives, AShortOrMissingBufferFails) {
  for (const bool unmapped : {false, true}) {
    LateReceive world;
    world.run_for(2 * wire_time);
    EXPECT_EQ(world.outcome(world.receive({.length = mebibyte, .unmapped = unmapped})),
              unmapped ? Cause::bad_buffer : Cause::truncated);
    EXPECT_EQ(world.kept_bytes(), 0);
  }
}

TEST(LateReceives, AMessageThatIsWithdrawnIsNotDelivered) {
  LateReceive world;
  world.run_for(2 * wire_time);
  world.rank(1).cancel(*world.send, true);
  ASSERT_EQ(world.outcome(*world.send), Cause::cancelled);
  EXPECT_EQ(world.outcome(world.receive()), Cause::message_withdrawn);
}

TEST(LateReceives, ALostSenderHoldsNoneOfTheBudget) {
  LateReceive world;
  world.run_for(wire_time / 2);
  world.crash(1, false);
  world.run_for(5s);
  EXPECT_EQ(world.kept_bytes(), 0);
}

}  // namespace
}  // namespace orrery::sim
