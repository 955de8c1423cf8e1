// The entries of a pool by the machine that each has to do with.
#pragma once

#include <vector>

#include "base/index_lists.hpp"
#include "wire/identity.hpp"

namespace orrery::core {

/// One cut loses hundreds of machines in one tick, so each loss must cost only what is its own.
class MachineLists {
 public:
  void add(wire::MachineId machine, PoolIndex index) {
    if (machine.value >= heads_.size()) heads_.resize(machine.value + 1, no_index);
    lists_.append(heads_[machine.value], index);
  }

  void remove(wire::MachineId machine, PoolIndex index) {
    const PoolIndex next = lists_.unlink(index);
    if (heads_[machine.value] == index) heads_[machine.value] = next;
  }

  void prefetch(PoolIndex index) const { lists_.prefetch(index); }
  void prefetch_neighbours(PoolIndex index) const { lists_.prefetch_neighbours(index); }

  [[nodiscard]] bool has(wire::MachineId machine) const {
    return machine.value < heads_.size() && heads_[machine.value] != no_index;
  }
  template <typename Wanted>
  [[nodiscard]] bool has(wire::MachineId machine, Wanted wanted) const {
    return has(machine) && lists_.find(heads_[machine.value], wanted) != no_index;
  }
  /// Those that are `wanted`, oldest first.
  template <typename Wanted>
  [[nodiscard]] std::vector<PoolIndex> of(wire::MachineId machine, Wanted wanted) const {
    std::vector<PoolIndex> indexes;
    if (machine.value >= heads_.size()) return indexes;
    lists_.for_each(heads_[machine.value], [&](PoolIndex index) {
      if (wanted(index)) indexes.push_back(index);
    });
    return indexes;
  }
  [[nodiscard]] std::vector<PoolIndex> of(wire::MachineId machine) const {
    return of(machine, [](PoolIndex) { return true; });
  }

 private:
  IndexLists lists_;
  std::vector<PoolIndex> heads_;
};

}  // namespace orrery::core
