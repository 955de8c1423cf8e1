// Maps the memory of an endpoint's pair rings.
#pragma once

#include <deque>

#include "base/descriptor.hpp"
#include "core/bypass/pair_host.hpp"
#include "rank/memory/neighbour_pools.hpp"

namespace orrery::rank {

/// Neither a forked child nor a core dump gets them.
void keep_private(ByteSpan bytes);
/// Takes the place of a mapping that other threads may be polling. Without a file, it maps zeroes.
bool map_over(ByteSpan bytes, const Descriptor& file, bool may_write);
/// What the agent has sent on `socket` ahead of the notice with that serial.
std::vector<Descriptor> receive_files(const Descriptor& socket, std::uint64_t serial);

/// Threads poll an incoming ring without a lock, so it could never be unmapped safely. When it
/// ends, zeroes take its place, until a later ring of the same size does. It is used under the
/// session's lock, and must outlive what it has returned.
class PairMappings {
 public:
  /// Takes the descriptors that the agent has sent on `socket` ahead of the notice. Null if this
  /// process is out of descriptors or address space.
  std::unique_ptr<core::PairMemory> map(const Descriptor& socket, const wire::PairNotice& notice);
  /// Those that have come with incoming rings.
  NeighbourPools& pools() { return pools_; }

 private:
  struct Place {
    Mapping mapping;
    bool is_used = false;
  };
  class Incoming;

  std::unique_ptr<core::PairMemory> map_incoming(const Descriptor& file, std::size_t length);

  std::deque<Place> places_;
  NeighbourPools pools_;
};

}  // namespace orrery::rank
