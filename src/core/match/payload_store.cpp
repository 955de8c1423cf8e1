#include "core/match/payload_store.hpp"

#include <algorithm>

namespace orrery::core {
namespace {

/// The usual length has a branch of its own, as the compiler copies any other a word at a time.
template <std::size_t usual_length>
void copy_cell(std::byte* target, ByteView source) {
  if (source.size() != usual_length) return copy_bytes(target, source);
  std::memcpy(target, source.data(), usual_length);
}

}  // namespace

PoolIndex PayloadStore::store(ByteView payload) {
  if (payload.size() > wire::inline_limit) {
    SharedBytes room;
    const PoolIndex index = make_room(payload.size(), room);
    copy_bytes(room.get(), payload);
    return index;
  }
  PoolQueue chain;
  while (!payload.empty()) {
    const std::size_t length = std::min(payload.size(), cell_bytes);
    const PoolIndex cell = cells_.add({});
    copy_cell<cell_bytes>(cells_[cell].bytes.data(), payload.first(length));
    chain.push(cells_, cell);
    payload = payload.subspan(length);
  }
  peak_bytes_ = std::max(peak_bytes_, used_bytes());
  return chain.front();
}

PoolIndex PayloadStore::make_room(std::size_t length, SharedBytes& room) {
  room = cache_.take(length);
  const Long kept{room, round_up(length, cell_bytes)};
  long_bytes_ += kept.counted;
  peak_bytes_ = std::max(peak_bytes_, used_bytes());
  return first_long + long_.add(kept);
}

ByteView PayloadStore::view(PoolIndex payload, std::size_t length) {
  if (length == 0) return {};
  if (length <= cell_bytes) return ByteView{cells_[payload].bytes}.first(length);
  if (is_long(payload)) return {long_[payload - first_long].bytes.get(), length};
  gathered_.resize(wire::inline_limit);
  std::byte* next = gathered_.data();
  for (PoolIndex cell = payload; cell != no_index; cell = cells_[cell].next, next += cell_bytes)
    copy_cell<cell_bytes>(next, cells_[cell].bytes);
  return ByteView{gathered_}.first(length);
}

void PayloadStore::remove(PoolIndex payload) {
  if (is_long(payload)) {
    long_bytes_ -= std::exchange(long_[payload - first_long], {}).counted;
    return long_.remove(payload - first_long);
  }
  for (PoolIndex cell = payload; cell != no_index; cell = cells_[cell].next) cells_.remove(cell);
}

}  // namespace orrery::core
