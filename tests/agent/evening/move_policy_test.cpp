#include "agent/evening/move_policy.hpp"

#include <gmock/gmock.h>

#include <algorithm>
#include <functional>
#include <random>

namespace orrery::agent {
namespace {

using Index = MovePolicy::Index;
constexpr Duration look = 8ms;

/// Ranks that compute on cores, each of which loses a share of its time.
struct Machine {
  explicit Machine(std::vector<double> taken, const std::vector<int>& zones = {})
      : shares(std::move(taken)),
        policy(zones.empty() ? std::vector<int>(shares.size()) : zones),
        lost(shares.size()) {}

  void run(Duration time) {
    for (; time > 0ns; time -= look) {
      for (Index rank = 0; rank < shares.size(); ++rank) {
        const auto loss = std::chrono::duration_cast<Duration>(look * shares[policy.core_of(rank)]);
        MovePolicy::Span span{.length = look, .ran = look - loss, .lost = loss};
        alter(rank, span);
        lost[rank] += span.lost;
        policy.note(rank, span);
      }
      for (const auto& [behind, ahead] : policy.choose()) {
        policy.swap(behind, ahead);
        ++swaps;
      }
    }
  }
  void wait_for_each_other() {
    for (Index rank = 0; rank < shares.size(); ++rank)
      policy.note(rank, {.length = look, .waited = look});
    std::ranges::fill(lost, 0ns);
    swaps = 0;
  }
  [[nodiscard]] Duration worst_loss() const { return std::ranges::max(lost); }

  std::vector<double> shares;
  MovePolicy policy;
  std::vector<Duration> lost;
  std::function<void(Index, MovePolicy::Span&)> alter = [](Index, MovePolicy::Span&) {};
  int swaps = 0;
};

TEST(MovePolicy, AllRanksShareTheLossOfOneCore) {
  Machine machine({0, 0, 0.25, 0, 0, 0, 0, 0});
  machine.run(400ms);
  machine.wait_for_each_other();
  machine.run(400ms);
  EXPECT_LE(machine.worst_loss(), 100ms / 8 + 5ms);
  EXPECT_LE(machine.swaps, 25);
  EXPECT_FALSE(machine.policy.is_calm());
}

TEST(MovePolicy, AllRanksShareTheLossesOfSeveralCores) {
  Machine machine({0.26, 0.16, 0.07, 0.07, 0.07, 0.07, 0.07, 0.07});
  machine.run(800ms);
  machine.wait_for_each_other();
  machine.run(400ms);
  EXPECT_LE(machine.worst_loss(), 42ms + 8ms);
}

TEST(MovePolicy, MovesGrowRareInALongStep) {
  Machine machine({0.25, 0, 0, 0});
  machine.run(2s);
  machine.swaps = 0;
  machine.run(10s);
  EXPECT_LE(machine.swaps, 10'000ms / 4 / 15ms);
  EXPECT_LE(machine.worst_loss(), 12'000ms / 4 / 4 + 20ms);
}

TEST(MovePolicy, NobodyMovesIfAllCoresLoseAlike) {
  for (const double share : {0.0, 0.3}) {
    Machine machine({share, share + 0.03, share, share + 0.01});
    machine.run(60s);
    EXPECT_EQ(machine.swaps, 0);
    EXPECT_TRUE(machine.policy.is_calm());
  }
}

TEST(MovePolicy, TheErrorsOfTheKernelsTicksMoveNobody) {
  Machine machine({0, 0, 0, 0});
  std::mt19937 random(1);
  std::vector<Duration> errors(4);
  machine.alter = [&](Index rank, MovePolicy::Span& span) {
    const Duration error = random() % 4000 * 1us;
    span.lost = error - std::exchange(errors[rank], error);
    span.ran -= span.lost;
  };
  machine.run(60s);
  EXPECT_EQ(machine.swaps, 0);
}

TEST(MovePolicy, OneLongStallMovesNobody) {
  Machine machine({0, 0});
  machine.policy.note(0, {.length = 200ms, .lost = 200ms});
  machine.run(1s);
  EXPECT_EQ(machine.swaps, 0);
}

TEST(MovePolicy, MovesEndOnceTheCoreIsWellAgain) {
  Machine machine({0.5, 0, 0});
  machine.run(1s);
  machine.shares[0] = 0;
  machine.run(1s);
  EXPECT_TRUE(machine.policy.is_calm());
}

TEST(MovePolicy, ARankThatWaitsOrSleepsEndsUpOnTheBadCore) {
  for (const Duration waited : {look, 0ns}) {
    Machine machine({0.25, 0, 0, 0});
    machine.alter = [&](Index rank, MovePolicy::Span& span) {
      if (rank == 2) span = {.length = look, .waited = waited};
    };
    machine.run(10s);
    EXPECT_EQ(machine.policy.core_of(2), 0);
    EXPECT_LE(machine.swaps, 3);
  }
}

TEST(MovePolicy, ARankThatWaitsIsNotBehindThoughItYieldsItsCore) {
  Machine machine({0, 0});
  machine.alter = [](Index rank, MovePolicy::Span& span) {
    if (rank == 0) span = {.length = look, .ran = look / 2, .lost = look / 2, .waited = look / 2};
  };
  machine.run(10s);
  EXPECT_EQ(machine.swaps, 0);
}

TEST(MovePolicy, RanksInLockstepSeldomMove) {
  Machine machine({0.25, 0, 0, 0});
  machine.alter = [](Index, MovePolicy::Span& span) {
    if (span.lost == 0ns) span.waited = look / 4;
  };
  machine.run(10s);
  EXPECT_LE(machine.swaps, 40);
}

TEST(MovePolicy, RanksStayInTheirZones) {
  Machine machine({0.3, 0, 0, 0.2, 0.5}, {0, 1, 0, 1, 2});
  machine.alter = [&](Index rank, MovePolicy::Span&) {
    const Index core = machine.policy.core_of(rank);
    EXPECT_TRUE(rank == 4 ? core == 4 : core < 4 && core % 2 == rank % 2);
  };
  machine.run(2s);
  EXPECT_LE(machine.lost[0], 330ms);
  EXPECT_LE(machine.lost[3], 230ms);
}

TEST(MovePolicy, AFixedRankNeitherLeavesNorMakesWay) {
  Machine machine({0.5, 0.25, 0, 0});
  machine.policy.fix(0);
  machine.policy.fix(2);
  machine.alter = [&](Index rank, MovePolicy::Span&) {
    EXPECT_TRUE(rank % 2 == 1 || machine.policy.core_of(rank) == rank);
  };
  machine.run(2s);
  EXPECT_GT(machine.swaps, 0);
}

}  // namespace
}  // namespace orrery::agent
