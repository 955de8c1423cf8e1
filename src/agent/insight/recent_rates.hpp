#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <optional>
#include <utility>

#include "base/time.hpp"

namespace orrery::agent {

/// By how much some totals have grown in a second, of late. The last 10 s have 92% of the weight.
template <std::size_t count>
class RecentRates {
 public:
  using Totals = std::array<double, count>;

  void note(Instant now, const Totals& totals) {
    const Totals before = std::exchange(totals_, totals);
    const std::chrono::duration<double> span = now - std::exchange(at_, now).value_or(now);
    if (span <= 0s) return;
    const double weight = 1 - std::exp(-span / memory);
    weight_ = std::lerp(weight_, 1.0, weight);
    for (std::size_t index = 0; index < count; ++index) {
      const double rate = std::max(totals[index] - before[index], 0.0) / span.count();
      rates_[index] = std::lerp(rates_[index], rate, weight / weight_);
    }
  }

  [[nodiscard]] const Totals& rates() const { return rates_; }
  /// Whether they rest on 3 s or more.
  [[nodiscard]] bool are_settled() const { return weight_ > 0.5; }

 private:
  static constexpr Duration memory = 4s;

  std::optional<Instant> at_;
  Totals totals_{};
  Totals rates_{};
  double weight_ = 0;
};

}  // namespace orrery::agent
