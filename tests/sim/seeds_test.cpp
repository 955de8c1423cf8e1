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

void expect_promises_kept(const TrialPlan& plan) {
  EXPECT_EQ(run_trial(plan).violation, "")
      << "replay with: simulate --verbose --seed " << plan.seed << " --machines " << plan.machines
      << " --error-deadline " << plan.error_deadline << (plan.stops ? " --stops" : "")
      << (plan.flaps ? " --flaps" : "") << (plan.leavers ? " --leavers" : "")
      << (plan.piles ? " --piles" : "") << (plan.addresses ? " --addresses" : "")
      << (plan.pairs ? " --pairs" : "") << (plan.direct ? " --direct" : "")
      << (plan.suspensions ? " --suspensions" : "") << (plan.cards ? " --cards" : "")
      << (plan.offloads ? " --offloads" : "");
}

class Seeds : public testing::TestWithParam<std::uint64_t> {};

TEST_P(Seeds, KeepThePromises) {
  for (std::uint64_t index = 0; index < seeds_per_batch; ++index) {
    expect_promises_kept({.seed = GetParam() * seeds_per_batch + index});
  }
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

TEST(Simulation, SuspensionsKeepThePromises) {
  for (std::uint64_t seed = 0; seed < seeds_per_batch / 2; ++seed) {
    expect_promises_kept({.seed = seed, .suspensions = true});
  }
}

TEST(Simulation, TheShortestErrorDeadlineKeepsThePromises) {
  for (std::uint64_t seed = 0; seed < seeds_per_batch / 4; ++seed) {
    expect_promises_kept(
        {.seed = seed, .stops = seed % 4 == 1, .flaps = seed % 4 == 2, .error_deadline = 1});
  }
}

TEST(Simulation, TheLongestErrorDeadlineKeepsThePromises) {
  for (std::uint64_t seed = 0; seed < large_seeds; ++seed) {
    expect_promises_kept({.seed = seed, .machines = 3, .error_deadline = 3600});
  }
}

TEST(Simulation, CardsKeepThePromises) {
  for (std::uint64_t seed = 0; seed < seeds_per_batch / 2; ++seed) {
    expect_promises_kept({.seed = seed,
                          .stops = seed % 4 == 1,
                          .flaps = seed % 4 == 2,
                          .leavers = seed % 4 == 3,
                          .cards = true});
  }
}

TEST(Simulation, LeaversThatAreRestartedKeepThePromises) {
  for (std::uint64_t seed = 0; seed < seeds_per_batch / 2; ++seed) {
    expect_promises_kept({.seed = seed, .leavers = true});
  }
}

TEST(Simulation, AddressesThatOutrunARestartKeepThePromises) {
  for (std::uint64_t seed = 0; seed < seeds_per_batch / 2; ++seed) {
    expect_promises_kept({.seed = seed, .addresses = true});
  }
}

TEST(Simulation, PilesAtTheCapKeepThePromises) {
  for (std::uint64_t seed = 0; seed < seeds_per_batch / 4; ++seed) {
    expect_promises_kept({.seed = seed, .piles = true});
  }
}

/// Real jobs have both.
TEST(Simulation, PairRingsBesideDirectConnectionsKeepThePromises) {
  for (std::uint64_t seed = 0; seed < seeds_per_batch / 2; ++seed) {
    expect_promises_kept({.seed = seed,
                          .stops = seed % 4 == 1,
                          .flaps = seed % 4 == 2,
                          .leavers = seed % 4 == 3,
                          .pairs = true,
                          .direct = true});
  }
}

TEST(Simulation, ReadsOnOtherCoresKeepThePromises) {
  for (std::uint64_t seed = 0; seed < seeds_per_batch / 2; ++seed) {
    expect_promises_kept({.seed = seed,
                          .stops = seed % 4 == 1,
                          .flaps = seed % 4 == 2,
                          .leavers = seed % 4 == 3,
                          .offloads = true});
  }
}

/// Two fifths of these seeds fail, by the two open cases on holdups. None may fail in any other
/// way.
TEST(Simulation, CopiesThatAreHeldUpShowOnlyOpenBugs) {
  for (std::uint64_t seed = 0; seed < seeds_per_batch / 2; ++seed) {
    const TrialResult result = run_trial({.seed = seed, .holdups = true});
    EXPECT_TRUE(result.violation.empty() || result.only_open_bugs)
        << result.violation << "\nreplay with: simulate --verbose --holdups --seed " << seed;
  }
}

TEST(Simulation, WritersThatEndWhileTheyAreStuckShowOnlyOpenBugs) {
  for (std::uint64_t seed = 0; seed < seeds_per_batch / 2; ++seed) {
    const TrialResult result = run_trial({.seed = seed, .leavers = true, .holdups = true});
    EXPECT_TRUE(result.violation.empty() || result.only_open_bugs)
        << result.violation << "\nreplay with: simulate --verbose --holdups --leavers --seed "
        << seed;
  }
}

TEST(Simulation, PilesBesideCopiesThatAreHeldUpShowOnlyOpenBugs) {
  for (std::uint64_t seed = 0; seed < seeds_per_batch / 4; ++seed) {
    const TrialResult result = run_trial({.seed = seed, .holdups = true, .piles = true});
    EXPECT_TRUE(result.violation.empty() || result.only_open_bugs)
        << result.violation << "\nreplay with: simulate --verbose --holdups --piles --seed "
        << seed;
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
