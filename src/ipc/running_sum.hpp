#pragma once

#include "base/checksum.hpp"

namespace orrery::ipc {

/// The checksum of a stretch of a rank's memory, which the agent and the rank's couriers extend in
/// turn. It may be ahead of what has been sent, since a socket can refuse bytes that were summed.
struct RunningSum {
  std::uint32_t value = 0;
  std::uint64_t end = 0;  ///< The address in the rank up to which `value` reaches.

  /// Adds those of `bytes` that lie beyond `end`. They belong at `address`, which is not beyond it.
  void add(std::uint64_t address, ByteView bytes) {
    if (address + bytes.size() <= end) return;
    value = checksum(bytes.subspan(end - address), value);
    end = address + bytes.size();
  }
};

}  // namespace orrery::ipc
