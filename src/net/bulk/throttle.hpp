// Holds one bulk lane to its share of an emulated port.
#pragma once

#include <algorithm>

#include "net/bulk/port.hpp"
#include "os/alarm.hpp"

namespace orrery::net {

/// The lane moves a piece, books it on the port, and rests until the port has carried it. So lanes
/// take turns piece by piece, and no lane is ever much more than a piece ahead of the wire.
/// Only the thread that has the lane's turn calls it.
class Throttle {
 public:
  explicit Throttle(Port& port) : port_(port) {}

  /// As much of the scratch memory as one step may move.
  [[nodiscard]] ByteSpan piece_of(ByteSpan scratch) const {
    return scratch.first(std::min(scratch.size(), port_.bytes_in(longest_piece)));
  }

  /// Comes before each step. If true, the turn ends.
  bool rests() {
    step_began_at_ = Clock::now();
    if (carried_at_ - step_began_at_ < shortest_rest) return false;
    held_back_ = true;
    return true;
  }

  /// Returns when the bytes will have been carried. A lane that was held back and woke late may
  /// catch up, as a real port would not have stood idle meanwhile.
  Instant book(std::size_t bytes) {
    if (bytes == 0) return carried_at_;
    const Duration lateness = held_back_ ? std::max(step_began_at_ - carried_at_, 0ns) : 0ns;
    return carried_at_ = port_.carry(bytes, step_began_at_ - std::min(lateness, longest_catch_up));
  }

  /// Comes after each turn. If true, the next is due when `alarm` is readable. A lane counts as
  /// held back until a step finds nothing to move, so that idle time is never caught up on. Without
  /// an alarm, the lane stays ready, and spends its rest on turns that move nothing.
  bool keeps_turn(bool moved_last) {
    held_back_ = held_back_ && moved_last;
    if (!held_back_ || !alarm_.works()) return false;
    alarm_.set(carried_at_);
    return true;
  }

  [[nodiscard]] const Descriptor& alarm() const { return alarm_.descriptor(); }

 private:
  static constexpr Duration longest_piece = 500us;
  static constexpr Duration longest_catch_up = 20ms;
  /// A wake-up for every small slice would cost the host more than the slice does.
  static constexpr Duration shortest_rest = 100us;

  Port& port_;
  os::Alarm alarm_;
  Instant step_began_at_;
  Instant carried_at_;
  bool held_back_ = false;
};

}  // namespace orrery::net
