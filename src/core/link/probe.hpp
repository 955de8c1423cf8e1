// Finds a cut of the stream alone on an idle link, for the operations that wait for the other
// machine.
//
// A lease is kept by datagrams, and an idle stream has nothing to time. So it is given something: a
// repeated acknowledgement. Only the network has to answer that, so a slow agent does no harm.
#pragma once

#include <cstdint>
#include <optional>
#include <utility>

#include "base/error_deadline.hpp"

namespace orrery::core {

class Probe {
 public:
  /// This and the longest stall together are within the deadline.
  static constexpr TimeLimit interval = at_most(300ms);
  /// For an agent with many links. The stall that may follow is shorter by the difference.
  static constexpr TimeLimit long_interval = at_most(1200ms);

  /// For each tick. After every `period` in which nothing has come, gives how overdue a probe is.
  std::optional<Duration> falls_due(std::uint64_t received, Duration gap, Duration period) {
    quiet_for_ = std::exchange(received_, received) == received ? quiet_for_ + gap : 0ns;
    if (quiet_for_ < period) return std::nullopt;
    return std::exchange(quiet_for_, {}) - interval;
  }

  /// Whether the network has delivered more on the present connection than at the last look.
  bool sees_delivery(std::uint64_t delivered) {
    return std::exchange(delivered_, delivered) < delivered;
  }
  /// For a new probe or connection, whose first look has nothing to compare with.
  void start_over() { delivered_ = UINT64_MAX; }

  bool is_under_way = false;

 private:
  std::uint64_t delivered_ = UINT64_MAX;
  std::uint64_t received_ = 0;
  Duration quiet_for_{};
};

}  // namespace orrery::core
