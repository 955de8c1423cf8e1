// What a rank's matcher tells its agent through shared counters, without a command.
#pragma once

#include <atomic>

#include "base/bytes.hpp"

namespace orrery::wire {

/// A payload counts against the budget in whole cells of this size.
inline constexpr std::uint64_t payload_cell_bytes = 64;

constexpr std::uint64_t charge_for(std::uint64_t payload_bytes) {
  return round_up(payload_bytes, payload_cell_bytes);
}

/// A number that one process writes and another reads.
class SharedCount {
 public:
  [[nodiscard]] std::uint64_t get() const { return value_.load(std::memory_order_relaxed); }
  void set(std::uint64_t value) { value_.store(value, std::memory_order_relaxed); }
  void add(std::uint64_t amount) { set(get() + amount); }

 private:
  std::atomic<std::uint64_t> value_;
};

/// All zeroes is its initial state. A rank that scribbles here misleads the agent about itself
/// only.
struct Usage {
  /// Of all that the agent has passed on and charged for, how much the rank no longer holds. These
  /// are the credits on which the agent admits more.
  SharedCount released_envelopes;
  SharedCount released_bytes;

  // The rest is for statistics.
  SharedCount ring_envelopes;  ///< Unmatched now, of those that came through the rings of pairs.
  SharedCount unexpected_bytes;
  SharedCount unexpected_peak_bytes;
  SharedCount eager_messages;
  SharedCount eager_bytes;
  SharedCount pull_messages;  ///< That the rank has copied itself.
  SharedCount pull_bytes;
};

}  // namespace orrery::wire
