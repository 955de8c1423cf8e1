// An agent here can handle 2,500 datagrams a second. Without limits on its pings it wants more, and
// live machines then lose each other for as long as the run lasts.
#include "sim/trial/mass_failure.hpp"

#include <gtest/gtest.h>

#include "sim/checks/deadline.hpp"

namespace orrery::sim {
namespace {

using Plan = MassFailurePlan;

/// Too many for an agent that wakes to ping them all.
constexpr std::size_t machines = 260;
constexpr Duration datagram_cost = 400us;
/// For any one agent in any second, if it has links only to its neighbours.
constexpr std::uint64_t most_datagrams = 1000;

void expect_no_storm(Plan plan) {
  plan.machines = machines;
  plan.datagram_cost = datagram_cost;
  const MassFailureResult result = run_mass_failure(plan);
  EXPECT_EQ(result.false_losses, 0);
  EXPECT_EQ(result.untold, 0);
  EXPECT_EQ(result.still_lost, 0);
  EXPECT_LE(result.slowest_loss, error_deadline);
  EXPECT_LE(result.peak_rate, most_datagrams);
  EXPECT_LE(result.final_rate, result.calm_rate * 11 / 10);
}

TEST(MassFailure, AQuarterFreezesAndWakes) {
  expect_no_storm({.one_in = 4});
}

TEST(MassFailure, AHalfFreezesAndWakes) {
  expect_no_storm({.one_in = 2, .pattern = Plan::Pattern::drawn});
}

TEST(MassFailure, AHalfIsCutOffAndReturns) {
  expect_no_storm({.one_in = 2, .fault = Plan::Fault::cut, .pattern = Plan::Pattern::block});
}

TEST(MassFailure, AHarmlessPauseOfAHalfCostsNothing) {
  expect_no_storm({.one_in = 2, .length = harmless_silence});
}

TEST(MassFailure, NorDoesAHarmlessCut) {
  expect_no_storm({.one_in = 2, .fault = Plan::Fault::cut, .length = harmless_silence});
}

/// A link's lease needs its own machine's pongs, so here the limit grows with the links.
TEST(MassFailure, AJobWithALinkBetweenEveryTwoMachinesSendsAFewDatagramsForEach) {
  constexpr std::size_t linked_machines = 150;
  for (const Duration length : {harmless_silence.get(), Duration{8s}}) {
    const MassFailureResult result = run_mass_failure(
        {.machines = linked_machines, .one_in = 2, .length = length, .linked = true});
    EXPECT_TRUE(result.holds());
    EXPECT_LE(result.peak_rate, most_datagrams + 5 * linked_machines);
  }
}

}  // namespace
}  // namespace orrery::sim
