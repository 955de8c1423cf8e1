// How many bytes may be under way at a time.
#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/pacing/rate_meter.hpp"

namespace orrery::core {

inline int pknob(const char* n, int d) { const char* c = getenv(n); return c ? atoi(c) : d; }
/// From here, round trips are worth saving at some cost in other things.
inline constexpr Duration long_round_trip = 4ms;

/// Whatever is under way beyond what the link holds waits in some queue, in front of halos, reads
/// and heartbeats. So the window follows how long bytes take to come back, not how many are lost.
class CongestionWindow {
 public:
  struct Limits {
    std::uint64_t least_bytes;
    std::uint64_t first_bytes;  ///< This and the next grow with the round trip.
    std::uint64_t most_bytes;
    Duration queueing;  ///< How much delay the window may cause.
    /// How much more for each halving of the window below the most. Of windows that share a queue,
    /// the smaller so grows while the larger shrinks. Otherwise a latecomer would never catch up.
    Duration leeway{};
    std::uint64_t least_bytes_if_overloaded = 0;  ///< If that is more.
    /// What `first_bytes` may grow to on a link that is not long, where a window soon opens anyway.
    std::uint64_t most_first_bytes = UINT64_MAX;
  };

  explicit constexpr CongestionWindow(Limits limits) : limits_(limits) {}

  [[nodiscard]] bool has_room() const { return used_bytes_ < window_bytes_; }
  [[nodiscard]] bool has_room_for(std::uint64_t bytes) const {
    return used_bytes_ + bytes < window_bytes_ || used_bytes_ == 0;
  }
  [[nodiscard]] std::uint64_t window_bytes() const { return window_bytes_; }
  [[nodiscard]] std::uint64_t used_bytes() const { return used_bytes_; }
  /// How much has been under way at once since the last rest, and has met no long wait.
  [[nodiscard]] std::uint64_t proven_bytes() const { return proven_bytes_; }
  [[nodiscard]] Duration round_trip() const { return round_trip_; }

  /// Before `take`. After a rest, others may be about to use the link too, so the window that was
  /// right for having it alone is no longer trusted.
  void wake(Instant now, Duration round_trip) {
    const bool rested = has_rested(now);
    woken_at_ = now;
    if (!rested) return;
    usual_queue_ = {};
    proven_bytes_ = 0;
    window_bytes_ = std::exchange(has_run_, true)
                        ? std::min(window_bytes_, fresh_window(round_trip))
                        : fresh_window(round_trip);
  }
  void note_overload(bool host_overloaded) { host_overloaded_ = host_overloaded; }
  void take(std::uint64_t bytes) {
    if (used_bytes_ == 0) rate_.begin_spell(woken_at_);
    used_bytes_ += bytes;
  }
  /// For bytes that have come back, before they are given back.
  void measure(std::uint64_t bytes, Instant now) { rate_.count(bytes, used_bytes_ <= bytes, now); }
  void give_back(std::uint64_t bytes) { used_bytes_ -= bytes; }
  void halve() { window_bytes_ = std::max(window_bytes_ / 2, limits_.least_bytes); }

  /// Probes wait in the queue that this window fills. Believing them would allow a longer queue,
  /// and so on without end. A rise is real only if it outlasts the window's shrinking to nothing,
  /// or is great and outlasts a rest. A clock that stood still will have made a long link look
  /// short.
  void note_round_trip(Instant now, Duration measured) {
    const bool was_idle = has_rested(now) && now - returned_at_ >= rest;
    if (was_idle && measured > std::max(2 * round_trip_, long_round_trip)) {
      round_trip_ = measured;
      has_run_ = false;
    }
    if (measured < round_trip_ || round_trip_ == 0ns || window_bytes_ == limits_.least_bytes) {
      round_trip_ = measured;
    }
  }

  /// For bytes that have come back, before they are given back. The reserve is the part of the
  /// window that they were not allowed to use.
  void returned(std::uint64_t bytes, Duration turnaround, std::uint64_t reserve = 0) {
    returned_at_ = woken_at_ + turnaround;
    // What was granted on the word of a round trip goes, if that turns out to be false.
    if (turnaround < round_trip_ / 2)
      window_bytes_ = std::min(window_bytes_, fresh_window(turnaround));
    round_trip_ = std::min(round_trip_, turnaround);
    if (used_bytes_ >= proven_bytes_ && !is_late(turnaround, round_trip_)) proven_bytes_ += bytes;
    resize(bytes, turnaround, round_trip_, reserve);
  }

  [[nodiscard]] bool is_late(Duration turnaround, Duration round_trip) const {
    return turnaround > target(round_trip);
  }

