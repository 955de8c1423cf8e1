#pragma once

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

#include "base/time.hpp"

namespace orrery::bench {

inline double in_seconds(Duration span) {
  return std::chrono::duration<double>(span).count();
}
inline double in_milliseconds(Duration span) {
  return 1e3 * in_seconds(span);
}
inline double in_microseconds(Duration span) {
  return 1e6 * in_seconds(span);
}

class Samples {
 public:
  void add(double value) { values_.push_back(value); }
  [[nodiscard]] const std::vector<double>& values() const { return values_; }

  /// The smallest sample that `percent` in a hundred don't exceed. Zero if there are none.
  [[nodiscard]] double percentile(std::size_t percent) const {
    if (values_.empty()) return 0;
    return in_order()[(values_.size() * percent + 99) / 100 - 1];
  }
  [[nodiscard]] double median() const { return percentile(50); }
  /// For durations that follow one another: half of the time went on samples at least this long.
  /// Unlike the median, it is not swayed by the many that fit into a short calm.
  [[nodiscard]] double median_by_time() const {
    const std::vector<double> sorted = in_order();
    double left = std::accumulate(sorted.begin(), sorted.end(), 0.0) / 2;
    const auto middle =
        std::ranges::find_if(sorted, [&](double value) { return (left -= value) <= 0; });
    return middle != sorted.end() ? *middle : 0;
  }

 private:
  [[nodiscard]] std::vector<double> in_order() const {
    std::vector<double> sorted = values_;
    std::ranges::sort(sorted);
    return sorted;
  }

  std::vector<double> values_;
};

}  // namespace orrery::bench
