#pragma once

#include <cstddef>
#include <span>

#include "faults/record.hpp"

namespace orrery::faults {

/// Finds out when bytes arrived in a buffer that began as all canary, with no call to Orrery.
///
/// The message's length is unknown until it completes, so the observer counts the pages that have
/// been written. If that count grows after a look, the transfer was unfinished at that look.
class BufferObserver {
 public:
  /// `now` must have been read before the call.
  void look(std::span<const std::byte> buffer, Time now);
  /// The time of the last look at which some of the bytes in `buffer` were missing, or zero.
  [[nodiscard]] Time last_incomplete(std::span<const std::byte> buffer) const;

 private:
  std::size_t written_pages_ = 0;
  Time last_look_ = 0;
  Time last_incomplete_ = 0;
};

}  // namespace orrery::faults
