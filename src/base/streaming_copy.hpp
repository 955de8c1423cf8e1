// The copy into shared memory that other cores are going to read.
//
// An ordinary store first takes its cache line back from the last reader, and the next reader then
// fetches the line from the writer's cache. Between cores that share no cache, both are slower than
// memory. Non-temporal stores avoid both. journal/collectives-in-shared-memory.md has the figures.
#pragma once

#if defined(__x86_64__)
#include <emmintrin.h>
#endif

#include "base/bytes.hpp"

namespace orrery {

/// As with `copy_bytes`, a later release store publishes the bytes. A copy below 4 KB would gain
/// less than the fence costs.
inline void copy_for_other_cores(std::byte* target, ByteView source,
                                 [[maybe_unused]] std::size_t shortest = 4 * kibibyte) {
#if defined(__x86_64__)
  if (source.size() >= shortest) {
    std::size_t done = -reinterpret_cast<std::uintptr_t>(target) % cache_line_bytes;
    copy_bytes(target, source.first(done));
    for (; done + cache_line_bytes <= source.size(); done += cache_line_bytes) {
      const auto* from = reinterpret_cast<const __m128i_u*>(&source[done]);
      auto* to = reinterpret_cast<__m128i*>(target + done);
      for (std::size_t part = 0; part < cache_line_bytes / sizeof(__m128i); ++part)
        _mm_stream_si128(to + part, _mm_loadu_si128(from + part));
    }
    _mm_sfence();
    return copy_bytes(target + done, source.subspan(done));
  }
#endif
  copy_bytes(target, source);
}

}  // namespace orrery
