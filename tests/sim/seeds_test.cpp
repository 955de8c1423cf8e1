#include <gtest/gtest.h>

#include "sim/trial/trial.hpp"

namespace orrery::sim {
namespace {

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr std::uint64_t seeds_per_batch = 50;
constexpr std::uint64_t large_seeds = 1;
#else
constexpr std::uint64_t seeds_per_batch = 750;
constexpr std::uint64_t large_seeds = 3;
#endif
constexpr std::uint64_t seeds_for_every_path = 500;

TrialResult expect_promises_kept(const TrialPlan& plan) {
  TrialResult result = run_trial(plan);
  EXPECT_EQ(result.violation, "") << "replay with: simulate --verbose " << plan.options();
  return result;
}

void expect_every_path_taken(const PathCounts& paths) {
  for (std::size_t path = 0; path < PathCounts::names.size(); ++path)
    EXPECT_GT(paths[path], 0) << PathCounts::names[path];
}

class Seeds : public testing::TestWithParam<std::uint64_t> {};

TEST_P(Seeds, KeepThePromises) {
  PathCounts paths;
  for (std::uint64_t index = 0; index < seeds_per_batch; ++index) {
    paths += expect_promises_kept({.seed = GetParam() * seeds_per_batch + index}).paths;
  }
  if (seeds_per_batch >= seeds_for_every_path) expect_every_path_taken(paths);
}
INSTANTIATE_TEST_SUITE_P(Batch, Seeds, testing::Range<std::uint64_t>(0, 4));

TEST(Simulation, StopsThatEndInCutsKeepThePromises) {
  for (std::uint64_t seed = 0; seed < seeds_per_batch / 2; ++seed) {
    expect_promises_kept({.seed = seed, .stops = true});
  }
}

TEST(Simulation, OutagesInQuickSuccessionKeepThePromises) {
  for (std::uint64_t seed = 0; seed < seeds_per_batch / 2; ++seed) {
    expect_promises_kept({.seed = seed, .flaps = true});
  }
}

TEST(Simulation, LeaversThatAreRestartedKeepThePromises) {
  for (std::uint64_t seed = 0; seed < seeds_per_batch / 2; ++seed) {
    expect_promises_kept({.seed = seed, .leavers = true});
  }
}

TEST(Simulation, LocalPairsKeepThePromisesOnEveryPath) {
  PathCounts paths;
  for (std::uint64_t seed = 0; seed < seeds_per_batch; ++seed) {
    paths += expect_promises_kept({.seed = seed, .pairs = true}).paths;
  }
  if (seeds_per_batch >= seeds_for_every_path) expect_every_path_taken(paths);
}

TEST(Simulation, TightBudgetsAndEarlyFaultsKeepThePromises) {
  for (std::uint64_t seed = 0; seed < seeds_per_batch; ++seed) {
    expect_promises_kept({.seed = seed, .tight = true});
  }
}

TEST(Simulation, FiveHundredMachinesKeepThePromises) {
  for (std::uint64_t seed = 0; seed < large_seeds; ++seed) {
    expect_promises_kept({.seed = seed, .machines = 500});
  }
}

TEST(Simulation, ASeedReplaysExactly) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    const std::uint64_t digest = run_trial({.seed = seed}).digest;
    EXPECT_NE(run_trial({.seed = seed + 100}).digest, digest);
    EXPECT_EQ(run_trial({.seed = seed}).digest, digest) << "seed " << seed;
  }
}

}  // namespace
}  // namespace orrery::sim
