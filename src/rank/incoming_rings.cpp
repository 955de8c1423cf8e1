#include "rank/incoming_rings.hpp"

#include <sys/mman.h>

#include "wire/pair.hpp"

namespace orrery::rank {
namespace {

constexpr std::size_t place_bytes =
    round_up(wire::PairMemory::bytes_for(wire::largest_pair_ring), page_bytes);

/// Maps readable zeroes, which take no memory. With an address, they replace what was there.
void* map_zeroes(void* address) {
  const int flags = MAP_PRIVATE | MAP_ANONYMOUS | (address != nullptr ? MAP_FIXED : 0);
  return ::mmap(address, place_bytes, PROT_READ, flags, -1, 0);
}

}  // namespace

std::optional<std::size_t> IncomingRings::open(const Descriptor& file, std::size_t length) {
  if (vacant_.empty() && !add_place()) return std::nullopt;
  const std::size_t place = vacant_.back();
  if (::mmap(memory_at(place), length, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_FIXED, file.get(),
             0) == MAP_FAILED) {
    map_zeroes(memory_at(place));
    return std::nullopt;
  }
  ::madvise(memory_at(place), length, MADV_DONTFORK);
  vacant_.pop_back();
  return place;
}

void IncomingRings::close(std::size_t place) {
  watch(place, never_set_);
  map_zeroes(memory_at(place));
  vacant_.push_back(place);
}

bool IncomingRings::add_place() {
  void* start = places_.size() < limit ? map_zeroes(nullptr) : MAP_FAILED;
  if (start == MAP_FAILED) return false;
  vacant_.push_back(places_.size());
  watch(places_.size(), never_set_);
  places_.emplace_back(ByteSpan{static_cast<std::byte*>(start), place_bytes});
  count_.store(places_.size(), std::memory_order_release);
  return true;
}

}  // namespace orrery::rank
