// How long a pong takes on a path with no queue.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace orrery::core {

/// Samples are often too long, so the estimate drops at once and rises slowly. They are too short
/// only if the clock stood still meanwhile, so the next ping to be sent may undo a drop.
class RoundTrip {
 public:
  void sample(Instant pinged_at, Instant now) {
    // A tick reads the clock once, and may both send a ping and find its pong.
    if (now == pinged_at) return;
    if (now - pinged_at <= longest_queue) last_sample_ = now - pinged_at;
    if (pinged_at >= sampled_at_) {
      // No path is so long, so not even a link's second sample may undo a drop with that.
      const bool held_up = now - pinged_at > longest_path;
      const Duration usual = held_up ? latest_ : std::max(latest_, before_);
      if (!held_up) before_ = latest_;
      latest_ = usual + usual / 4;
    }
    latest_ = std::min(latest_, now - pinged_at);
    sampled_at_ = now;
  }

  /// Zero until it has been measured.
  [[nodiscard]] Duration value() const { return latest_ == unknown ? 0ns : latest_; }
  /// With the queues that the last pong has met, which may have filled since the one before.
  [[nodiscard]] Duration with_queues() const { return std::max(value(), last_sample_); }

 private:
  static constexpr Duration unknown = 1h;
  static constexpr Duration longest_path = 250ms;
  /// A pong that takes longer has more likely waited for a paused agent.
  static constexpr Duration longest_queue = 500ms;

  Duration last_sample_{};
  Duration latest_ = unknown;
  Duration before_ = unknown;
  Instant sampled_at_ = Instant::min();
};

}  // namespace orrery::core
