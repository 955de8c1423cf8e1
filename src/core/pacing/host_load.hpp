// Tells from how late the agent's ticks are whether its host has too few cores for its work.
#pragma once

#include <bitset>

#include "base/time.hpp"

namespace orrery::core {

/// The host counts as overloaded while the agent keeps having to wait long for a core. One pause
/// does not count, however long, and neither do the short waits beside a computing rank.
class HostLoad {
 public:
  void note_tick(Duration lateness) {
    late_ticks_ <<= 1;
    late_ticks_[0] = lateness >= long_wait;
  }

  [[nodiscard]] bool overloaded() const { return late_ticks_.count() >= least_late_ticks; }

 private:
  /// A thread that shares its core with one other waits for a time slice of about 3 ms.
  static constexpr Duration long_wait = 10ms;
  static constexpr std::size_t least_late_ticks = 5;

  /// The latest ticks. They span less than the 2 s for which the contract excuses a pause.
  std::bitset<32> late_ticks_;
};

}  // namespace orrery::core
