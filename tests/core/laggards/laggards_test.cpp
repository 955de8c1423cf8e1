#include "core/laggards/laggards.hpp"

#include <gtest/gtest.h>

namespace orrery::core {
namespace {

using Why = Laggard::Cause;
using Named = std::vector<std::pair<Why, std::size_t>>;

/// Machines of four ranks that wait a third of the time, and all talk to each other at 1 GB/s.
class Laggards : public testing::Test {
 protected:
  Laggards() { start(6); }

  void start(std::uint16_t count) {
    machines.assign(count, {});
    for (std::uint16_t machine = 0; machine < count; ++machine) {
      for (std::uint16_t other = 0; other < count; ++other) {
        if (other == machine) continue;
        machines[machine].links.push_back({.peer = {other},
                                           .busy = 100,
                                           .stalled = 30,
                                           .round_trip_microseconds = 50,
                                           .bytes_per_second = 100'000'000});
      }
      for (std::uint16_t slot = 0; slot < 4; ++slot) {
        machines[machine].ranks.push_back({.slot = {slot}, .waiting = 330, .waits_per_second = 10});
      }
    }
  }

  void change_ranks(const auto& change) {
    for (wire::Pace& machine : machines) std::ranges::for_each(machine.ranks, change);
  }
  /// At both ends.
  void change_links_of(std::size_t chosen, const auto& change) {
    for (std::size_t machine = 0; machine < machines.size(); ++machine) {
      for (wire::LinkPace& link : machines[machine].links) {
        if (machine == chosen || link.peer.value == chosen) change(link);
      }
    }
  }
  void slow_links_of(std::size_t machine) {
    change_links_of(machine, [](auto& link) { link.busy = 600, link.stalled = 400; });
  }

  [[nodiscard]] Named named() const {
    Named found;
    for (const Laggard& laggard : find_laggards(machines).laggards)
      found.emplace_back(laggard.cause, laggard.machine);
    return found;
  }

  std::vector<wire::Pace> machines;
};

TEST_F(Laggards, WhatSlowsAllAlikeAccusesNobody) {
  EXPECT_EQ(named(), Named{});
  change_ranks([](auto& rank) { rank.stolen = 400, rank.interrupts = 200; });
  for (wire::Pace& machine : machines) machine.stolen = 400;
  EXPECT_EQ(named(), Named{});
  EXPECT_FALSE(find_laggards({}).waiting);
}

TEST_F(Laggards, AMasterThatWaitsForItsWorkersAccusesNobody) {
  change_ranks([](auto& rank) { rank.waiting = 10; });
  machines[0].ranks[0].waiting = 990;
  EXPECT_EQ(named(), Named{});
}

TEST_F(Laggards, WhatARankDidInsteadOfWaitingIsTheCause) {
  machines[1].ranks[2] = {.slot = {2}, .waiting = 50};
  machines[2].ranks[0] = {.waiting = 50, .stolen = 100, .interrupts = 250};
  machines[3].ranks[0] = {.waiting = 50, .stolen = 300};
  EXPECT_EQ(named(), (Named{{Why::stolen_time, 3}, {Why::interrupts, 2}, {Why::more_work, 1}}));
  const Laggard worker = find_laggards(machines).laggards.back();
  EXPECT_EQ(worker.slots, std::vector{wire::Slot{2}});
  EXPECT_FALSE(worker.is_fault_of_machine());
}

TEST_F(Laggards, OneOfTwoMachinesIsNotTheTypicalOne) {
  start(2);
  for (wire::RankPace& rank : machines[1].ranks) rank.waiting = 50, rank.stolen = 600;
  EXPECT_EQ(named(), (Named{{Why::stolen_time, 1}}));
}

TEST_F(Laggards, MoreWorkAmongStolenTimeIsStillMoreWork) {
  change_ranks([](auto& rank) { rank.stolen = 400; });
  machines[4].ranks[0] = {.waiting = 20, .stolen = 480};
  EXPECT_EQ(named(), (Named{{Why::more_work, 4}}));
}

TEST_F(Laggards, AStarvedMachineIsNamedThoughItsRanksWaitToo) {
  machines[5].stolen = 500;
  slow_links_of(5);
  EXPECT_EQ(named(), (Named{{Why::stolen_time, 5}}));
}

TEST_F(Laggards, ASlowLinkIsPutDownToItsMachineAndNotTheNeighbours) {
  for (const std::uint16_t count : {3, 6, 500}) {
    start(count);
    slow_links_of(2);
    EXPECT_EQ(named(), (Named{{Why::link, 2}})) << count;
  }
}

TEST_F(Laggards, IdleMachinesSetNoStandard) {
  start(3);
  slow_links_of(2);
  for (wire::Pace& machine : machines) machine.stolen = 300;
  machines.resize(6);
  EXPECT_EQ(named(), (Named{{Why::link, 2}}));
}

TEST_F(Laggards, MoreTrafficIsNoFaultOfTheMachine) {
  slow_links_of(2);
  change_links_of(2, [](auto& link) { link.bytes_per_second *= 3; });
  EXPECT_EQ(named(), (Named{{Why::network, 0}}));
}

TEST_F(Laggards, OneLinkDoesNotTellWhichEndIsSlow) {
  start(2);
  slow_links_of(1);
  EXPECT_EQ(named(), (Named{{Why::network, 0}}));
  EXPECT_EQ(find_laggards(machines).laggards[0].peer, 1);
}

TEST_F(Laggards, ALongRoundTripCountsOnlyIfItExplainsTheWaits) {
  change_links_of(3, [](auto& link) { link.round_trip_microseconds = 2000; });
  EXPECT_EQ(named(), Named{});
  change_ranks([](auto& rank) { rank.waiting = 600, rank.waits_per_second = 300; });
  EXPECT_EQ(named(), (Named{{Why::link, 3}}));
}

}  // namespace
}  // namespace orrery::core
