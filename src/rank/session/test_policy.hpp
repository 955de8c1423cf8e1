// What a thread does with its core when a test has failed.
//
// It lends the core whenever the agent has work, however long ago its last test was. The one
// exception is a thread that spends much of its time in long stretches without a call, and has just
// computed for longer than a loan takes. Its steps are far longer than the agent's batches, which
// do the same work in less time. journal/brief-loans.md has the figures.
#pragma once

#include <algorithm>
#include <utility>

#include "base/time.hpp"

namespace orrery::rank {

class TestPolicy {
 public:
  void note_miss(Instant now) {
    const Duration gap = note_call(now);
    if (gap >= loan_time) computed_at_ = now;
    if (gap >= shortest_work) worked_at_ = now;
    has_tested_ = true;
  }
  void note_hit() { worked_at_ = left_at_; }
  /// The stretch before it counts, as a step's tests may all be over before its longest.
  void note_wait(Instant start, Instant end) {
    note_call(start);
    note_absence(end);
    has_tested_ = false;
  }
  /// The thread has been off its core, which is no compute.
  void note_absence(Instant until) { left_at_ = until; }
  void forget_tests() { has_tested_ = false; }

  [[nodiscard]] bool has_tested() const { return has_tested_; }
  /// Whether it has lately spent a fifth of its time in long stretches without a call.
  [[nodiscard]] bool overlaps() const { return left_at_ < overlaps_until_; }
  /// One pass over some requests is over before this turns true.
  [[nodiscard]] bool may_lend() const {
    return !overlaps() || left_at_ - computed_at_ >= loan_time;
  }
  /// Whether it has done nothing but test for a while. Its core is then free for any other work
  /// too.
  [[nodiscard]] bool is_idle() const { return left_at_ - worked_at_ >= 2 * loan_time; }

 private:
  /// Two switches and a round.
  static constexpr Duration loan_time = 25us;
  /// The agent has found any work by itself in this time.
  static constexpr Duration long_stretch = 1ms;
  static constexpr Duration longest_memory = 2s;
  static constexpr Duration shortest_work = 3us;

  Duration note_call(Instant now) {
    const Instant before = std::exchange(left_at_, now);
    const Duration gap = now - before;
    if (gap < long_stretch) return gap;
    if (has_tested_) {
      overlaps_until_ = std::max(overlaps_until_, now + std::min(4 * gap, longest_memory));
    } else if (before < overlaps_until_) {
      // Work between a wait and the next posts, such as a program's start, says nothing.
      overlaps_until_ += gap;
    }
    return gap;
  }

  Instant left_at_;
  Instant worked_at_;
  Instant computed_at_;
  Instant overlaps_until_;
  bool has_tested_ = false;  ///< Since its last wait.
};

/// The calling thread's.
[[gnu::tls_model("initial-exec")]] inline constinit thread_local TestPolicy test_policy;

}  // namespace orrery::rank
