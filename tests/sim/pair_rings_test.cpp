#include <gmock/gmock.h>

#include "sim/checks/checked_world.hpp"
#include "sim/trial/trial.hpp"

namespace orrery::sim {
namespace {

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr std::uint64_t seeds = 24;
#else
constexpr std::uint64_t seeds = 400;
#endif

TEST(Simulation, PairRingsKeepThePromises) {
  std::uint64_t messages = 0;
  for (std::uint64_t seed = 0; seed < seeds; ++seed) {
    const TrialPlan plan{.seed = seed,
                         .stops = seed % 6 == 3,
                         .leavers = seed % 6 == 4,
                         .piles = seed % 6 == 5,
                         .pairs = true};
    const TrialResult result = run_trial(plan);
    EXPECT_EQ(result.violation, "")
        << "replay with: simulate --verbose --pairs --seed " << seed
        << (plan.stops ? " --stops" : "") << (plan.leavers ? " --leavers" : "")
        << (plan.piles ? " --piles" : "");
    messages += result.pair_messages;
  }
  EXPECT_GT(messages, 50 * seeds);
}

TEST(Simulation, PairRingsBetweenEnginesKeepThePromises) {
  std::uint64_t messages = 0;
  for (std::uint64_t seed = 0; seed < seeds / 4; ++seed) {
    const TrialPlan plan{.seed = seed,
                         .stops = seed % 6 == 3,
                         .leavers = seed % 6 == 4,
                         .pairs = true,
                         .engines = true};
    const TrialResult result = run_trial(plan);
    EXPECT_EQ(result.violation, "")
        << "replay with: simulate --verbose --pairs --engines --seed " << seed
        << (plan.stops ? " --stops" : "") << (plan.leavers ? " --leavers" : "");
    messages += result.pair_messages;
  }
  EXPECT_GT(messages, 10 * seeds);
}

TEST(Simulation, APairOfTwoEnginesGetsARing) {
  CheckedWorld world({.machines = 2,
                      .ranks_per_machine = 1,
                      .engines = wire::EngineMap::dividing(1, 2, 2),
                      .messages_before_ring = 0});
  for (const bool is_in_ring : {false, true}) {
    EXPECT_EQ(world.rank(0).send(world.rank(1).id(), {}).report.has_value(), is_in_ring);
    world.run_for(20ms);
  }
  EXPECT_EQ(world.timeline.violation(), "");
}

std::string first_violation(Pairs::Bug bug) {
  for (std::uint64_t seed = 0; seed < 400; ++seed) {
    TrialPlan plan{
        .seed = seed, .stops = bug == Pairs::Bug::skips_seal, .pairs = true, .pair_bug = bug};
    std::string violation = run_trial(plan).violation;
    plan.pair_bug = Pairs::Bug::none;
    if (!violation.empty() && run_trial(plan).violation.empty()) return violation;
  }
  return "";
}

TEST(Simulation, BugsThatArePlantedInPairRingsAreCaught) {
  using enum Pairs::Bug;
  for (const Pairs::Bug bug : {skips_seal, skips_ring, admits_early, loses_wake_up, never_ticks,
                               drops_chunk, serves_withdrawn, never_withdraws})
    EXPECT_THAT(first_violation(bug), testing::StartsWith("promise")) << static_cast<int>(bug);
}

TEST(Simulation, ATransferThatOutlastsItsRequestIsCaught) {
  for (const Pairs::Bug bug : {Pairs::Bug::none, Pairs::Bug::copies_late}) {
    CheckedWorld world({.machines = 1, .ranks_per_machine = 2, .messages_before_ring = 0});
    world.pair_bug = bug;
    world.rank(1).receive(world.rank(0).id(), {.length = 16 * mebibyte});
    Operation& send = world.rank(0).send(world.rank(1).id(), {.length = 16 * mebibyte});
    world.run_for(1ms);
    world.rank(0).cancel(send, true);
    world.run_for(1ms);
    EXPECT_EQ(world.timeline.violation().starts_with("promise 3"), bug != Pairs::Bug::none)
        << world.timeline.violation();
  }
}

TEST(Simulation, APairRingThatIgnoresItsReceiversDeathIsCaught) {
  for (const Pairs::Bug bug : {Pairs::Bug::none, Pairs::Bug::ignores_death}) {
    CheckedWorld world({.machines = 1, .ranks_per_machine = 2, .messages_before_ring = 0});
    world.pair_bug = bug;
    world.rank(0).send(world.rank(1).id(), {});
    world.run_for(1ms);
    // Its agent has yet to hear of this.
    world.rank(1).become(Process::State::dead);
    world.run_for(1us);
    world.rank(0).send(world.rank(1).id(), {});
    EXPECT_EQ(world.timeline.violation().ends_with("its receiver was dead"),
              bug != Pairs::Bug::none)
        << world.timeline.violation();
  }
}

}  // namespace
}  // namespace orrery::sim
