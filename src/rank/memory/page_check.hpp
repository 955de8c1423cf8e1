// Finding out whether a caller's buffer is good, before a copy would crash on it or a message be
// spent on it. Nothing tells the library when memory is unmapped, so no answer is remembered.
#pragma once

#include "base/bytes.hpp"
#include "ipc/memory_map.hpp"

namespace orrery::rank {

using ipc::Use;

/// For memory that the library is about to touch. Asks the kernel, which also faults the pages in.
bool is_usable(ByteView bytes, Use use);

/// For memory that is left to the agent, and may be far longer than what is used of it.
bool is_mapped(const ipc::MemoryMap& map, ByteView bytes, Use use);

/// Whether the program has mapped something else over that part of the allocator's arena.
bool hides_arena(const ipc::MemoryMap& map, ByteView bytes);

}  // namespace orrery::rank
