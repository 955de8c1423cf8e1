#include "rank/local_regions.hpp"

#include <sys/uio.h>

#include <cerrno>

namespace orrery::rank {

LocalRegions::Outcome LocalRegions::read(const wire::RegionReport& region, std::uint64_t offset,
                                         ByteSpan into) {
  // A withdrawn key must leave the caller's buffer as it was, so the bytes wait here.
  std::array<std::byte, read_limit> bytes;
  Key key;
  const std::array here{iovec{bytes.data(), into.size()}, iovec{&key, sizeof(key)}};
  const std::array there{
      iovec{reinterpret_cast<void*>(region.memory.address + offset), into.size()},
      iovec{reinterpret_cast<void*>(region.key_word), sizeof(key)}};
  const ssize_t count = ::process_vm_readv(region.process, here.data(), 2, there.data(), 2, 0);
  if (count < 0 && (errno == EPERM || errno == ENOSYS)) return Outcome::denied;
  if (count != static_cast<ssize_t>(into.size() + sizeof(key)) || key != region.key)
    return Outcome::failed;
  copy_bytes(into.data(), {bytes.data(), into.size()});
  return Outcome::read;
}

}  // namespace orrery::rank
