// A stream of accesses to pages that are all slow leaves others their turn.
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

/// The parameter is the number of the rank that makes the accesses: a neighbour, or not.
class SlowPages : public testing::TestWithParam<std::size_t> {
 protected:
  static constexpr std::size_t pages = 400;
  static constexpr Duration few_turns = 500ms;

  SlowPages() {
    world.meets = {late_transfers_in_holdups};
    for (std::size_t other = 1; other < 9; ++other) world.talk(owner, world.rank(other));
    Operation& exposing = owner.expose(64 * kibibyte);
    EXPECT_EQ(world.outcome(exposing), Cause::none);
    region = exposing.region;
    owner.agent().slow_down(owner, 20ms, pages);
    for (std::size_t index = 0; index < pages; ++index) {
      last =
          &world.rank(GetParam()).access(owner.id(), region, {wire::AccessMode::write, 8 * index});
    }
    world.run_for(110ms);
  }
  void TearDown() override {
    EXPECT_FALSE(last->done());
    world.run_until([&] { return last->done(); }, 20s);
    world.run_for(10s);
    EXPECT_TRUE(last->done());
  }

  Simulated world{{.machines = 3, .ranks_per_machine = 3}};
  Process& owner = world.rank(0);
  Region* region = nullptr;
  const Operation* last = nullptr;
};

TEST_P(SlowPages, TheOwnersCallsAreTaken) {
  world.rank(7).send(owner.id(), {.length = 12 * kibibyte, .protocol = Protocol::eager});
  world.run_for(10ms);
  const Operation& receive = owner.receive(world.rank(7).id(), {.length = 12 * kibibyte});
  EXPECT_EQ(world.outcome(receive, few_turns), Cause::none);
}

TEST_P(SlowPages, TheOwnersBlocksGoOut) {
  for (const std::size_t receiver : {2, 4, 7}) {
    owner.send(world.rank(receiver).id(), {.length = mebibyte});
    const Operation& receive = world.rank(receiver).receive(owner.id(), {.length = mebibyte});
    EXPECT_EQ(world.outcome(receive, few_turns), Cause::none);
  }
}

TEST_P(SlowPages, OthersAccessesAreServed) {
  for (const std::size_t reader : {2, 7}) {
    const Operation& read =
        world.rank(reader).access(owner.id(), region, {wire::AccessMode::read, 8 * pages});
    EXPECT_EQ(world.outcome(read, few_turns), Cause::none);
  }
}

INSTANTIATE_TEST_SUITE_P(Rota, SlowPages, testing::Values(1, 3));

/// Two are invited. The one with a long round trip comes, and the near one doesn't.
TEST(Resumes, EachPartyIsAwaitedForItsOwnRoundTrips) {
  Simulated world{{.machines = 4}};
  world.meets = {late_transfers_in_holdups};
  Process& owner = world.rank(0);
  for (std::size_t other = 1; other < 4; ++other) world.talk(owner, world.rank(other));
  Operation& exposing = owner.expose(page_bytes);
  ASSERT_EQ(world.outcome(exposing), Cause::none);
  const auto write_from = [&](std::size_t rank) -> Operation& {
    return world.rank(rank).access(owner.id(), exposing.region,
                                   {wire::AccessMode::write, 8 * rank});
  };
  owner.agent().hold_up(owner, 100ms);
  const Operation& slow = write_from(1);
  world.run_for(10ms);
  const Operation& far = write_from(2);
  write_from(3);
  world.run_for(10ms);
  world.kill(world.rank(3));
  world.run_for(79ms);
  core::Lease& lease = owner.agent().engine().directory()[{2}].lease;
  for (Instant at = Instant::max() - 1h; lease.round_trip() < 200ms; at += 200ms)
    lease.note_round_trip(at, at + 200ms);
  ASSERT_EQ(world.outcome(slow, 10ms), Cause::none);
  ASSERT_EQ(world.outcome(far, 10ms), Cause::none);
  EXPECT_EQ(world.outcome(write_from(1), 2 * core::tick_interval), Cause::none);
}

/// It is refused in the stream, and comes back for a lane.
TEST(Resumes, AReadIsAwaitedOnlyUntilItComes) {
  constexpr Duration round_trip = 200ms;
  Simulated world{
      {.settings = {.protocol = Protocol::pipeline}, .network = {.latency = round_trip / 2}}};
  world.meets = {late_transfers_in_holdups};
  Process& owner = world.rank(0);
  world.talk(owner, world.rank(1));
  Operation& exposing = owner.expose(page_bytes);
  ASSERT_EQ(world.outcome(exposing), Cause::none);
  world.run_for(1s);
  owner.agent().hold_up(owner, round_trip);
  const Operation& slow = owner.access(owner.id(), exposing.region, {wire::AccessMode::swap});
  const Operation& next = owner.access(owner.id(), exposing.region, {wire::AccessMode::swap, 8});
  world.rank(1).access(owner.id(), exposing.region, {wire::AccessMode::read, 16, kibibyte});
  ASSERT_EQ(world.outcome(slow), Cause::none);
  EXPECT_EQ(world.outcome(next, round_trip + core::tick_interval), Cause::none);
  world.run_for(2s);
}

}  // namespace
}  // namespace orrery::sim
