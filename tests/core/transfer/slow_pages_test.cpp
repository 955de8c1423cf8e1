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

INSTANTIATE_TEST_SUITE_P(CopyQueue, SlowPages, testing::Values(1, 3));

/// A rank's own atomic meets a slow page, and others come to wait for its memory meanwhile.
class AfterASlowPage : public testing::Test {
 protected:
  static constexpr Duration round_trip = 200ms;

  AfterASlowPage() {
    world.meets = {late_transfers_in_holdups};
    for (std::size_t other = 1; other < 3; ++other) world.talk(owner, world.rank(other));
    Operation& exposing = owner.expose(page_bytes);
    EXPECT_EQ(world.outcome(exposing), Cause::none);
    region = exposing.region;
    world.run_for(1s);
    owner.agent().hold_up(owner, 2 * round_trip);
    slow = &owner.access(owner.id(), region, {wire::AccessMode::swap});
  }
  void expect_the_next_at_once() {
    ASSERT_EQ(world.outcome(*slow), Cause::none);
    EXPECT_EQ(world.outcome(owner.access(owner.id(), region, {wire::AccessMode::swap, 8}), 1ms),
              Cause::none);
    world.run_for(2s);
  }

  Simulated world{{.machines = 3,
                   .settings = {.protocol = Protocol::pipeline},
                   .network = {.latency = round_trip / 2}}};
  Process& owner = world.rank(0);
  Region* region = nullptr;
  const Operation* slow = nullptr;
};

TEST_F(AfterASlowPage, NobodyWaitsForAReaderFromAfar) {
  const Operation& read =
      world.rank(1).access(owner.id(), region, {wire::AccessMode::read, 16, kibibyte});
  expect_the_next_at_once();
  EXPECT_TRUE(read.succeeded());
}

TEST_F(AfterASlowPage, NobodyWaitsForAMachineThatIsCutOff) {
  world.rank(1).access(owner.id(), region, {wire::AccessMode::read, 16, kibibyte});
  world.rank(1).access(owner.id(), region, {wire::AccessMode::swap, 16});
  world.run_for(round_trip);
  world.cut({1});
  expect_the_next_at_once();
}

TEST_F(AfterASlowPage, NobodyWaitsForARankThatHasDied) {
  world.rank(2).access(owner.id(), region, {wire::AccessMode::swap, 16});
  world.run_for(round_trip);
  world.kill(world.rank(2));
  expect_the_next_at_once();
}

}  // namespace
}  // namespace orrery::sim
