// From the first envelope of a machine that goes back from a rank, until that machine starts over.
#pragma once

#include <cstdint>

namespace orrery::core {

struct Backpressure {
  /// The receives with lower serials have turned down each message that has gone back, so they may
  /// take one that was sent in order behind those.
  std::uint64_t first_late_serial = 0;
  bool invited = false;  ///< To start over.
};

}  // namespace orrery::core
