// Tells a thread that waits by testing in a loop from one that tests between pieces of compute.
//
// A streak is a run of fruitless tests with next to nothing between them. One pass over many
// requests is a streak too, so a thread lends its core only in a streak that is well longer than
// the last which ended in compute. Its loans are short, and grow rarer as the streak goes on,
// because the loop may be doing some work of its own.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.hpp"

namespace orrery::rank {

class PollPolicy {
 public:
  static constexpr Duration loan_time = 50us;

  /// Counts a fruitless test. True if `should_lend` is to be asked, which needs the clock.
  bool count_miss() { return ++misses_ % misses_per_look == 0; }

  bool should_lend(Instant now) {
    if (now - std::exchange(looked_at_, now) > longest_look_interval) {
      if (looks_ > 0) looks_before_compute_ = std::min(looks_, most_looks_before_lending);
      looks_ = 0;
      return false;
    }
    if (looks_++ == 0) streak_began_at_ = next_loan_at_ = now;
    return looks_ > 2 * looks_before_compute_ && now >= next_loan_at_;
  }

  [[nodiscard]] Duration length_of_streak() const { return looked_at_ - streak_began_at_; }

  /// The time since the last look was no compute.
  void note_absence(Instant until) { looked_at_ = until; }
  void note_end_of_loan(Instant now) {
    looked_at_ = now;
    next_loan_at_ = now + std::min((now - streak_began_at_) / 16, longest_loan_interval);
  }

  /// A test has succeeded. If that ends a streak, the thread was waiting for it.
  void note_hit() {
    if (std::exchange(looks_, 0) > looks_before_compute_) looks_before_compute_ /= 2;
  }

 private:
  static constexpr std::uint32_t misses_per_look = 4;
  static constexpr Duration longest_look_interval = misses_per_look * 1us;
  static constexpr Duration longest_loan_interval = 4 * loan_time;
  static constexpr std::uint32_t most_looks_before_lending = 1024;

  std::uint32_t misses_ = 0;
  std::uint32_t looks_ = 0;  ///< In the present streak.
  std::uint32_t looks_before_compute_ = 0;
  Instant looked_at_;
  Instant streak_began_at_;
  Instant next_loan_at_;
};

}  // namespace orrery::rank
