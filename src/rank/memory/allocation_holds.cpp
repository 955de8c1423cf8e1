#include "rank/memory/allocation_holds.hpp"

#include "rank/layout/bindings.hpp"
#include "rank/layout/packing.hpp"

namespace orrery::rank {
namespace {

using Entry = AllocationsInUse::Entry;
using User = AllocationsInUse::User;

ByteView stretch_of(wire::Extent buffer) {
  return wire::is_packed(buffer.address) ? hull_of(bytes_at(buffer)) : bytes_at(buffer);
}

/// Null, and nothing is held, unless one allocation has all of that memory.
Entry* hold_whole(Arena& arena, ByteView memory, User user) {
  Entry* entry = arena.in_use().hold(memory, user);
  if (entry == nullptr ||
      (start_of(entry->memory) <= start_of(memory) && end_of(memory) <= end_of(entry->memory)))
    return entry;
  arena.in_use().let_go(*entry, user);
  return nullptr;
}

}  // namespace

void HeldAllocations::add(Arena& arena, wire::Extent buffer, User user) {
  const ByteView stretch = stretch_of(buffer);
  if (!overlap(arena.bytes(), stretch)) return;
  if (Entry* entry = hold_whole(arena, stretch, user)) {
    if (!record(*entry)) arena.in_use().let_go(*entry, user);
    return;
  }
  for_each_block(buffer, [&](ByteView block) {
    if (overlap(arena.bytes(), block)) add_block(arena, block, user);
    return true;
  });
}

void HeldAllocations::add_block(Arena& arena, ByteView block, User user) {
  while (Entry* entry = block.empty() ? nullptr : arena.in_use().hold(block, user)) {
    block = block.subspan(std::min(end_of(entry->memory) - start_of(block), block.size()));
    if (!record(*entry)) arena.in_use().let_go(*entry, user);
  }
}

bool HeldAllocations::record(Entry& entry) {
  for (Entry*& place : first_) {
    if (place == nullptr || place == &entry) return std::exchange(place, &entry) == nullptr;
  }
  bool is_new = true;
  found_memory_for([&] { is_new = rest_.insert(&entry).second; });
  return is_new;
}

void HeldAllocations::clear(Arena& arena, User user) {
  for (Entry*& entry : first_) {
    if (entry == nullptr) return;
    arena.in_use().let_go(*std::exchange(entry, nullptr), user);
  }
  for (Entry* entry : rest_) arena.in_use().let_go(*entry, user);
  rest_.clear();
}

void AllocationHolds::hold(wire::RequestId request, wire::Extent buffer) {
  const ByteView stretch = stretch_of(buffer);
  if (!overlap(arena_.bytes(), stretch)) return;
  of_requests_[request.value] = hold_whole(arena_, stretch, User::request);
  if (of_requests_[request.value] != nullptr) return;
  HeldAllocations held;
  held.add(arena_, buffer);
  found_memory_for([&] { of_spread_requests_.emplace(request, std::move(held)); });
}

void AllocationHolds::begin(Key region, wire::Extent memory) {
  if (!overlap(arena_.bytes(), bytes_at(memory))) return;
  HeldAllocations held;
  held.add(arena_, memory, User::region);
  found_memory_for([&] { of_regions_.emplace(region, std::move(held)); });
}

}  // namespace orrery::rank
