#include "base/checksum.hpp"

#include <isa-l/crc.h>

namespace orrery {

std::uint32_t checksum(ByteView bytes, std::uint32_t so_far) {
  // ISA-L only reads the bytes, and leaves the two inversions to its caller.
  auto* start = reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes.data()));
  return ~::crc32_iscsi(start, static_cast<int>(bytes.size()), ~so_far);
}

}  // namespace orrery
