#include "core/insight/snapshot_collector.hpp"

#include "core/insight/census_of.hpp"
#include "core/insight/census_taker.hpp"

namespace orrery::sim {
namespace {

/// Rank 0 is held by a debugger, with a receive and an unmatched message. Rank 1 runs.
class HeldRank : public testing::Test {
 protected:
  HeldRank() {
    held.receive(other.id(), {.tag = {1}});
    other.receive(held.id(), {.tag = {2}});
    other.send(held.id(), {.tag = {3}});
    world.run_for(100ms);
    world.stop(held);
  }

  Duration time_of_census() {
    const Instant start = world.now();
    census = census_of(world, 0);
    return world.now() - start;
  }

  /// Whether the agent takes the command from the held rank, which may have scribbled it.
  template <typename Command>
  bool accepts(const Command& command) {
    return world.agent(0).engine().command(held.endpoint(), bytes_of(command));
  }

  Simulated world{{.machines = 1, .ranks_per_machine = 2, .settings = {.allow_stopped = true}}};
  Process& held = world.rank(0);
  Process& other = world.rank(1);
  wire::Census census;
};

TEST_F(HeldRank, DelaysOnlyTheFirstCensusAndIsShownAsSilent) {
  EXPECT_LE(time_of_census(), core::SnapshotCollector::patience + 2 * core::tick_interval);
  EXPECT_LT(time_of_census(), 1ms);
  EXPECT_EQ(census.endpoints.at(0).silent, 1);
  EXPECT_EQ(census.endpoints.at(0).messages, 1);
  EXPECT_EQ(census.endpoints.at(1).silent, 0);
  ASSERT_EQ(census.operations.size(), 1);
  EXPECT_EQ(census.operations[0].tag, Tag{2});
}

TEST_F(HeldRank, ItsLateAnswerIsNotTakenForTheNextOne) {
  time_of_census();
  world.resume(held);
  world.run_for(100ms);
  ASSERT_EQ(world.outcome(held.receive(other.id(), {.tag = {3}})), Cause::none);
  time_of_census();
  EXPECT_EQ(census.endpoints.at(0).silent, 0);
  EXPECT_EQ(census.operations.size(), 2);
  EXPECT_EQ(census.messages.size(), 0);
}

TEST_F(HeldRank, IsNotAwaitedOnceItIsDead) {
  world.agent(0).prepare_census();
  world.kill(held);
  EXPECT_LT(time_of_census(), core::SnapshotCollector::patience / 2);
}

TEST_F(HeldRank, MayNotAnswerUnaskedOrWithNonsense) {
  using Entry = wire::SnapshotEntryCommand;
  EXPECT_FALSE(accepts(Entry{}));
  EXPECT_FALSE(accepts(wire::SnapshotEndCommand{}));
  world.agent(0).prepare_census();
  EXPECT_FALSE(accepts(Entry{.entry = {.wait = wire::Wait{200}}}));
  EXPECT_FALSE(accepts(Entry{.entry = {.peer = {{999}, {0}}}}));
  EXPECT_FALSE(accepts(wire::SnapshotLossCommand{.loss = {.cause = Cause{200}}}));
  EXPECT_FALSE(accepts(wire::SnapshotEndCommand{.operations = UINT32_MAX}));
}

TEST_F(HeldRank, CanNeitherPassItsShareNorSpeakForAnother) {
  constexpr std::size_t share = core::CensusTaker::machine_list_limit / 2;
  const wire::SnapshotEntryCommand forged{.entry = {.slot = other.id().slot}};
  world.agent(0).prepare_census();
  for (std::size_t count = 0; count < share; ++count) ASSERT_TRUE(accepts(forged));
  EXPECT_FALSE(accepts(forged));
  ASSERT_TRUE(accepts(wire::SnapshotEndCommand{}));
  time_of_census();
  EXPECT_EQ(std::ranges::count(census.operations, other.id().slot, &wire::Pending::slot), 1);
}

}  // namespace
}  // namespace orrery::sim
