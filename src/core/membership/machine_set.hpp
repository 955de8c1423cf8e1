// A set of machines, at one bit for each.
#pragma once

#include <vector>

#include "wire/identity.hpp"

namespace orrery::core {

class MachineSet {
 public:
  /// Allocates only for a machine with a higher number than any before.
  void insert(wire::MachineId machine) {
    if (machine.value >= bits_.size()) bits_.resize(machine.value + 1);
    bits_[machine.value] = true;
  }
  void erase(wire::MachineId machine) {
    if (contains(machine)) bits_[machine.value] = false;
  }
  [[nodiscard]] bool contains(wire::MachineId machine) const {
    return machine.value < bits_.size() && bits_[machine.value];
  }

 private:
  std::vector<bool> bits_;
};

}  // namespace orrery::core
