#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

constexpr std::uint64_t gigabit = 125;
constexpr std::uint64_t length = 6 * mebibyte;
constexpr Duration wire_time = 50ms;

/// Rank 0 has measured its port, and rank 1 has sent it a message that it has not asked for.
class LateReceive : public Simulated {
 public:
  LateReceive() : Simulated({.machines = 2, .network = {.bytes_per_microsecond = gigabit}}) {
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

TEST(LateReceives, NothingMovesBeforeThemAndAllIsPulled) {
  LateReceive world;
  world.run_for(2 * wire_time);
  EXPECT_FALSE(world.send->done());
  EXPECT_EQ(world.kept_bytes(), 0);
  const Operation& receive = world.receive();
  ASSERT_EQ(world.outcome(receive, wire_time + 10ms), Cause::none);
  EXPECT_EQ(receive.report->protocol, Protocol::pull);
  EXPECT_EQ(world.outcome(*world.send), Cause::none);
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

}  // namespace
}  // namespace orrery::sim
