// Says at which ticks a lost machine that is no neighbour is pinged.
//
// An answer brings a connection, and a report to each rank here of each rank there. So the more are
// lost, the longer their reunions are spread out, and other traffic gets its turns in between.
#pragma once

#include <algorithm>
#include <bit>
#include <random>

#include "wire/identity.hpp"

namespace orrery::core {

class ReunionTurns {
 public:
  explicit ReunionTurns(wire::MachineId self) : self_(self), lots_(self.value + 1U) {}

  /// After each tick, with the number of machines that it found lost. No deadline hangs on a
  /// reunion, so an agent that `is_behind` with its work takes fewer turns.
  void advance(std::size_t lost, bool is_behind = false) {
    ++ticks_;
    // A power of two, so that no turn is skipped when the period shrinks.
    period_ = std::clamp(std::bit_floor(lost * 3 / 2), least_period, longest_period);
    period_ = std::max(period_, std::bit_ceil(lost / most_turns_in_a_tick));
    if (is_behind) period_ = std::max(period_, std::bit_ceil(lost / most_turns_when_behind));
    // Cuts that come at regular times could swallow every regular turn of a machine.
    const bool draws = ticks_ < lull_until_ || lots_() % calm_ticks_per_draw == 0;
    drawn_ = draws ? lots_() % period_ : period_;
  }
  /// A cut has just ended, and may have swallowed some turns.
  void note_lull() { lull_until_ = ticks_ + lull_ticks; }

  [[nodiscard]] bool has_turn(wire::MachineId machine) const {
    return (ticks_ + machine.value + self_.value) % period_ == 0 ||
           machine.value % period_ == drawn_;
  }

 private:
  /// This many regular turns fit into a tick. With thousands lost, it lengthens the period further.
  static constexpr std::size_t most_turns_in_a_tick = 32;
  static constexpr std::size_t most_turns_when_behind = 8;
  /// In ticks: from 0.4 to 3.2 s.
  static constexpr std::size_t least_period = 8;
  static constexpr std::size_t longest_period = 64;
  static constexpr std::size_t lull_ticks = 20;
  static constexpr std::size_t calm_ticks_per_draw = 8;

  wire::MachineId self_;
  std::minstd_rand lots_;
  std::size_t ticks_ = 1;
  std::size_t lull_until_ = 0;
  std::size_t period_ = least_period;
  std::size_t drawn_ = least_period;  ///< The remainder of those that have an extra turn, if any.
};

}  // namespace orrery::core
