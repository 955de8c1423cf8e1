// The last byte of an arena's file says that another process has inherited the arena and uses
// Orrery. Only those who map the arena can set it, and nobody takes it back.
#pragma once

#include <atomic>
#include <cstdint>

#include "base/bytes.hpp"

namespace orrery::ipc {

/// `file` is a mapping of the whole file, or of its end.
inline std::atomic_ref<std::uint8_t> heir_mark_in(ByteSpan file) {
  return std::atomic_ref(reinterpret_cast<std::uint8_t&>(file.back()));
}

}  // namespace orrery::ipc
