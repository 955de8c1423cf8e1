// How much is left of the work that one round may put into searches past the cap on envelopes.
#pragma once

#include <algorithm>
#include <cstddef>

namespace orrery::core {

/// A step is about one lookup in a tree.
class Effort {
 public:
  static constexpr std::size_t steps_in_a_round = 4096;

  void spend(std::size_t steps = 1) { left_ -= std::min(left_, steps); }
  [[nodiscard]] bool is_spent() const { return left_ == 0; }

 private:
  std::size_t left_ = steps_in_a_round;
};

}  // namespace orrery::core
