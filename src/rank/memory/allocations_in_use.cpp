#include "rank/memory/allocations_in_use.hpp"

#include <bit>

namespace orrery::rank {

void AllocationsInUse::add(ByteSpan memory) {
  const std::lock_guard held(lock_);
  // Letting go of it must need no memory.
  unused_.reserve(std::bit_ceil(unused_.size() + by_end_.size() + 1));
  by_end_.emplace(end_of(memory), Entry{memory});
}

AllocationsInUse::Entry* AllocationsInUse::hold(ByteView memory, User user) {
  const std::lock_guard held(lock_);
  const auto found = by_end_.upper_bound(start_of(memory));
  if (found == by_end_.end() || !overlap(found->second.memory, memory)) return nullptr;
  Entry& entry = found->second;
  ++(user == User::request ? entry.requests : entry.regions);
  return &entry;
}

void AllocationsInUse::let_go(Entry& entry, User user) {
  const std::lock_guard held(lock_);
  --(user == User::request ? entry.requests : entry.regions);
  review(entry);
}

AllocationsInUse::Entry* AllocationsInUse::free(ByteSpan memory) {
  const std::lock_guard held(lock_);
  Entry& entry = by_end_.at(end_of(memory));
  entry.freed = true;
  if (entry.requests == 0 && entry.regions > 0) {
    ++entry.requests;
    return &entry;
  }
  review(entry);
  return nullptr;
}

ByteSpan AllocationsInUse::take_unused() {
  if (!has_unused_.load(std::memory_order_relaxed)) return {};
  const std::lock_guard held(lock_);
  if (unused_.empty()) return {};
  const ByteSpan memory = unused_.back();
  unused_.pop_back();
  has_unused_.store(!unused_.empty(), std::memory_order_relaxed);
  return memory;
}

void AllocationsInUse::review(const Entry& entry) {
  if (!entry.freed || entry.requests > 0 || entry.regions > 0) return;
  unused_.push_back(entry.memory);
  has_unused_.store(true, std::memory_order_relaxed);
  by_end_.erase(end_of(entry.memory));
}

}  // namespace orrery::rank
