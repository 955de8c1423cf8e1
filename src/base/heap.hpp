// The heap and stacks of Orrery's own programs. The library leaves an application's alone.
#pragma once

#include <malloc.h>
#include <pthread.h>

#include "base/descriptor.hpp"

namespace orrery {

/// Before the first thread starts. The C library would reserve 64 MB for each thread's own heap.
inline void share_heap_if_address_space_is_short() {
  if (address_space_limit() < 4 * gibibyte) ::mallopt(M_ARENA_MAX, 1);
}

/// Likewise. Threads that could be done without would else take the room of ranks that come later.
inline void shrink_stacks_if_address_space_is_short() {
  pthread_attr_t attributes{};
  if (address_space_limit() >= 4 * gibibyte || ::pthread_attr_init(&attributes) != 0) return;
  ::pthread_attr_setstacksize(&attributes, 512 * kibibyte);
  ::pthread_setattr_default_np(&attributes);
  ::pthread_attr_destroy(&attributes);
}

}  // namespace orrery
