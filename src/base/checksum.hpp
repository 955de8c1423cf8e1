#pragma once

#include "base/bytes.hpp"

namespace orrery {

/// The CRC-64 of `bytes` (ECMA-182, reflected, as in xz). To sum a run of bytes in pieces, give
/// each call the result of the last. The result is the same wherever the pieces are divided.
std::uint64_t checksum(ByteView bytes, std::uint64_t so_far = 0);

}  // namespace orrery
