#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

constexpr std::uint64_t budget_bytes = 64 * kibibyte;
constexpr std::uint64_t in_budget = budget_bytes / wire::charge_for(8);

/// The other ranks get far ahead of the first.
class ReadAhead : public testing::Test {
 protected:
  Operation& send(std::size_t rank, Tag tag = {}) {
    return world.rank(rank).send(receiver.id(), {.length = 8, .tag = tag});
  }
  void receive(std::size_t rank, Tag tag = {}) {
    const Operation& receive = receiver.receive(world.rank(rank).id(), {.length = 8, .tag = tag});
    waits += receive.done() ? 0 : 1;
    ASSERT_EQ(world.outcome(receive), Cause::none);
  }
  template <typename Receive>
  void expect_few_round_trips(std::uint64_t count, Receive receive_one) {
    world.run_for(300ms);
    for (std::uint64_t index = 0; index < count; ++index) receive_one(index);
    EXPECT_LT(waits, count / 8);
    EXPECT_LE(receiver.library().status.peak_bytes, budget_bytes);
  }

  Simulated world{{.machines = 3, .settings = {.unexpected_bytes = budget_bytes}}};
  Process& receiver = world.rank(0);
  std::uint64_t waits = 0;  ///< The receives whose payloads were not there yet.
};

TEST_F(ReadAhead, KeepsItsRoomFromASenderThatStaysAhead) {
  for (std::uint64_t count = 0; count < 4 * in_budget; ++count) send(1);
  expect_few_round_trips(8 * in_budget, [&](std::uint64_t) {
    send(1);
    receive(1);
  });
}

TEST_F(ReadAhead, FollowsTagsThatChange) {
  for (std::uint64_t count = 0; count < 4 * in_budget; ++count) send(1, {count});
  expect_few_round_trips(4 * in_budget, [&](std::uint64_t count) { receive(1, {count}); });
}

TEST_F(ReadAhead, PassesOverATagThatIsNotReceived) {
  for (std::uint64_t count = 0; count < 8 * in_budget; ++count) send(1, {count % 2});
  expect_few_round_trips(4 * in_budget, [&](std::uint64_t) { receive(1); });
}

TEST_F(ReadAhead, ServesASenderThatCameWhenTheBudgetWasFull) {
  for (const std::size_t rank : {1, 2}) {
    for (std::uint64_t count = 0; count < 3 * in_budget; ++count) send(rank);
    world.run_for(300ms);
  }
  expect_few_round_trips(6 * in_budget, [&](std::uint64_t count) { receive(1 + count % 2); });
}

TEST_F(ReadAhead, GivesTheWholeBudgetBackAfterwards) {
  for (std::uint64_t count = 0; count < 3 * in_budget; ++count) send(1);
  expect_few_round_trips(3 * in_budget, [&](std::uint64_t) { receive(1); });
  world.run_for(300ms);
  for (std::uint64_t count = 1; count < in_budget; ++count) send(1);
  EXPECT_EQ(world.outcome(send(1)), Cause::none);
}

}  // namespace
}  // namespace orrery::sim
