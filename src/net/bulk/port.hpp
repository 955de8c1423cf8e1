// One direction of a machine's emulated port, which all its connections share.
#pragma once

#include <algorithm>
#include <cmath>
#include <mutex>

#include "base/network_profile.hpp"

namespace orrery::net {

/// Keeps the port's timetable. It holds no bytes and reads no clock. Any thread may call
/// `carry`, but the urgent bytes are the control thread's alone.
class Port {
 public:
  explicit Port(const NetworkProfile& profile) : gigabits_per_s_(profile.gigabits_per_s) {}

  /// When the last of these bytes will have passed, if they queue behind all earlier ones.
  Instant carry(std::size_t bytes, Instant offered_at) {
    const std::lock_guard lock(mutex_);
    return free_at_ = std::max(free_at_, offered_at) + time_for(bytes);
  }
  /// The same for the control streams. A card serves its queues in turn, packet by packet, so
  /// these wait only for each other, and the bulk that follows makes up the time.
  Instant carry_urgently(std::size_t bytes, Instant offered_at) {
    carry(bytes, offered_at);
    return free_for_urgent_at_ = std::max(free_for_urgent_at_, offered_at) + time_for(bytes);
  }
  [[nodiscard]] Instant free_for_urgent_at() const { return free_for_urgent_at_; }

  /// A gigabit per second is a bit per nanosecond.
  [[nodiscard]] std::size_t bytes_in(Duration span) const {
    return static_cast<std::size_t>(static_cast<double>(span / 1ns) * gigabits_per_s_ / 8);
  }

 private:
  [[nodiscard]] Duration time_for(std::size_t bytes) const {
    return std::llround(8 * static_cast<double>(bytes) / gigabits_per_s_) * 1ns;
  }

  const double gigabits_per_s_;
  std::mutex mutex_;
  Instant free_at_;
  Instant free_for_urgent_at_;
};

}  // namespace orrery::net
