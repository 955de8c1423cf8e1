#pragma once

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <span>

namespace orrery::bench {

/// Times from 1 us to two minutes, to within 3%. Its counts add up over any number of ranks.
class Histogram {
 public:
  void add(double milliseconds) {
    const double place = per_doubling * std::log2(std::max(milliseconds / least_ms, 1.0));
    ++counts_[std::min(static_cast<std::size_t>(place), counts_.size() - 1)];
  }

  [[nodiscard]] std::span<double> counts() { return counts_; }
  [[nodiscard]] double total() const { return std::reduce(counts_.begin(), counts_.end()); }

  /// In milliseconds. Zero if it is empty.
  [[nodiscard]] double percentile(double percent) const {
    double left = total() * percent / 100;
    if (left == 0) return 0;
    double place = 0.5;
    for (const double count : counts_) {
      if ((left -= count) <= 0) break;
      ++place;
    }
    return least_ms * std::exp2(place / per_doubling);
  }

 private:
  static constexpr double least_ms = 1e-3;
  static constexpr std::size_t per_doubling = 16;

  std::array<double, 27 * per_doubling> counts_{};
};

}  // namespace orrery::bench
