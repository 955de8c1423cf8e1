#include "bench/phases/step_table.hpp"

#include <gtest/gtest.h>

#include "bench/harness/histogram.hpp"

namespace orrery::bench {
namespace {

/// 500 machines of 8 ranks, which compute for 400 ms and have all their blocks 10 ms later.
class StepTables : public testing::Test {
 protected:
  static constexpr Layout layout{.machines = 500, .ranks_per_machine = 8};
  static constexpr double start = 7e6;

  StepTables() {
    RankStep calm{.ended = {0, 1, 405, 405, 405, 415, 2000}, .compute_ms = 400, .library_ms = 5};
    for (double& time : calm.ended) time += start;
    ranks.assign(layout.ranks(), calm);
  }

  /// The phase takes longer, and so all but the allreduce end later.
  RankStep& delay(int rank, int phase, double milliseconds) {
    for (; phase < Phase::allreduce; ++phase) ranks[rank].ended[phase] += milliseconds;
    return ranks[rank];
  }
  [[nodiscard]] std::pair<int, int> verdict_on_last() const {
    const Straggler last = StepTable(ranks, layout).stragglers.front();
    return {last.reason, last.machine};
  }

  std::vector<RankStep> ranks;
};

TEST_F(StepTables, AMachineHasFinishedWhenItsLastRankHas) {
  for (int machine = 0; machine < 500; ++machine) delay(8 * machine + 3, Phase::blocks, machine);
  const StepTable table(ranks, layout);
  EXPECT_EQ(table.finished[Phase::compute], (Spread{405, 405, 405}));
  EXPECT_EQ(table.finished[Phase::blocks], (Spread{415 + 249, 415 + 449, 415 + 499}));
  EXPECT_EQ(table.stragglers.size(), 50);
}

TEST_F(StepTables, TheTailIsNoPartOfTheTimeSpent) {
  for (int rank = 0; rank < 8; ++rank) delay(rank, Phase::blocks, 1000);
  const StepTable table(ranks, layout);
  EXPECT_NEAR(table.spent[Part::compute], 400, 1e-6);
  EXPECT_NEAR(table.spent[Part::library], 5, 1e-6);
  EXPECT_NEAR(table.spent[Part::blocks], 10, 1e-6);
  EXPECT_NEAR(table.spent[Part::others], 0, 1e-6);
  EXPECT_NEAR(table.last_rank_excess[Part::blocks], 1000, 1e-6);
}

TEST_F(StepTables, TellsASlowCoreFromOneThatIsTaken) {
  delay(17, Phase::compute, 100).compute_ms += 100;
  EXPECT_EQ(verdict_on_last(), std::pair(int{Part::compute}, 2));
  delay(25, Phase::compute, 200).queued_ms += 200;
  EXPECT_EQ(verdict_on_last(), std::pair(int{Part::queued}, 3));
  delay(33, Phase::compute, 300);
  EXPECT_EQ(verdict_on_last(), std::pair(int{Part::stolen}, 4));
}

TEST_F(StepTables, BlamesTheSlowMachineAtTheOtherEndOfATransfer) {
  delay(0, Phase::blocks, 900).awaited[Phase::blocks] = {900, 8 * 77};
  EXPECT_EQ(verdict_on_last(), std::pair(int{Part::blocks}, 0));
  ranks[0].awaited[Phase::blocks].posted_late = true;
  EXPECT_EQ(verdict_on_last(), std::pair(int{Reason::late_receive}, 0));
  for (int rank = 8 * 77; rank < 8 * 78; ++rank) ranks[rank].core.stolen_ms = 1000;
  EXPECT_EQ(verdict_on_last(), std::pair(int{Reason::slow_machine}, 77));
}

TEST(Histogram, GivesPercentilesToWithinThreePercent) {
  Histogram times;
  EXPECT_EQ(times.percentile(50), 0);
  for (int count = 1; count <= 1000; ++count) times.add(count / 10.0);
  EXPECT_NEAR(times.percentile(50), 50, 1.5);
  EXPECT_NEAR(times.percentile(99), 99, 3);
}

}  // namespace
}  // namespace orrery::bench
