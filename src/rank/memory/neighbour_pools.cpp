#include "rank/memory/neighbour_pools.hpp"

#include <sys/mman.h>

#include "rank/memory/send_pool.hpp"

namespace orrery::rank {

/// Two threads may store their lengths in either order, which costs only another system call.
ByteView NeighbourPool::view(std::uint64_t offset, std::size_t length) {
  const ByteSpan all = mapping_.bytes();
  if (offset % SendPool::chunk_bytes != 0 || !wire::Extent{0, all.size()}.holds(offset, length))
    return {};
  if (offset + length > readable_bytes_) {
    const std::size_t end = std::min(round_up(offset + length, SendPool::step_bytes), all.size());
    if (::mprotect(all.data(), end, PROT_READ) != 0) throw std::bad_alloc();
    readable_bytes_ = end;
  }
  return all.subspan(offset, length);
}

bool NeighbourPools::add(wire::PeerId peer, Incarnation incarnation, const Descriptor& file) {
  if (const auto known = find(peer); known && known->owner == incarnation) return true;
  auto mapping = Mapping::reserve_for(file);
  if (!mapping) return false;
  ::madvise(mapping->bytes().data(), mapping->bytes().size(), MADV_DONTFORK);
  remove(peer);
  pools_.emplace_back(peer, std::make_shared<NeighbourPool>(incarnation, std::move(*mapping)));
  return true;
}

void NeighbourPools::remove(wire::PeerId peer) {
  const Entry* found = std::ranges::find(pools_, peer, &Entry::first);
  if (found == pools_.end()) return;
  found->second->is_orphaned = true;
  pools_.erase(found);
}

void NeighbourPools::clear() {
  while (!pools_.empty()) remove(pools_.begin()->first);
}

std::shared_ptr<NeighbourPool> NeighbourPools::find(wire::PeerId peer) const {
  const Entry* found = std::ranges::find(pools_, peer, &Entry::first);
  return found != pools_.end() ? found->second : nullptr;
}

}  // namespace orrery::rank
