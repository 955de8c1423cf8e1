#pragma once

#include <algorithm>
#include <cstdint>

namespace orrery::core {

/// Keeps a short cut that fails from being tried all the time. One setback costs nothing more. Each
/// further one doubles the number of operations that go through the agent before the next try, and
/// each success takes one setback back.
class Backoff {
 public:
  /// For each operation that the short cut would take.
  bool may_try() {
    if (pause_ == 0) return true;
    --pause_;
    return false;
  }
  void pause_for(std::uint32_t operations) { pause_ = std::max(pause_, operations); }
  void note_setback() {
    setbacks_ = std::min(setbacks_ + 1, most_setbacks);
    pause_ = (1U << setbacks_) - 2;
  }
  void note_success() { setbacks_ -= has_setbacks() ? 1 : 0; }
  [[nodiscard]] bool has_setbacks() const { return setbacks_ > 0; }

 private:
  static constexpr std::uint32_t most_setbacks = 8;

  std::uint32_t setbacks_ = 0;
  std::uint32_t pause_ = 0;
};

}  // namespace orrery::core
