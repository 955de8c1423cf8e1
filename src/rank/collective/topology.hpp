// Whom a member meets in a barrier or an allreduce.
//
// The members on one machine join up a binomial tree. Only its root, their speaker, crosses the
// network. A power of two of the speakers have places, and exchange in teams. Each of the others
// hands over to a neighbour first. The result goes back the way that the values came.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "wire/identity.hpp"

namespace orrery::rank {

class Topology {
 public:
  /// A hop between machines costs far more than a short message, so teams there are this large.
  static constexpr int widest_team = 8;

  /// Given each member's machine. All must agree on who shares one.
  static Topology across(std::span<const wire::MachineId> machines, int self);

  [[nodiscard]] int size() const { return size_; }
  /// Those whose values this member takes in before it does anything else.
  [[nodiscard]] std::span<const int> children() const { return children_; }
  /// Whom it then hands over to, if it has no place.
  [[nodiscard]] std::optional<int> parent() const { return parent_; }
  /// Otherwise, its team in each round. A team includes it, and is in the same order for all in it.
  [[nodiscard]] const std::vector<std::vector<int>>& teams() const { return teams_; }
  /// The same in pairs, for values that are too long to send several times over.
  [[nodiscard]] std::span<const int> partners() const { return partners_; }

 private:
  explicit Topology(int size) : size_(size) {}

  /// On one machine, every member speaks for itself, and teams are pairs.
  static Topology flat(int size, int self);

  void join_tree(std::span<const int> members, int self);
  void join_speakers(std::span<const int> speakers, int self, int team_size);

  int size_;
  std::vector<int> children_;
  std::optional<int> parent_;
  std::vector<std::vector<int>> teams_;
  std::vector<int> partners_;
};

}  // namespace orrery::rank
