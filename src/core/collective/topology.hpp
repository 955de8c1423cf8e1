// Which members of a group share a machine, and the stages in which they combine their values.
//
// A member's position is its index when the members are sorted by machine. In each stage, a few
// contributors stand for consecutive ranges of positions, and send their values to the stage's
// owners. Only owners go on to the next stage, where they stand for all of those positions.
//
//     within a machine     pairs of machines     teams of machines, round by round
//     0 1 2 3 -> 0 ───────┐
//     4 5 6 7 -> 4 ───────┴─> 0 ───────────────┬─> 0
//     8 9     -> 8 ────────────────────────────┴─> 8
//
// The rounds are recursive multiplying (Rüfenacht, Bull and Booth, 2016), which is recursive
// doubling with more than two in a team. Machines beyond the product of the teams' sizes pair up
// with a neighbour first.
#pragma once

#include <absl/container/inlined_vector.h>

#include <span>
#include <vector>

#include "core/collective/range.hpp"
#include "core/collective/segment.hpp"

namespace orrery::collective {

struct Contributor {
  int rank = 0;
  Range positions;
};

/// One stage, as one of its contributors sees it.
struct Stage {
  absl::InlinedVector<Contributor, 16> contributors;
  std::size_t owners = 0;  ///< The first so many contributors.
  std::size_t self = 0;    ///< An index into `contributors`.
  std::size_t level = 0;   ///< The same at all members, though some of them skip stages.

  [[nodiscard]] std::size_t size() const { return contributors.size(); }
  [[nodiscard]] int rank(std::size_t index) const { return contributors[index].rank; }
  [[nodiscard]] bool is_owner() const { return self < owners; }
};

/// A member's stages, up to the last or to the first that it does not own.
struct Stages : absl::InlinedVector<Stage, 4> {
  std::size_t levels = 0;  ///< Of the whole group.
};

/// A member's edges in the spanning tree, which is binomial within each team.
struct TreeNode {
  static constexpr int no_parent = -1;

  int parent = no_parent;
  std::vector<Contributor> children;  ///< With the positions of their subtrees, nearest first.
};

/// How the values of some nodes are combined: first the first few in pairs, and then in each round
/// those of a team from left to right.
struct Grouping {
  std::size_t pairs = 0;
  absl::InlinedVector<std::size_t, 16> team_sizes;
};

class Topology {
 public:
  /// A hop between machines costs far more than a short message, so a team may be this large.
  static constexpr std::size_t widest_team = 8;
  /// Up to this many members, a failure is told to all of them.
  static constexpr std::size_t small_group = 128;

  /// `machines` has each member's, numbered from 0 in the order in which they first appear.
  Topology(std::vector<int> machines, int self);
  /// A group with a machine for each member, so that positions are ranks.
  static Topology flat(std::size_t size, int self);

  [[nodiscard]] int self() const { return self_; }
  [[nodiscard]] std::size_t size() const { return machines_.size(); }
  [[nodiscard]] std::size_t machine_count() const { return starts_.size() - 1; }
  [[nodiscard]] std::size_t machine_of(int rank) const { return machines_[rank]; }
  [[nodiscard]] std::size_t own_machine() const { return machine_of(self_); }
  [[nodiscard]] std::size_t fewest_on_a_machine() const { return fewest_; }
  [[nodiscard]] std::size_t most_on_a_machine() const { return most_; }

  [[nodiscard]] std::size_t position_of(int rank) const { return positions_[rank]; }
  [[nodiscard]] int rank_at(std::size_t position) const { return ranks_[position]; }
  [[nodiscard]] Range positions_of(Range machines) const {
    return {starts_[machines.begin], starts_[machines.end]};
  }
  [[nodiscard]] Range positions_of(std::size_t machine) const {
    return positions_of({machine, machine + 1});
  }
  /// The first of them is the machine's leader.
  [[nodiscard]] std::span<const int> members_of(std::size_t machine) const {
    return std::span{ranks_}.subspan(starts_[machine], positions_of(machine).size());
  }
  /// The members of this machine, and this one's index among them.
  [[nodiscard]] std::span<const int> beside() const { return members_of(own_machine()); }
  [[nodiscard]] std::size_t index_on_machine() const {
    return position_of(self_) - starts_[own_machine()];
  }
  [[nodiscard]] bool suits_segment() const {
    return beside().size() > 1 && beside().size() <= Segment::most_members;
  }
  /// Whether each member's position is its rank.
  [[nodiscard]] bool in_rank_order() const { return in_rank_order_; }

  /// The stages if the first `lanes` members of each machine cross the network.
  [[nodiscard]] Stages stages(std::size_t lanes) const;
  /// The stages for short values. Only leaders cross the network.
  [[nodiscard]] const Stages& short_stages() const { return short_stages_; }
  /// How those combine the values of this machine.
  [[nodiscard]] Grouping short_grouping() const;
  /// A part of the short stages, along which all collectives check that the members agree.
  [[nodiscard]] const TreeNode& tree() const { return tree_; }
  /// Whom a member tells that it has failed: everybody in a small group, and else those whom it
  /// meets most, and those a power of two away.
  [[nodiscard]] std::vector<int> neighbours() const;
  /// Those of the neighbours that the ranks alone decide, some of them twice. A farewell that each
  /// member passes on to these reaches all.
  static std::vector<int> relays(std::size_t size, int self);

 private:
  /// `nodes` are the machines, or the members of the only one, and `node_at` gives one's lane.
  template <typename NodeAt>
  void add_rounds(Stages& stages, std::size_t nodes, std::size_t own, std::size_t widest,
                  NodeAt node_at) const;

  int self_;
  std::vector<int> machines_;        ///< By rank.
  std::vector<int> positions_;       ///< By rank.
  std::vector<int> ranks_;           ///< By position.
  std::vector<std::size_t> starts_;  ///< Each machine's first position, and then the size.
  std::size_t fewest_ = 0;
  std::size_t most_ = 0;
  bool in_rank_order_ = true;
  Stages short_stages_;
  TreeNode tree_;
};

}  // namespace orrery::collective
