// What an agent knows of its own pauses.
//
// A pause usually shows as a gap between two ticks. But the clock of a virtual machine may stand
// still with it, and then only another machine's heartbeat can show the pause. The engine's clock
// skips the missing time, so that both kinds of pause have the same effect on every deadline.
#pragma once

#include <algorithm>

#include "base/error_deadline.hpp"

namespace orrery::core {

class AgentClock {
 public:
  /// How far the engine's clock is ahead of the host's.
  [[nodiscard]] Duration skipped() const { return skipped_; }

  /// The clock has stood still for that long, and the engine's time was `now` before the skip.
  void skip(Instant now, Duration missing) {
    // Heartbeats that have waited in the socket each show only a part of one pause.
    if (now - woke_at_ >= time_to_be_told) paused_at_ = now - time_to_be_told;
    skipped_ += missing;
    woke_at_ = skipped_to_ = now + missing;
  }
  void note_tick(Instant previous, Instant now) {
    if (now - std::max(previous, woke_at_) < least_pause) return;
    paused_at_ = previous;
    woke_at_ = now;
  }
  /// After the latest pause, the agent has read no input until then.
  void note_inputs_held_until(Instant until) { held_until_ = until; }

  /// The start and end of the latest pause.
  [[nodiscard]] Instant paused_at() const { return paused_at_; }
  [[nodiscard]] Instant woke_at() const { return woke_at_; }
  /// Since when the input that is read now may have been waiting. Deadlines count from there.
  [[nodiscard]] Instant inputs_since(Instant now) const {
    return now - std::max(woke_at_, held_until_) < time_to_catch_up ? paused_at_ : now;
  }
  /// A skip rests on one machine's word, so the others get a moment to answer before they are lost.
  [[nodiscard]] bool has_just_skipped(Instant now) const {
    return now - skipped_to_ < time_to_answer;
  }
  [[nodiscard]] bool has_skipped_since(Instant then) const { return then < skipped_to_; }

 private:
  static constexpr TimeLimit least_pause = at_most(250ms);
  /// Neighbours that have lost a machine still ping it this often.
  static constexpr TimeLimit time_to_be_told = at_most(300ms);
  static constexpr TimeLimit time_to_catch_up = at_most(100ms);
  static constexpr TimeLimit time_to_answer = at_most(90ms);

  Duration skipped_{};
  Instant paused_at_{-1h};
  Instant woke_at_{-1h};
  Instant held_until_{-1h};
  Instant skipped_to_{-1h};
};

}  // namespace orrery::core
