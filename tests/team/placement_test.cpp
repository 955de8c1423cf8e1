#include "team/protocol/placement.hpp"

#include <gmock/gmock.h>

#include <set>

#include "sim/world/random.hpp"

namespace orrery::team {
namespace {

std::vector<Location> one_rank_each(int machines) {
  std::vector<Location> ranks;
  ranks.reserve(machines);
  for (int index = 0; index < machines; ++index) ranks.push_back({{index}, index, index});
  return ranks;
}

TEST(Placement, SpreadsEachShardOverAsManyMachinesAndRacksAsItCan) {
  for (int seed = 0; seed < 3000; ++seed) {
    sim::Random random(seed);
    const std::size_t machines = random.between(1, 14);
    const std::size_t copies = random.between(1, 4);
    std::vector<Location> ranks;
    std::set<int> racks;
    for (int machine = 0; machine < static_cast<int>(machines); ++machine) {
      const int rack = *racks.insert(random.up_to(machines)).first;
      for (int left = random.between(1, 3); left > 0; --left) {
        ranks.push_back({{static_cast<int>(ranks.size())}, machine, rack});
      }
    }
    const auto owners = std::span(ranks).first(random.between(1, ranks.size()));
    const auto holders = place_copies(owners, std::span(ranks).subspan(owners.size()), copies);
    for (Slot slot = 0; slot < owners.size(); ++slot) {
      std::set<int> used_machines;
      std::set<int> used_racks;
      for (const Rank holder : holders[slot]) {
        used_machines.insert(ranks[holder.value].machine);
        used_racks.insert(ranks[holder.value].rack);
      }
      ASSERT_EQ(holders[slot].front(), owners[slot].rank) << seed;
      ASSERT_EQ(holders[slot].size(), std::min(copies, ranks.size())) << seed;
      ASSERT_EQ(std::set(holders[slot].begin(), holders[slot].end()).size(), holders[slot].size())
          << seed;
      ASSERT_EQ(used_machines.size(), std::min(copies, machines)) << seed;
      ASSERT_EQ(used_racks.size(), std::min(copies, racks.size())) << seed;
    }
  }
}

/// A machine takes at most one copy of each slot, so a load is enough if all copies then fit.
TEST(Placement, LoadsNoProcessMoreThanTheSpreadForces) {
  for (int seed = 0; seed < 3000; ++seed) {
    sim::Random random(seed);
    const std::size_t copies = random.between(1, 4);
    std::vector<std::size_t> sizes(random.between(copies, copies + 6));
    std::vector<Location> ranks;
    for (int machine = 0; std::size_t & size : sizes) {
      size = random.between(1, 4);
      for (std::size_t left = size; left > 0; --left) {
        ranks.push_back({{static_cast<int>(ranks.size())}, machine, machine});
      }
      ++machine;
    }
    const auto owners = std::span(ranks).first(random.between(1, ranks.size()));
    const auto room_at = [&](std::size_t load) {
      std::size_t room = 0;
      for (const std::size_t size : sizes) room += std::min(size * load, owners.size());
      return room;
    };
    std::size_t enough = copies;
    while (room_at(enough) < copies * owners.size()) ++enough;
    std::vector<std::size_t> loads(ranks.size());
    for (const auto& holders :
         place_copies(owners, std::span(ranks).subspan(owners.size()), copies)) {
      for (const Rank holder : holders) ++loads[holder.value];
    }
    ASSERT_LE(std::ranges::max(loads), enough) << seed;
  }
}

TEST(Placement, KeepsCopiesWithinDisjointSets) {
  std::set<std::set<Rank>> sets;
  for (const auto& holders : place_copies(one_rank_each(300), {}, 3)) {
    sets.emplace(holders.begin(), holders.end());
  }
  EXPECT_EQ(sets.size(), 100);
}

TEST(Placement, ReplacingAMachineChangesOnlyItsOwnSet) {
  std::vector<Location> owners = one_rank_each(30);
  const auto before = place_copies(owners, {}, 3);
  owners[4] = {{30}, 30, 30};
  const auto after = place_copies(owners, {}, 3);
  for (Slot slot = 0; slot < owners.size(); ++slot) {
    EXPECT_EQ(before[slot] != after[slot], slot / 3 == 1) << slot;
  }
}

}  // namespace
}  // namespace orrery::team
