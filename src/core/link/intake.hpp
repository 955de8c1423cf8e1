#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.hpp"

namespace orrery::core {

/// The slices that have come from one machine, and for how long any was under way.
struct Intake {
  void note(std::uint64_t length, Instant asked_at, Instant now) {
    bytes += length;
    busy += now - std::max(asked_at, landed_at);
    landed_at = now;
  }

  std::uint64_t bytes = 0;
  Duration busy{};
  Instant landed_at = Instant::min();
};

}  // namespace orrery::core
