#include <gmock/gmock.h>

#include "sim/trial/trial.hpp"

namespace orrery::sim {
namespace {

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr std::uint64_t seeds = 16;
#else
constexpr std::uint64_t seeds = 300;
#endif

TEST(Simulation, DirectConnectionsKeepThePromises) {
  std::uint64_t messages = 0;
  for (std::uint64_t seed = 0; seed < seeds; ++seed) {
    const TrialPlan plan{.seed = seed,
                         .stops = seed % 8 == 4,
                         .flaps = seed % 8 == 5,
                         .leavers = seed % 8 == 6,
                         .piles = seed % 8 == 7,
                         .direct = true};
    const TrialResult result = run_trial(plan);
    EXPECT_EQ(result.violation, "")
        << "replay with: simulate --verbose --direct --seed " << seed
        << (plan.stops ? " --stops" : "") << (plan.flaps ? " --flaps" : "")
        << (plan.leavers ? " --leavers" : "") << (plan.piles ? " --piles" : "");
    messages += result.direct_messages;
  }
  EXPECT_GT(messages, 20 * seeds);
}

#if !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)
std::string first_violation(Direct::Bug bug) {
  for (std::uint64_t seed = 0; seed < 2000; ++seed) {
    TrialPlan plan{
        .seed = seed, .stops = bug == Direct::Bug::hides_kept, .direct = true, .direct_bug = bug};
    std::string violation = run_trial(plan).violation;
    plan.direct_bug = Direct::Bug::none;
    if (!violation.empty() && run_trial(plan).violation.empty()) return violation;
  }
  return "";
}

TEST(Simulation, BugsThatArePlantedInDirectConnectionsAreCaught) {
  using enum Direct::Bug;
  for (const Direct::Bug bug :
       {hides_taken, hides_confirmed, ignores_fence, loses_repeat, passes_early, hides_repeat,
        skips_checksum, skips_gathered_checksum, never_ticks, hides_kept}) {
    EXPECT_THAT(first_violation(bug), testing::StartsWith("promise")) << static_cast<int>(bug);
  }
}
#endif

}  // namespace
}  // namespace orrery::sim
