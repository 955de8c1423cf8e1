// Where a job's ranks are, which gives every tree of the team its shape.
//
// The ranks of a machine form a block, so do 16 machines in a row, 16 of those, and so
// on. One process speaks for each block, so a message crosses into a machine only once. Blocks
// don't change with the members, so all trees of all views use the same few links.
#pragma once

#include <algorithm>
#include <bit>
#include <vector>

#include "orrery/types.hpp"

namespace orrery::team {

class Layout {
 public:
  /// A block's level is 0 for one rank, 1 for a machine, and one more for each factor of 16.
  using Block = std::pair<int, int>;

  explicit Layout(std::vector<int> machine_by_rank)
      : machines_(std::move(machine_by_rank)), ranks_(std::ranges::max(machines_) + 1) {
    for (Rank rank; rank.value < rank_count(); ++rank.value) {
      ranks_[machine_of(rank)].push_back(rank);
    }
  }

  [[nodiscard]] int rank_count() const { return static_cast<int>(machines_.size()); }
  [[nodiscard]] int machine_count() const { return static_cast<int>(ranks_.size()); }
  [[nodiscard]] int machine_of(Rank rank) const { return machines_[rank.value]; }
  /// In ascending order.
  [[nodiscard]] const std::vector<Rank>& ranks_on(int machine) const { return ranks_[machine]; }

  /// The level of the block that has all ranks.
  [[nodiscard]] int top_level() const { return level_for(machine_count() - 1); }
  /// That of the smallest block that has both of two ranks.
  [[nodiscard]] int distance(Rank one, Rank other) const {
    return level_for(machine_of(one) ^ machine_of(other));
  }
  [[nodiscard]] Block block_of(Rank rank, int level) const {
    return {level, level == 0 ? rank.value : machine_of(rank) >> (level - 1) * level_bits};
  }

 private:
  static constexpr int level_bits = 4;

  static int level_for(unsigned bits) {
    return 1 + (static_cast<int>(std::bit_width(bits)) + level_bits - 1) / level_bits;
  }

  std::vector<int> machines_;
  std::vector<std::vector<Rank>> ranks_;
};

}  // namespace orrery::team
