#pragma once

#include "base/bytes.hpp"

namespace orrery {

/// The CRC-32C of `bytes`, which are fewer than 2 GB. To sum a run of bytes in pieces, give
/// each call the result of the last. The result is the same wherever the pieces are divided.
std::uint32_t checksum(ByteView bytes, std::uint32_t so_far = 0);

}  // namespace orrery
