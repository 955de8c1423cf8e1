// The library's own accesses to a buffer that may have a packed address (wire/layout.hpp).
#pragma once

#include "rank/memory/fault_guard.hpp"
#include "wire/layout.hpp"

namespace orrery::rank {

inline bool is_packed(const std::byte* start) {
  return wire::is_packed(reinterpret_cast<std::uintptr_t>(start));
}

/// These three fail as the fault guard's functions do, and also for an address without a binding.
[[nodiscard]] bool pack(std::byte* target, ByteView packed);
[[nodiscard]] bool unpack(const std::byte* packed, ByteView source);
[[nodiscard]] bool touch_blocks(ByteView packed, Use use);

/// The shortest stretch of memory that covers every block of the buffer's layout. It is empty for
/// an address without a binding.
ByteView hull_of(ByteView packed);

/// As `guarded_copy`, from the program's buffer, which may be packed.
[[nodiscard]] inline bool copy_buffer(std::byte* target, ByteView source) {
  if (is_packed(source.data())) [[unlikely]] {
    return pack(target, source);
  }
  guard_watch.note_buffer();
  return guarded_copy(target, source);
}

/// The same into the program's buffer.
[[nodiscard]] inline bool fill_buffer(std::byte* target, ByteView source) {
  if (is_packed(target)) [[unlikely]] {
    return unpack(target, source);
  }
  guard_watch.note_buffer();
  return guarded_copy(target, source);
}

}  // namespace orrery::rank
