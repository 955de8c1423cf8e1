// What a thread that waits in the library does between two looks at its completions.
//
//   spin --> yield --> sleep
//
// It goes to sleep early if another thread turns out to want its core.
#pragma once

#include <cstdint>
#include <utility>

#include "base/time.hpp"
#include "wire/core_layout.hpp"

namespace orrery::rank {

/// Whether the calling thread has called `sleep_in_waits`.
inline constinit thread_local bool sleeps_in_waits = false;

class WaitPolicy {
 public:
  enum class Move : std::uint8_t { spin, yield, sleep };

  /// Each is counted from the start of the wait.
  struct Times {
    Duration yield_after;
    Duration sleep_after;
    Duration offer_core_after;
  };

  static Times times_for(wire::CoreLayout layout) {
    switch (layout) {
      // The agent needs a rank's core only for blocks. A wait for a small operation is shorter than
      // a millisecond, so no copy delays its end.
      case wire::CoreLayout::spare: return {20us, 20ms, 1ms};
      // The answer may need this very core, which is slow to wake once it has been idle.
      // A neighbour's answer comes sooner than the core could be lent and had back.
      case wire::CoreLayout::full: return {100us, 20ms, 2us};
      default: return {2us, 2us, 0us};
    }
  }

  WaitPolicy(Instant now, wire::CoreLayout layout)
      : times_(times_for(layout)), start_(now), looked_at_(now) {}

  Move next(Instant now) {
    const Duration away = now - std::exchange(looked_at_, now);
    const bool has_lent = std::exchange(has_lent_, false);
    if (now - start_ >= times_.sleep_after ||
        (last_ == Move::yield && away >= long_yield && !has_lent))
      last_ = Move::sleep;
    if (last_ == Move::spin && now - start_ >= times_.yield_after) last_ = Move::yield;
    return last_;
  }

  /// For a `Move::yield`. One that would only reach the agent's polling thread costs two switches,
  /// and so is seldom made.
  bool should_yield(bool polling_thread_is_ready) {
    if (polling_thread_is_ready && looked_at_ - yielded_at_ < times_.yield_after) return false;
    yielded_at_ = looked_at_;
    return true;
  }

  /// The thread has lent its core since the last move, which explains any absence.
  void note_loan() { has_lent_ = true; }

  /// Whether the agent may now count the thread's core as idle.
  [[nodiscard]] bool offers_core() const {
    return last_ == Move::sleep || looked_at_ - start_ >= times_.offer_core_after;
  }

 private:
  /// A yield that took this long went to another thread.
  static constexpr Duration long_yield = 200us;

  Times times_;
  Instant start_;
  Instant looked_at_;
  Instant yielded_at_;
  Move last_ = Move::spin;
  bool has_lent_ = false;
};

}  // namespace orrery::rank
