// Has AddressSanitizer report the use of what a pool has taken back. Other builds do nothing here.
#pragma once

#include <cstddef>

#ifdef __SANITIZE_ADDRESS__
#include <sanitizer/asan_interface.h>
#endif

namespace orrery {

inline void poison([[maybe_unused]] const void* start, [[maybe_unused]] std::size_t length) {
#ifdef __SANITIZE_ADDRESS__
  ASAN_POISON_MEMORY_REGION(start, length);
#endif
}

inline void unpoison([[maybe_unused]] const void* start, [[maybe_unused]] std::size_t length) {
#ifdef __SANITIZE_ADDRESS__
  ASAN_UNPOISON_MEMORY_REGION(start, length);
#endif
}

}  // namespace orrery
