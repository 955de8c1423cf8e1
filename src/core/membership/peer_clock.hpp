// Another machine's clock, compared with this one's to find out whether this one has stood still.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/error_deadline.hpp"
#include "core/agent_clock.hpp"

namespace orrery::core {

class PeerClock {
 public:
  /// The peer read `uptime_ms` when it answered a ping that was sent at `pinged_at`. The engine's
  /// clock has not skipped since then.
  void compare(const AgentClock& own, Instant pinged_at, std::uint32_t uptime_ms) {
    compared_at_ = pinged_at;
    skipped_before_ = own.skipped();
    uptime_ms_ = uptime_ms;
  }

  /// How much time this machine must have missed, if a heartbeat with that reading is here by
  /// `now`. A slow answer, a late heartbeat and a pause of the peer can all only make the result
  /// smaller.
  [[nodiscard]] Duration time_missed(const AgentClock& own, Instant now,
                                     std::uint32_t uptime_ms) const {
    const Duration skipped = own.skipped() - skipped_before_;
    if (now - skipped - compared_at_ > comparison_lifetime || skipped >= most_missed) return {};
    const Duration missed = lead(now, uptime_ms);
    return missed >= least_missed ? std::min<Duration>(missed, most_missed) : Duration{};
  }

  [[nodiscard]] bool is_known() const { return compared_at_ != never; }
  /// How much more time has passed there than here, from the comparison to that reading and `now`.
  [[nodiscard]] Duration lead(Instant now, std::uint32_t uptime_ms) const {
    return static_cast<std::int32_t>(uptime_ms - uptime_ms_) * 1ms - (now - compared_at_);
  }

 private:
  static constexpr Instant never{-1h};
  /// A neighbour answers again within this. An older comparison would leave it open when the pause
  /// was, and so whether it belongs to a silence that is being timed now.
  static constexpr TimeLimit comparison_lifetime = at_most(650ms);
  static constexpr TimeLimit least_missed = at_most(50ms);
  /// Every deadline has passed by then, so a longer pause makes no difference.
  static constexpr TimeLimit most_missed = in_proportion(10s);

  Instant compared_at_ = never;
  Duration skipped_before_{};
  std::uint32_t uptime_ms_ = 0;
};

}  // namespace orrery::core
