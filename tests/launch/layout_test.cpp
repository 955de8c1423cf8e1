#include "launch/layout.hpp"

#include <gmock/gmock.h>

#include "launch/job_plan.hpp"

namespace orrery::launch {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Numbered as Linux does on x86: the second threads come after all the first.
Topology host(int cores, int threads_per_core = 1, int nodes = 1) {
  Topology topology{.cores = std::vector<PhysicalCore>(cores)};
  for (int thread = 0; thread < cores * threads_per_core; ++thread) {
    topology.cores[thread % cores].threads.push_back(thread);
    topology.cores[thread % cores].node = thread % cores * nodes / cores;
  }
  return topology;
}

MachineCores under_quota(double quota, int machines, const Options& options) {
  return share_cores({host(32).cores, quota}, machines, options)->back();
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

TEST(Layout, AsManyRanksAsPhysicalCoresGetOneEach) {
  const MachineCores only = share_cores(host(2, 2), 1, {.ranks_per_machine = 2})->back();
  EXPECT_THAT(only.own, ElementsAre(Cores{0, 2}, Cores{1, 3}));
  EXPECT_THAT(only.agent, ElementsAre(0, 2, 1, 3));
  EXPECT_EQ(only.layout, wire::CoreLayout::full);
}

TEST(Layout, ThreadsCountAsCoresWhenCoresAreTooFew) {
  const MachineCores last = share_cores(host(16, 2), 3, {.ranks_per_machine = 8})->back();
  EXPECT_THAT(last.of_rank(0), ElementsAre(10));
  EXPECT_THAT(last.of_rank(1), ElementsAre(26));
  EXPECT_THAT(last.of_rank(7), ElementsAre(14));
  EXPECT_THAT(last.agent, ElementsAre(29, 30));
}

TEST(Layout, NoPhysicalCoreIsIdleWhileRanksShareAnother) {
  for (int ranks = 1; ranks <= 32; ++ranks) {
    const MachineCores only = share_cores(host(8, 4, 2), 1, {.ranks_per_machine = ranks})->back();
    std::vector<int> ranks_on(8);
    for (const Cores& own : only.own) ++ranks_on[own.front() % 8];
    EXPECT_LE(std::ranges::max(ranks_on) - std::ranges::min(ranks_on), 1) << ranks;
  }
}

TEST(Layout, RanksAreSpreadOverTheNumaNodesInOrder) {
  const MachineCores only = share_cores(host(8, 1, 2), 1, {.ranks_per_machine = 4})->back();
  EXPECT_THAT(only.own, ElementsAre(Cores{0}, Cores{1}, Cores{4}, Cores{5}));
  EXPECT_THAT(only.agent, ElementsAre(2, 3, 6, 7));
}

TEST(Layout, ARankSpansNumaNodesOnlyIfItMust) {
  const auto own = [](int ranks) {
    return share_cores(host(10, 1, 2), 1, {.ranks_per_machine = ranks, .cores_per_rank = 3})
        ->back()
        .own;
  };
  EXPECT_THAT(own(2), ElementsAre(Cores{0, 1, 2}, Cores{5, 6, 7}));
  EXPECT_THAT(own(3), ElementsAre(Cores{0, 1, 2}, Cores{5, 6, 7}, Cores{3, 4, 8}));
}

TEST(Layout, AQuotaLimitsTheSpareCores) {
  EXPECT_THAT(under_quota(3.5, 1, {.ranks_per_machine = 2}).agent, ElementsAre(2));
  const MachineCores exact = under_quota(5, 2, {.ranks_per_machine = 2});
  EXPECT_THAT(exact.agent, ElementsAre(16, 17));
  EXPECT_EQ(exact.layout, wire::CoreLayout::full);
  EXPECT_EQ(under_quota(1.5, 1, {.ranks_per_machine = 2}).layout, wire::CoreLayout::unknown);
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

std::size_t usual_engines(int cores, const Options& options, std::uint16_t port = 0) {
  return JobPlan{.options = options,
                 .local_machines = {{{}, share_cores(host(cores), 1, options)->front()}},
                 .listen = wire::NetworkAddress{.port = port}}
      .usual_engines();
}

TEST(Layout, TheEnginesFollowTheRanksThatHaveCoresOfTheirOwn) {
  EXPECT_EQ(usual_engines(47, {.ranks_per_machine = 47}), 1);
  EXPECT_EQ(usual_engines(48, {.ranks_per_machine = 48}), 3);
  EXPECT_EQ(usual_engines(128, {.ranks_per_machine = 70}), 4);
  EXPECT_EQ(usual_engines(32, {.ranks_per_machine = 128}), 1);
  EXPECT_EQ(usual_engines(128, {.ranks_per_machine = 128}, 7000), 1);
  EXPECT_LE(usual_engines(128, {.machines = 500, .ranks_per_machine = 128}), 2);
}

}  // namespace
}  // namespace orrery::launch
