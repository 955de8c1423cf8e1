// Local health, after Lifeguard (Dadgar et al., 2018): an agent that is behind with its own work
// may have left a pong unread or a ping unsent, so it is slower to give a machine up.
#pragma once

#include "core/membership/absence.hpp"

#include "base/error_deadline.hpp"

namespace orrery::core {

class LocalHealth {
 public:
  explicit LocalHealth(const Environment& environment) : environment_(environment) {}

  /// A heartbeat has waited this long, on its way and in the socket.
  void note_heartbeat(Duration wait) {
    shortest_wait_ = heartbeats_++ == 0 ? wait : std::min(shortest_wait_, wait);
  }

  /// Comes first in each tick.
  void note_tick() {
    const Instant now = environment_.host_now();
    lateness_ = now - std::exchange(ticked_at_, now) - tick_interval;
    // A longer pause is not harmless, and has rules of its own in absence.hpp.
    if (lateness_ > timing::harmless_silence) lateness_ = {};
    // As in CoDel, a queue is standing only if even the quickest of many has had to wait in it.
    const bool has_queue = std::exchange(heartbeats_, 0) >= heartbeats_that_show_a_queue &&
                           shortest_wait_ <= timing::harmless_silence;
    const Duration delay = std::max(lateness_, has_queue ? shortest_wait_ : 0ns);
    if (delay < worst_delay_ && now - worst_at_ < memory) return;
    worst_delay_ = delay;
    worst_at_ = now;
  }

  /// Whether the agent's ticks, or its reading of heartbeats, have lately been a tick late.
  [[nodiscard]] bool is_behind() const { return worst_delay_ >= tick_interval; }

  /// For a lease that has run out: whether the agent's own delay may be the cause, and the deadline
  /// leaves time to find out.
  [[nodiscard]] bool excuses(const Machine& machine) const {
    if (!is_behind()) return false;
    const Instant now = environment_.now;
    // A tick comes before the input, so the pong may be waiting in the socket.
    if (lateness_ >= tick_interval && !machine.lease.expired(now - lateness_ - tick_interval))
      return true;
    return !machine.has_silent_member && now < machine.gossip.answered_for + timing::last_resort &&
           !machine.lease.expired(now - 2 * worst_delay_);
  }

 private:
  static constexpr TimeLimit memory = at_most(1s);
  static constexpr std::size_t heartbeats_that_show_a_queue = 16;

  const Environment& environment_;
  Instant ticked_at_ = environment_.host_now();
  Duration lateness_{};  ///< Of the present tick.
  Duration worst_delay_{};
  Instant worst_at_;
  std::size_t heartbeats_ = 0;  ///< Since the last tick.
  Duration shortest_wait_{};
};

}  // namespace orrery::core
