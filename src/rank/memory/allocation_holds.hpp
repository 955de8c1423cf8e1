// The allocations that one session's requests and regions keep from being handed out again.
#pragma once

#include <absl/container/inlined_vector.h>

#include "rank/memory/arena.hpp"
#include "wire/commands.hpp"

namespace orrery::rank {

/// The allocations of one task's buffers. Its steps hold only what they have posted, which is too
/// little while it waits for its turn, and between two steps.
class TaskHolds {
 public:
  /// If it throws `std::bad_alloc`, it holds no more than before.
  void add(Arena& arena, ByteView buffer) {
    if (!arena.contains(buffer)) return;
    if (!entries_.empty() && starts_within(entries_.back()->memory, buffer)) return;
    entries_.emplace_back();
    entries_.back() = arena.in_use().hold(reinterpret_cast<std::uintptr_t>(buffer.data()),
                                          AllocationsInUse::User::request);
    if (entries_.back() == nullptr) entries_.pop_back();
  }
  void clear(Arena& arena) {
    for (auto* entry : entries_) arena.in_use().let_go(*entry, AllocationsInUse::User::request);
    entries_.clear();
  }

 private:
  absl::InlinedVector<AllocationsInUse::Entry*, 2> entries_;
};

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
    const ByteView bytes{reinterpret_cast<const std::byte*>(memory.address), memory.length};
    return arena_.contains(bytes) ? arena_.in_use().hold(memory.address, user) : nullptr;
  }

  Arena& arena_;
  std::vector<Entry*> of_requests_;
  std::map<Key, Entry*> of_regions_;
};

}  // namespace orrery::rank
