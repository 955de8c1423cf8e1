// How long another process of this machine has shown no sign of life.
#pragma once

#include <algorithm>

#include "base/error_deadline.hpp"

namespace orrery {

/// While the watcher itself doesn't run, perhaps the whole machine doesn't, so such a gap alone
/// must accuse nobody. But left out altogether, a harmless pause would put a loss off past its
/// deadline. So gaps count, less a discount, and never for the last second of a lease.
class Silence {
 public:
  /// The watcher means to look every `interval`.
  explicit constexpr Silence(Duration interval) : interval_(interval) {}

  /// A look, `elapsed` after the last, has found nothing new.
  void continues(Duration elapsed) {
    found_sign_ = false;
    watched_ += std::min(elapsed, interval_);
    // After a longer gap, the watcher is the one that has been given up.
    if (elapsed > interval_ && elapsed < lease_duration) missed_ += elapsed - interval_;
  }
  /// It has found a new sign, which claims to be that old.
  void begins(Duration elapsed, Duration age) {
    found_sign_ = true;
    watched_ = missed_ = {};
    age_when_found_ = std::clamp(age, Duration{}, elapsed);
    if (elapsed < lease_duration) missed_ = age_when_found_;
  }

  [[nodiscard]] Duration length() const {
    return watched_ + std::clamp<Duration>(missed_ - discount, Duration{}, lease_duration - grace);
  }
  /// Whether the latest look has found a new sign.
  [[nodiscard]] bool found_sign() const { return found_sign_; }
  /// For how long the watcher has been looking in vain.
  [[nodiscard]] Duration watched() const { return watched_; }
  /// How old the latest sign was when the watcher found it.
  [[nodiscard]] Duration age_when_found() const { return age_when_found_; }

 private:
  static constexpr TimeLimit grace = at_most(1s);
  /// A harmless pause of the machine, and then one of the process, last 4 s and a pulse.
  static constexpr TimeLimit discount = in_proportion(700ms);

  Duration interval_;
  Duration watched_{};
  Duration missed_{};
  Duration age_when_found_{};
  bool found_sign_ = true;
};

}  // namespace orrery
