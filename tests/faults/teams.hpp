// Who takes part in a round of collectives. The client and the checker both work it out from this.
#pragma once

#include <algorithm>
#include <vector>

#include "faults/client/payload.hpp"
#include "faults/record.hpp"

namespace orrery::faults {

/// The ranks of the `machines_per_team` neighbouring machines among which `header.rank` is.
inline std::vector<Rank> neighbouring_team(const Header& header) {
  const int size = machines_per_team * header.ranks_per_machine;
  const int first = header.rank.value / size * size;
  std::vector<Rank> team;
  for (int rank = first; rank < std::min(first + size, header.size); ++rank) {
    team.push_back(Rank{rank});
  }
  return team;
}

/// The team of `header.rank` in a mixed round, in the group's order. Round 0 has the world.
inline std::vector<Rank> mixed_team(const Header& header, std::uint64_t round) {
  const std::uint64_t seed = scramble(round);
  const auto lot_of = [&](Rank rank) { return scramble(scramble(seed + rank.value)); };
  const auto side_of = [&](Rank rank) -> std::uint64_t {
    const std::uint64_t machine = rank.value / header.ranks_per_machine;
    switch (round % 5) {
      case 1: return rank.value % 2;
      // Machines have unequal shares of each side, and some have none.
      case 2: return lot_of(rank) >> 40 & 3 ? 0 : 1;
      case 3: return machine <= seed % (header.size / header.ranks_per_machine) ? 0 : 1;
      default: return 0;
    }
  };
  std::vector<Rank> team;
  for (Rank rank{0}; rank.value < header.size; ++rank.value) {
    if (side_of(rank) == side_of(header.rank)) team.push_back(rank);
  }
  if (round % 2 == 1) std::ranges::sort(team, {}, lot_of);
  return team;
}

}  // namespace orrery::faults
