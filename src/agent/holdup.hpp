// Whether threads that the control thread no longer waits for may still touch a rank's memory.
#pragma once

#include <atomic>

#include "core/transfer/extent_set.hpp"

namespace orrery::agent {

/// It begins and is lifted only by the control thread, so it never changes under the engine.
class Holdup {
 public:
  /// A thread may be in the rank's memory until it calls `leave`.
  void enter() { ++threads_; }
  /// For that thread, which must not use the session afterwards.
  void leave() { --threads_; }

  /// A thread changes nothing in the rank's memory, but needs the session until it calls `let_go`.
  void keep() { ++keepers_; }
  void let_go() { --keepers_; }
  [[nodiscard]] bool is_kept() const { return keepers_ > 0; }

  /// The control thread goes on without those that have entered.
  void begin() { on_ = true; }
  /// Says what memory one of those is in. It counts until the holdup is lifted.
  void cover(wire::Extent memory) { covered_.add(memory); }
  [[nodiscard]] const core::ExtentSet& covered() const { return covered_; }
  [[nodiscard]] bool is_on() const { return on_; }
  /// True if it was on, and all have left.
  bool lift() {
    if (!on_ || threads_ > 0) return false;
    on_ = false;
    covered_ = {};
    return true;
  }

 private:
  std::atomic<int> threads_ = 0;
  std::atomic<int> keepers_ = 0;
  bool on_ = false;
  core::ExtentSet covered_;
};

}  // namespace orrery::agent
