// The allocations that one session's requests and regions keep from being handed out again.
#pragma once

#include "base/reserve.hpp"
#include "rank/memory/arena.hpp"
#include "wire/commands.hpp"
#include "wire/layout.hpp"

namespace orrery::rank {

/// Every allocation in which any block of some buffers lies. Other memory is ignored.
class HeldAllocations {
 public:
  using User = AllocationsInUse::User;

  /// The buffer may have a packed address. If not even the reserve has memory to record a hold,
  /// that allocation is never handed out again.
  void add(Arena& arena, wire::Extent buffer, User user = User::request);
  void clear(Arena& arena, User user = User::request);

 private:
  using Entry = AllocationsInUse::Entry;

  void add_block(Arena& arena, ByteView block, User user);
  /// False if it is among them already.
  bool record(Entry& entry);

  std::array<Entry*, 2> first_{};
  reserve::Set<Entry*> rest_;
};

/// Used under the session's lock.
class AllocationHolds {
 public:
  explicit AllocationHolds(Arena& arena) : arena_(arena) {}

  /// Then `begin` allocates nothing for those requests, unless a buffer is in several allocations.
  void reserve(std::size_t requests) {
    if (requests > of_requests_.size()) of_requests_.resize(2 * requests + 256);
  }

  void begin(wire::RequestId request, wire::Extent buffer) {
    const ByteView bytes{reinterpret_cast<const std::byte*>(buffer.address), buffer.length};
    if (wire::is_packed(buffer.address) || overlap(arena_.bytes(), bytes)) hold(request, buffer);
  }
  void end(wire::RequestId request) {
    if (Entry*& entry = of_requests_[request.value]) {
      arena_.in_use().let_go(*std::exchange(entry, nullptr), User::request);
    } else if (!of_spread_requests_.empty()) [[unlikely]] {
      if (auto held = of_spread_requests_.extract(request)) held.mapped().clear(arena_);
    }
  }

  void begin(Key region, wire::Extent memory);
  void end(Key region) {
    if (auto held = of_regions_.extract(region)) held.mapped().clear(arena_, User::region);
  }

 private:
  using Entry = AllocationsInUse::Entry;
  using User = AllocationsInUse::User;

  void hold(wire::RequestId request, wire::Extent buffer);

  Arena& arena_;
  std::vector<Entry*> of_requests_;  ///< For those whose buffer lies within one allocation.
  reserve::Map<wire::RequestId, HeldAllocations> of_spread_requests_;
  reserve::Map<Key, HeldAllocations> of_regions_;
};

}  // namespace orrery::rank
