// What the silence of one of this machine's own endpoints amounts to.
//
// Deadlines count from the endpoint's last pulse, whether or not its agent has run since. But a
// rank may have been paused together with its agent, so nothing is held against it until the agent
// has watched it for long enough to have seen a pulse.
#pragma once

#include <optional>
#include <utility>

#include "base/silence.hpp"
#include "core/timing.hpp"

namespace orrery::core {

class RankLiveness {
 public:
  /// The 2 s that must cause no error, and the time between two pulses.
  static constexpr TimeLimit overdue_silence = timing::overdue_silence;

  /// Attaching is the first sign of life.
  void attached(Instant now, Duration skipped) {
    attached_at_ = now;
    pulse_at_.reset();
    proven_silence_ = {};
    stopped_ = false;
    skipped_ = skipped;
  }
  /// Takes the host's latest look. `skipped` is how far the engine's clock is ahead of the host's.
  void observe(Instant now, Duration skipped, const Silence& silence) {
    const Duration skipped_meanwhile = skipped - std::exchange(skipped_, skipped);
    if (!pulse_at_) pulse_at_ = attached_at_;
    pulsed_ = silence.found_sign();
    if (pulsed_)
      pulse_at_ = std::max(*pulse_at_, now - silence.age_when_found() - skipped_meanwhile);
    const Duration age = now - *pulse_at_;
    proven_silence_ = silence.watched() >= timing::time_to_pulse ? age : silence.watched();
    stopped_ = silence.length() >= lease_duration ||
               (age >= longest_silence && silence.watched() >= time_after_waking);
    was_overdue_ |= overdue();
  }
  /// The endpoint runs again after it was declared stopped.
  void begin_new_life() { was_overdue_ = false; }

  /// Nothing if the host doesn't watch the endpoint.
  [[nodiscard]] std::optional<Instant> pulse_at() const { return pulse_at_; }
  [[nodiscard]] Duration proven_silence() const { return proven_silence_; }
  /// Whether the latest look has found a pulse, and a recent one.
  [[nodiscard]] bool runs(Instant now) const {
    return pulsed_ && now - pulse_at_.value_or(now) < recent;
  }
  [[nodiscard]] bool overdue() const { return proven_silence_ >= overdue_silence; }
  [[nodiscard]] bool was_overdue() const { return was_overdue_; }
  [[nodiscard]] bool stopped() const { return stopped_; }

 private:
  static constexpr TimeLimit recent = at_most(500ms);
  /// However the agent's own pauses fall, a rank is declared stopped by then, or this soon after
  /// the agent wakes. The contract allows 5 s and 0.5 s.
  static constexpr TimeLimit longest_silence = timing::longest_rank_silence;
  static constexpr TimeLimit time_after_waking = timing::rank_time_after_waking;

  Instant attached_at_;
  std::optional<Instant> pulse_at_;
  Duration skipped_{};
  Duration proven_silence_{};
  bool pulsed_ = false;
  bool stopped_ = false;
  bool was_overdue_ = false;  ///< In this life.
};

}  // namespace orrery::core