  /// Over a window's worth of bytes, the window at most halves, or doubles. It grows only while
  /// half of what may be used is in use.
  void resize(std::uint64_t bytes, Duration turnaround, Duration round_trip,
              std::uint64_t reserve = 0) {
    const Duration aim =
        std::max(target(round_trip), is_small_for_link() ? round_trip + waits_for_cores : 0ns);
    const Duration queued = turnaround - round_trip;
    average_in(bytes, queued);
    if (turnaround > aim) {
      const std::uint64_t excess = bytes * (turnaround - aim) / turnaround;
      window_bytes_ = std::max(window_bytes_ - std::min(excess, window_bytes_) / 2, floor_bytes());
    } else if (2 * used_bytes_ + reserve >= window_bytes_ && usual_queue_ <= aim - round_trip) {
      window_bytes_ =
          std::min(window_bytes_ + growth(bytes, std::max(queued, usual_queue_), aim - round_trip),
                   limits_.most_bytes + on_the_wire(round_trip));
    }
  }

 private:
  static inline const Duration rest = pknob("X_REST", 100) * 1ms;
  /// A long round trip may be a slow start of the job, and not a long link.
  static constexpr std::uint64_t most_on_trust = 2 * mebibyte;
  /// A window never shrinks below what has been seen to pass in this time. If it is late all the
  /// same, the hosts or jitter are the cause, and a smaller one would only carry less.
  static constexpr Duration blameless = 20ms;
  /// But the link may since have come to be shared with many, somewhere between the two ports.
  static constexpr std::uint64_t most_blameless = mebibyte;
  /// On an overloaded host, every round trip waits for several threads to get a core. A small
  /// window can't shorten those waits, and makes a transfer suffer more of them. So both limits
  /// rise.
  static constexpr Duration blameless_if_overloaded = 200ms;
  static constexpr std::uint64_t most_blameless_if_overloaded = 4 * mebibyte;
  /// A window that the link has lately carried in this time makes no longer a queue than that.
  /// The rest of its delay is taken for threads that wait for cores, which a smaller window would
  /// only meet more often.
  static inline const Duration short_queue = pknob("X_SHORT", 8000) * 1us;
  static inline const int qscale = pknob("X_QSCALE", 100);
  /// The link may have become slower, so even such a window gets no more delay than a halo can
  /// afford.
  static constexpr Duration waits_for_cores = 30ms;

  [[nodiscard]] bool is_small_for_link() const {
    return window_bytes_ < rate_.recent_bytes_per_second() / (1s / short_queue);
  }
  [[nodiscard]] std::uint64_t floor_bytes() const {
    const Duration time = host_overloaded_ ? blameless_if_overloaded : blameless;
    const std::uint64_t least =
        std::max(limits_.least_bytes, host_overloaded_ ? limits_.least_bytes_if_overloaded : 0);
    return std::clamp(rate_.bytes_per_second() / (1s / time), least,
                      host_overloaded_ ? most_blameless_if_overloaded : most_blameless);
  }
  [[nodiscard]] bool has_rested(Instant now) const {
    return now - woken_at_ >= rest && used_bytes_ == 0;
  }
  /// Over about as many bytes as are under way. Lanes overtake one another, so even in a long queue
  /// some slices are early, and growing on their word would keep it far longer than is allowed.
  void average_in(std::uint64_t bytes, Duration queued) {
    const double weight =
        static_cast<double>(bytes) / static_cast<double>(std::max(used_bytes_, bytes + 1));
    usual_queue_ += std::chrono::duration_cast<Duration>((queued - usual_queue_) * weight);
  }
  /// At 20 Gbit/s.
  static std::uint64_t on_the_wire(Duration round_trip) {
    return std::min<std::uint64_t>(round_trip / 1us * 2500, 64 * mebibyte);
  }
  [[nodiscard]] std::uint64_t fresh_window(Duration round_trip) const {
    const std::uint64_t bytes =
        limits_.first_bytes + std::min(on_the_wire(round_trip) / 12, most_on_trust);
    return round_trip > long_round_trip ? bytes : std::min(bytes, limits_.most_first_bytes);
  }
  /// It tails off as the queue nears what is allowed, or the window would keep overshooting.
  [[nodiscard]] static std::uint64_t growth(std::uint64_t bytes, Duration queued,
                                            Duration allowed) {
    return 2 * queued <= allowed ? bytes : 2 * bytes * (allowed - queued) / allowed;
  }
  [[nodiscard]] Duration target(Duration round_trip) const {
    const Duration least = round_trip + round_trip / 2 + limits_.queueing * qscale / 100;
    if (limits_.leeway == 0ns || window_bytes_ >= limits_.most_bytes) return least;
    const double halvings =
        std::log2(static_cast<double>(limits_.most_bytes) / static_cast<double>(window_bytes_));
    return least + std::chrono::duration_cast<Duration>(halvings * limits_.leeway * qscale / 100);
  }

  Limits limits_;
  std::uint64_t window_bytes_ = limits_.first_bytes;
  std::uint64_t used_bytes_ = 0;
  std::uint64_t proven_bytes_ = 0;
  Duration round_trip_{};
  Duration usual_queue_{};
  RateMeter rate_;
  Instant woken_at_{-1h};
  /// When the last bytes came back, once none is under way. On a slow link a single payload takes
  /// longer than a rest.
  Instant returned_at_{-1h};
  bool has_run_ = false;
  bool host_overloaded_ = false;
};

}  // namespace orrery::core
