// The deadline of the contract's fourth promise, and the times that follow from it.
//
// Each such time is written as its value at the usual deadline, and says how it follows another.
// Under a shorter deadline, failure detection runs as a whole that much faster. Under a longer one
// only the time-outs grow, so that an outage is still noticed, and left behind, as promptly.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>

#include "base/time.hpp"

namespace orrery {

class TimeLimit {
 public:
  static constexpr std::uint16_t least_seconds = 1;
  static constexpr std::uint16_t usual_seconds = 5;
  static constexpr std::uint16_t most_seconds = 3600;

  /// Each program or library sets its error deadline before it times anything.
  static void set_error_deadline(std::uint64_t seconds) {
    seconds_.store(static_cast<Duration::rep>(seconds), std::memory_order_relaxed);
  }

  /// A plain duration is the same under every deadline.
  template <typename Count, typename Period>
  constexpr TimeLimit(std::chrono::duration<Count, Period> fixed) : fixed_(fixed) {}
  constexpr TimeLimit(Duration fixed, Duration shrinking, Duration growing)
      : fixed_(fixed), shrinking_(shrinking), growing_(growing) {}

  [[nodiscard]] constexpr Duration under(Duration::rep seconds) const {
    const Duration::rep below = std::min<Duration::rep>(seconds, usual_seconds);
    return fixed_ + (shrinking_ * below + growing_ * (seconds - below)) / usual_seconds;
  }
  [[nodiscard]] constexpr Duration usual() const { return under(usual_seconds); }
  [[nodiscard]] Duration get() const { return under(seconds_.load(std::memory_order_relaxed)); }
  operator Duration() const { return get(); }

  friend constexpr TimeLimit operator+(TimeLimit one, TimeLimit other) {
    return {one.fixed_ + other.fixed_, one.shrinking_ + other.shrinking_,
            one.growing_ + other.growing_};
  }
  friend constexpr TimeLimit operator*(Duration::rep factor, TimeLimit limit) {
    return {factor * limit.fixed_, factor * limit.shrinking_, factor * limit.growing_};
  }
  friend constexpr TimeLimit operator/(TimeLimit limit, Duration::rep divisor) {
    return {limit.fixed_ / divisor, limit.shrinking_ / divisor, limit.growing_ / divisor};
  }
  friend constexpr TimeLimit operator-(TimeLimit one, TimeLimit other) { return one + -1 * other; }
  friend Duration::rep operator/(TimeLimit one, TimeLimit other) { return one.get() / other.get(); }
  friend Instant operator+(Instant time, TimeLimit limit) { return time + limit.get(); }
  friend Instant operator-(Instant time, TimeLimit limit) { return time - limit.get(); }
  friend bool operator==(TimeLimit one, TimeLimit other) { return one.get() == other.get(); }
  friend auto operator<=>(TimeLimit one, TimeLimit other) { return one.get() <=> other.get(); }

  /// Whether that holds under every deadline. Between these three, all limits are linear.
  friend constexpr bool is_shorter(TimeLimit one, TimeLimit other) {
    const auto holds = [&](Duration::rep seconds) { return (other - one).under(seconds) > 0ns; };
    return holds(least_seconds) && holds(usual_seconds) && holds(most_seconds);
  }

 private:
  static inline std::atomic<Duration::rep> seconds_ = usual_seconds;

  Duration fixed_{};
  Duration shrinking_{};  ///< What each `usual_seconds` of the deadline add, up to the usual one.
  Duration growing_{};    ///< The same beyond it.
};

/// A time-out that must outlast a harmless silence, and end before the deadline.
constexpr TimeLimit in_proportion(Duration usual) {
  return {0ns, usual, usual};
}
/// An interval or an allowance that must fit into a shorter deadline.
constexpr TimeLimit at_most(Duration usual) {
  return {0ns, usual, 0ns};
}
/// A patience that must outlast a longer harmless silence.
constexpr TimeLimit at_least(Duration usual) {
  return {usual, 0ns, usual};
}

/// A lasting pause or cut causes its errors within this.
inline constexpr TimeLimit error_deadline = in_proportion(TimeLimit::usual_seconds * 1s);
/// One of this length causes none.
inline constexpr TimeLimit harmless_silence = 2 * error_deadline / 5;
/// How long a machine, an agent or a rank may be silent before it is given up.
inline constexpr TimeLimit lease_duration = (harmless_silence + error_deadline) / 2;

}  // namespace orrery
