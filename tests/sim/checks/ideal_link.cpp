#include "sim/checks/ideal_link.hpp"

#include <algorithm>
#include <cmath>
#include <queue>

namespace orrery::sim {

std::size_t IdealLink::add(Instant start, std::uint64_t length) {
  flows_.push_back({start, length});
  return flows_.size() - 1;
}

/// `served` counts the bytes that a flow would have been given, had it always been under way. So a
/// flow ends when that count has grown by its length.
void IdealLink::schedule() {
  using Goal = std::pair<double, std::size_t>;
  std::priority_queue<Goal, std::vector<Goal>, std::greater<>> under_way;
  double served = 0;
  Instant now;
  const auto run_until = [&](Instant until) {
    for (; !under_way.empty(); under_way.pop()) {
      const auto [goal, index] = under_way.top();
      const auto sharers = static_cast<double>(under_way.size());
      const Instant end = now + time_for((goal - served) * sharers);
      if (end > until) {
        served += (until - now) / 1.0us * bytes_per_microsecond_ / sharers;
        break;
      }
      served = goal;
      flows_[index].end = now = end;
    }
    now = until;
  };
  for (std::size_t index = 0; index < flows_.size(); ++index) {
    run_until(flows_[index].start);
    under_way.emplace(served + static_cast<double>(flows_[index].length), index);
  }
  run_until(Instant::max());
}

Duration IdealLink::wire_time(std::size_t index) const {
  const Flow& own = flows_[index];
  std::uint64_t bytes = 0;
  Duration handling{};
  for (const Flow& other : flows_) {
    if (other.start > own.end) break;
    if (other.end < own.start) continue;
    bytes += std::min(other.length, own.length);
    handling += 1us;
  }
  return time_for(static_cast<double>(bytes)) + handling;
}

Duration IdealLink::time_for(double bytes) const {
  return std::llround(1000 * std::max(bytes, 0.0) / bytes_per_microsecond_) * 1ns;
}

}  // namespace orrery::sim
