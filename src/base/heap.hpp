// The heap of Orrery's own programs. The library leaves an application's alone.
#pragma once

#include <malloc.h>

#include "base/descriptor.hpp"

namespace orrery {

/// Before the first thread starts. The C library would reserve 64 MB for each thread's own heap.
inline void share_heap_if_address_space_is_short() {
  if (address_space_limit() < 4 * gibibyte) ::mallopt(M_ARENA_MAX, 1);
}

}  // namespace orrery
