// Local health, after Lifeguard (Dadgar et al., 2018): an agent that is behind with its own work
// may have left a pong unread or a ping unsent, so it is slower to give a machine up.
#pragma once

#include "core/membership/absence.hpp"

namespace orrery::core {

class LocalHealth {
 public:
  explicit LocalHealth(const Environment& environment) : environment_(environment) {}

  /// Comes first in each tick.
  void note_tick() {
    const Instant now = environment_.host_now();
    lateness_ = now - std::exchange(ticked_at_, now) - tick_interval;
    // A longer pause is not harmless, and has rules of its own in absence.hpp.
    if (lateness_ > timing::harmless_silence) lateness_ = {};
    if (lateness_ < worst_lateness_ && now - worst_at_ < memory) return;
    worst_lateness_ = lateness_;
    worst_at_ = now;
  }

  /// Whether the agent's ticks have lately come at half their rate or less.
  [[nodiscard]] bool is_behind() const { return worst_lateness_ >= tick_interval; }

  /// For a lease that has run out: whether the agent's own delay may be the cause, and the deadline
  /// leaves time to find out.
  [[nodiscard]] bool excuses(const Machine& machine) const {
    if (!is_behind()) return false;
    const Instant now = environment_.now;
    // A tick comes before the input, so the pong may be waiting in the socket.
    if (lateness_ >= tick_interval && !machine.lease.expired(now - lateness_ - tick_interval))
      return true;
    return !machine.has_silent_member && now < machine.gossip.answered_for + timing::last_resort &&
           !machine.lease.expired(now - 2 * worst_lateness_);
  }

 private:
  static constexpr Duration memory = 1s;

  const Environment& environment_;
  Instant ticked_at_ = environment_.host_now();
  Duration lateness_{};  ///< Of the present tick.
  Duration worst_lateness_{};
  Instant worst_at_;
};

}  // namespace orrery::core
