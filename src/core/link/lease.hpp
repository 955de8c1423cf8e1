// Evidence that another machine can hear this one, and answer.
#pragma once

#include <algorithm>

#include "core/link/round_trip.hpp"
#include "core/timing.hpp"

namespace orrery::core {

/// A lease runs from when a ping was sent, not from when its pong came back. So it ends on a
/// cut in either direction, and nothing that waited in a socket during a pause can prolong it.
class Lease {
 public:
  static constexpr TimeLimit renewal_interval = timing::renewal_interval;
  static constexpr TimeLimit retry_interval = at_most(100ms);
  static constexpr TimeLimit brisk_interval = at_most(150ms);
  static constexpr TimeLimit patient_interval = at_most(400ms);
  static constexpr TimeLimit suspicion_age = timing::suspicion_age;
  static constexpr std::uint32_t suspicion_count = 4;
  static constexpr std::uint32_t early_tries = 6;
  /// A prolonged lease still ends no later than one that the news has started.
  static constexpr TimeLimit prolongation = renewal_interval;

  /// A new lease starts out due for renewal, or older if it is wanted `since` an earlier time.
  void start(Instant now, Instant since = Instant::max()) {
    if (!held_) unanswered_ = 0;
    confirmed_at_ = std::max(confirmed_at_, std::min(now - renewal_interval, since));
    held_ = true;
    hurried_ = false;
  }
  /// For a machine that may have been gone for two seconds already. This is the shortest lease that
  /// outlasts a harmless silence, so its first pings come quickly.
  void start_in_a_hurry(Instant now, Instant since = Instant::max()) {
    start(now, std::min(now - suspicion_age, since));
    hurried_ = true;
  }
  void stop() { held_ = false; }

  void pinged(Instant now) {
    pinged_at_ = now;
    ++unanswered_;
  }

  /// A rank there may have stopped `rank_silence` ago. Should its machine fail before it can say
  /// so, the lease must end within the deadline of that stop. It still outlasts a harmless silence,
  /// since an endpoint that is silent for more than 2.2 s is listed as a Failure instead.
  void confirm(Instant pinged_at, Duration rank_silence = {}) {
    const Duration doubt = std::max<Duration>(rank_silence - timing::silence_afforded, Duration{});
    answered_at_ = std::max(answered_at_, pinged_at);
    confirmed_at_ = std::max(confirmed_at_, pinged_at - doubt);
    unanswered_ = 0;
    hurried_ = false;
  }
  /// Others have had answers that are as good as a confirmation at `confirmed_at`.
  void confirm_by_hearsay(Instant now, Instant confirmed_at) {
    if (confirmed_at <= confirmed_at_) return;
    confirmed_at_ = confirmed_at;
    if (!due(now)) unanswered_ = 0;
  }
  /// The agent at either end has fallen behind, or a queue between them has.
  void note_delay(Instant now) { delayed_at_ = now; }
  void note_round_trip(Instant pinged_at, Instant now) {
    if (now - pinged_at > 2 * round_trip() + tick_interval) note_delay(now);
    round_trip_.sample(pinged_at, now);
  }

  /// After `confirm`. Puts off the renewal and the end alike, so a silence has the same slack.
  void prolong(Instant pinged_at) {
    confirmed_at_ = std::max(confirmed_at_, pinged_at + prolongation);
  }

  /// For time that has passed, though the engine's clock has left it out.
  void backdate(Duration time) { confirmed_at_ -= time; }

  [[nodiscard]] bool held() const { return held_; }
  [[nodiscard]] Duration age(Instant now) const { return now - confirmed_at_; }
  [[nodiscard]] bool due(Instant now) const { return age(now) >= renewal_interval; }
  [[nodiscard]] bool wants_ping(Instant now, Duration retry) const {
    return due(now) && now - pinged_at_ >= retry;
  }
  /// For one who needs to know of every lull, however new the lease is.
  [[nodiscard]] bool allows_extra_ping(Instant now) const {
    return now - pinged_at_ >= (is_one_of_many ? patient_interval : retry_interval);
  }
  /// Whether a ping is worth sending along with a pong.
  [[nodiscard]] bool ageing(Instant now) const { return age(now) > 0ns && unanswered_ == 0; }
  /// A machine that is only slow has to answer every ping, so they come quickly just where
  /// that decides something: at the end, and at the start, or a few lost datagrams and a harmless
  /// cut would add up to a loss. A `watcher` must also have enough in time to raise suspicion.
  [[nodiscard]] Duration retry_after(Instant now, bool watcher) const {
    if (age(now) >= timing::last_chance_age)
      return is_one_of_many ? 2 * retry_interval : retry_interval;
    if (is_one_of_many) return unanswered_ < suspicion_count ? brisk_interval : patient_interval;
    if (unanswered_ >= early_tries) return patient_interval;
    return watcher || hurried_ ? retry_interval : brisk_interval;
  }
  /// Whether the machine answers at present.
  [[nodiscard]] bool fresh(Instant now) const {
    return now - std::max(confirmed_at_, answered_at_) < suspicion_age && !ignored();
  }
  /// Whether pongs keep coming, and there has been no delay in that last stretch of time.
  [[nodiscard]] bool has_been_prompt(Instant now, Duration stretch) const {
    return now - delayed_at_ >= stretch && now - answered_at_ < suspicion_age + round_trip();
  }
  [[nodiscard]] std::uint32_t unanswered() const { return unanswered_; }
  [[nodiscard]] bool ignored() const { return unanswered_ >= 2; }
  /// Counting pings keeps this machine's own pause from casting suspicion.
  [[nodiscard]] bool suspect(Instant now) const {
    return age(now) >= suspicion_age && unanswered_ >= suspicion_count;
  }
  [[nodiscard]] bool expired(Instant now) const { return age(now) >= lease_duration; }
  /// Zero until it has been measured.
  [[nodiscard]] Duration round_trip() const { return round_trip_.value(); }
  [[nodiscard]] Duration round_trip_with_queues() const { return round_trip_.with_queues(); }

  /// As in `Links::spares_peers`, but never for a neighbour, whose silence is news.
  bool is_one_of_many = false;

 private:
  Instant confirmed_at_{-1h};
  Instant pinged_at_{-1h};
  Instant answered_at_{-1h};
  Instant delayed_at_{-1h};
  RoundTrip round_trip_;
  std::uint32_t unanswered_ = 0;
  bool held_ = false;
  bool hurried_ = false;
};

}  // namespace orrery::core
