#include "launch/layout.hpp"

#include <gmock/gmock.h>

namespace orrery::launch {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Numbered as Linux does on x86: the second threads come after all the first.
Topology host(int cores, int threads_per_core = 1) {
  Topology topology(cores);
  for (int thread = 0; thread < cores * threads_per_core; ++thread) {
    topology[thread % cores].push_back(thread);
  }
  return topology;
}

TEST(Layout, TheReferenceSettingGivesEachAgentTwoCoresOfItsOwn) {
  const MachineCores last = share_cores(host(32), 3, {.ranks_per_machine = 8})->back();
  EXPECT_THAT(last.of_rank(0), ElementsAre(20));
  EXPECT_THAT(last.of_rank(7), ElementsAre(27));
  EXPECT_THAT(last.agent, ElementsAre(28, 29));
  EXPECT_EQ(last.layout, wire::CoreLayout::spare);
}

TEST(Layout, InTheFullSettingTheAgentSharesTheRanksCores) {
  const MachineCores last =
      share_cores(host(32), 3, {.ranks_per_machine = 2, .cores_per_machine = 2})->back();
  EXPECT_THAT(last.of_rank(1), ElementsAre(5));
  EXPECT_THAT(last.agent, ElementsAre(4, 5));
  EXPECT_EQ(last.layout, wire::CoreLayout::full);
}

TEST(Layout, RanksWithThreadsGetSeveralCoresAndTheAgentStillPolls) {
  const MachineCores last =
      share_cores(host(32), 3, {.ranks_per_machine = 2, .cores_per_rank = 4})->back();
  EXPECT_THAT(last.of_rank(1), ElementsAre(24, 25, 26, 27));
  EXPECT_THAT(last.agent, ElementsAre(28, 29));
  EXPECT_EQ(last.layout, wire::CoreLayout::spare);
}

TEST(Layout, RanksThatOutnumberTheirCoresShareThem) {
  const MachineCores last = share_cores(host(4), 2, {.ranks_per_machine = 3})->back();
  EXPECT_THAT(last.of_rank(2), ElementsAre(2, 3));
  EXPECT_EQ(last.layout, wire::CoreLayout::unknown);
}

TEST(Layout, NothingIsPinnedWhenMachinesOutnumberCores) {
  const MachineCores last = share_cores(host(2), 3, {})->back();
  EXPECT_THAT(last.of_rank(0), IsEmpty());
  EXPECT_THAT(last.agent, IsEmpty());
}

TEST(Layout, SiblingThreadsStayWithOneRankWhileCoresSuffice) {
  const MachineCores only = share_cores(host(3, 2), 1, {.ranks_per_machine = 2})->back();
  EXPECT_THAT(only.of_rank(1), ElementsAre(1, 4));
  EXPECT_THAT(only.agent, ElementsAre(2, 5));
}

TEST(Layout, AMachineWithIdleSiblingThreadsIsNotFull) {
  const MachineCores only =
      share_cores(host(2, 2), 1, {.ranks_per_machine = 2, .cores_per_machine = 2})->back();
  EXPECT_THAT(only.agent, ElementsAre(0, 2, 1, 3));
  EXPECT_EQ(only.layout, wire::CoreLayout::unknown);
}

TEST(Layout, ThreadsCountAsCoresWhenCoresAreTooFew) {
  const MachineCores last = share_cores(host(16, 2), 3, {.ranks_per_machine = 8})->back();
  EXPECT_THAT(last.of_rank(0), ElementsAre(10));
  EXPECT_THAT(last.agent, ElementsAre(14, 30));
}

TEST(Layout, BindingToTheMachineLetsRanksUseTheSpareCores) {
  const MachineCores last = share_cores(host(4), 2, {.binding = Binding::machine})->back();
  EXPECT_THAT(last.of_rank(0), ElementsAre(2, 3));
  EXPECT_THAT(last.spare, ElementsAre(3));
  EXPECT_EQ(last.layout, wire::CoreLayout::unknown);
}

TEST(Layout, AskingForCoresThatAreNotThereIsAnError) {
  EXPECT_FALSE(share_cores(host(32), 3, {.cores_per_machine = 11}));
}

}  // namespace
}  // namespace orrery::launch
