// Asking for all the cache lines of a payload at once, so that their misses overlap.
#pragma once

#include <algorithm>

#include "base/bytes.hpp"

namespace orrery {

inline void prefetch_bytes(ByteView bytes) {
  if (bytes.empty()) return;
  for (std::size_t offset = 0; offset < bytes.size(); offset += cache_line_bytes)
    prefetch_line(&bytes[offset]);
  prefetch_line(&bytes.back());
}

/// For a writer that appends `length` bytes at `place`: takes as many from a page further on, which
/// may be past the end of its buffer.
inline void prefetch_ahead_of_writer(const std::byte* place, std::size_t length) {
  const std::uintptr_t start = reinterpret_cast<std::uintptr_t>(place) + page_bytes;
  const std::uintptr_t end = start + std::min<std::size_t>(length, page_bytes);
  for (std::uintptr_t line = start; line < end; line += cache_line_bytes)
    prefetch_line_for_writing(reinterpret_cast<void*>(line));  // NOLINT(performance-no-int-to-ptr)
}

}  // namespace orrery
