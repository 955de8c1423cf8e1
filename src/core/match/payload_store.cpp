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
  if (payload.size() > wire::inline_limit) return store_long(payload);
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

PoolIndex PayloadStore::store_long(ByteView payload) {
  const Long kept{cache_.take(payload.size()), round_up(payload.size(), cell_bytes)};
  copy_bytes(kept.bytes.get(), payload);
  long_bytes_ += kept.counted;
  peak_bytes_ = std::max(peak_bytes_, used_bytes());
  return first_long + long_.add(kept);
}

void PayloadStore::copy(PoolIndex payload, ByteSpan into) const {
  if (is_long(payload))
    return copy_bytes(into.data(), {long_[payload - first_long].bytes.get(), into.size()});
  for (PoolIndex cell = payload; cell != no_index && !into.empty(); cell = cells_[cell].next) {
    const std::size_t length = std::min(into.size(), cell_bytes);
    copy_cell<cell_bytes>(into.data(), ByteView{cells_[cell].bytes}.first(length));
    into = into.subspan(length);
  }
}

void PayloadStore::take(PoolIndex payload, ByteSpan into) {
  copy(payload, into);
  if (is_long(payload)) {
    long_bytes_ -= std::exchange(long_[payload - first_long], {}).counted;
    return long_.remove(payload - first_long);
  }
  for (PoolIndex cell = payload; cell != no_index; cell = cells_[cell].next) cells_.remove(cell);
}

}  // namespace orrery::core
