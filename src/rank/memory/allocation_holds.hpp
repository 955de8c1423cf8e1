// The allocations that one session's requests and regions keep from being handed out again.
#pragma once

#include "rank/memory/arena.hpp"
#include "wire/commands.hpp"

namespace orrery::rank {

/// Used under the session's lock. Other memory than the arena's is ignored.
class AllocationHolds {
 public:
  explicit AllocationHolds(Arena& arena) : arena_(arena) {}

  /// Then `begin` allocates nothing for those requests.
  void reserve(std::size_t requests) {
    if (requests > of_requests_.size()) of_requests_.resize(2 * requests + 256);
  }

  void begin(wire::RequestId request, wire::Extent buffer) {
    Entry* entry = hold(buffer, User::request);
    if (entry == nullptr) return;
    reserve(request.value + 1);
    of_requests_[request.value] = entry;
  }
  void end(wire::RequestId request) {
    if (request.value >= of_requests_.size() || of_requests_[request.value] == nullptr) return;
    arena_.in_use().let_go(*std::exchange(of_requests_[request.value], nullptr), User::request);
  }

  void begin(Key region, wire::Extent memory) {
    if (Entry* entry = hold(memory, User::region)) of_regions_.emplace(region, entry);
  }
  void end(Key region) {
    if (const auto held = of_regions_.extract(region))
      arena_.in_use().let_go(*held.mapped(), User::region);
  }

 private:
  using Entry = AllocationsInUse::Entry;
  using User = AllocationsInUse::User;

  Entry* hold(wire::Extent memory, User user) {
    const auto start = reinterpret_cast<std::uintptr_t>(arena_.bytes().data());
    const bool inside = memory.length > 0 && memory.address - start < arena_.bytes().size();
    return inside ? arena_.in_use().hold(memory.address, user) : nullptr;
  }

  Arena& arena_;
  std::vector<Entry*> of_requests_;
  std::map<Key, Entry*> of_regions_;
};

}  // namespace orrery::rank
