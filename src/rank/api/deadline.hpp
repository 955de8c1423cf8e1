#pragma once

#include <algorithm>

#include "base/time.hpp"
#include "orrery/orrery.hpp"

namespace orrery::rank {

/// When a wait ends. The two common ones, never and at once, cost no look at the clock.
class Deadline {
 public:
  explicit Deadline(Timeout timeout) {
    constexpr Timeout century = 24h * 365 * 100;
    if (timeout >= century) {
      end_ = Instant::max();
    } else if (timeout > Timeout::zero()) {
      end_ = Clock::now() + timeout;
    }
  }

  [[nodiscard]] bool immediate() const { return end_ == Instant{}; }
  [[nodiscard]] Duration left(Instant now = Clock::now()) const {
    return std::max(end_ - now, Duration::zero());
  }
  [[nodiscard]] bool passed(Instant now = Clock::now()) const { return now >= end_; }

 private:
  Instant end_;
};

}  // namespace orrery::rank
