// Finding out whether a caller's buffer is good, before a copy would crash on it or a message be
// spent on it. Nothing tells the library when memory is unmapped, so no answer is remembered.
#pragma once

#include "rank/layout/packing.hpp"
#include "rank/memory/fault_guard.hpp"

namespace orrery::rank {

/// Up to this length, it is cheaper to touch each page than to ask the kernel about the range.
inline constexpr std::size_t touching_limit = 2 * page_bytes;

/// Rules out the commonest mistakes, a null pointer and a negative length, without a signal.
inline bool is_plausible(ByteView bytes) {
  const auto start = reinterpret_cast<std::uintptr_t>(bytes.data());
  return bytes.empty() || (start >= page_bytes && start + bytes.size() > start);
}

/// For memory that the library is about to use. It faults the pages in.
inline bool is_usable(ByteView bytes, Use use) {
  if (is_packed(bytes.data())) [[unlikely]] {
    return touch_blocks(bytes, use);
  }
  guard_watch.note_buffer();
  return is_plausible(bytes) && guarded_touch(bytes, use);
}

/// For memory that is left to the agent, and may be far longer than what is used of it.
bool is_mapped(const ipc::MemoryMap& map, ByteView bytes, Use use);
/// The same for a plain buffer that is used whole, and without the guard. It also refuses pages
/// past the end of a file, which have all the rights of their mapping.
bool is_backed(const ipc::MemoryMap& map, ByteView bytes, Use use);

}  // namespace orrery::rank
