// Shares the copies of a placement out evenly among processes, and never narrows a slot's spread.
#pragma once

#include "team/protocol/placement.hpp"

namespace orrery::team {

class Balancer {
 public:
  /// It changes `holders`, who are all among the processes. A slot's first holder stays.
  Balancer(const std::vector<Location>& processes, std::vector<std::vector<Rank>>& holders);

  /// Adds the least loaded processes to each slot that has fewer than `count` holders.
  void fill(std::size_t count);
  /// Moves copies until no process holds more than `limit`, or the greatest load can't be less.
  void level(std::size_t limit);

 private:
  struct Process {
    Location location;
    std::vector<Slot> holds;
  };

  /// Passes one copy on along the shortest chain of moves that ends below `limit`, which is an
  /// augmenting path, and returns `limit`. If there is none, it returns the least load that the
  /// processes within reach could all keep to, which is greater.
  std::size_t relieve(Process& first, std::size_t limit);
  [[nodiscard]] bool may_move(Slot slot, const Process& from, const Process& to) const;
  void move(Slot slot, Process& from, Process& to);

  std::vector<Process> processes_;
  std::vector<Process*> by_rank_;
  std::vector<std::vector<Rank>>& holders_;
};

}  // namespace orrery::team
