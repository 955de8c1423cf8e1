#include "faults/client/buffers.hpp"

#include <algorithm>
#include <cstring>
#include <stdexcept>

namespace orrery::faults {
namespace {

constexpr std::size_t guard_bytes = 64;
/// A buffer rests until this many others have been given back after it.
constexpr std::size_t least_resting = 8;

bool is_canary(const std::byte* start, std::size_t length) {
  return length == 0 ||
         (start[0] == std::byte{Buffers::canary} && std::memcmp(start, start + 1, length - 1) == 0);
}

}  // namespace

Buffer Buffers::take(std::size_t length) {
  auto& shelf = shelf_for(length);
  if (shelf.size() <= least_resting) {
    return {{allocate(length > small_bytes ? large_bytes_ : small_bytes), length}};
  }
  const Resting resting = shelf.front();
  shelf.pop_front();
  inspect(resting);
  return {{resting.buffer.bytes.data(), length}};
}

void Buffers::give_back(Buffer buffer, std::size_t used, Entry& user) {
  restore(buffer, used, user);
  shelf_for(buffer.bytes.size()).push_back({buffer, &user});
}

void Buffers::give_back_suspect(Buffer buffer, Time now, Entry& user) {
  restore(buffer, buffer.bytes.size(), user);
  quarantined_.push_back({buffer, &user, now});
}

void Buffers::end_quarantines(Time now) {
  for (; !quarantined_.empty() && quarantined_.front().since + quarantine < now;
       quarantined_.pop_front()) {
    inspect(quarantined_.front());
    shelf_for(quarantined_.front().buffer.bytes.size()).push_back(quarantined_.front());
  }
}

void Buffers::inspect_all() {
  for (const auto& shelf : shelves_) std::ranges::for_each(shelf, inspect);
  std::ranges::for_each(quarantined_, inspect);
}

std::byte* Buffers::allocate(std::size_t length) {
  length += 2 * guard_bytes;
  std::byte* start = nullptr;
  if (!heap_only_ && allocations_.size() < heap_.size()) {
    auto allocation = Allocation::create(length);
    if (!allocation) throw std::runtime_error(allocation.error().message());
    start = allocations_.emplace_back(std::move(*allocation)).bytes().data();
  } else {
    start = heap_.emplace_back(length).data();
  }
  std::memset(start, canary, length);
  return start + guard_bytes;
}

void Buffers::restore(Buffer buffer, std::size_t used, Entry& user) {
  std::byte* start = buffer.bytes.data();
  const std::size_t spare = buffer.bytes.size() - used + guard_bytes;
  if (!is_canary(start - guard_bytes, guard_bytes) || !is_canary(start + used, spare)) {
    user.findings |= overrun;
    std::memset(start - guard_bytes, canary, guard_bytes + used + spare);
  }
  std::memset(start, canary, used);
}

void Buffers::inspect(const Resting& resting) {
  const auto bytes = resting.buffer.bytes;
  if (is_canary(bytes.data(), bytes.size())) return;
  resting.last_user->findings |= touched_later;
  std::memset(bytes.data(), canary, bytes.size());
}

}  // namespace orrery::faults
