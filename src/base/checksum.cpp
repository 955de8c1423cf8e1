#include "base/checksum.hpp"

#include <isa-l/crc64.h>

namespace orrery {

std::uint64_t checksum(ByteView bytes, std::uint64_t so_far) {
  return ::crc64_ecma_refl(so_far, reinterpret_cast<const unsigned char*>(bytes.data()),
                           bytes.size());
}

}  // namespace orrery
