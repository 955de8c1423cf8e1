#include "core/match/payload_store.hpp"

#include <algorithm>

namespace orrery::core {
namespace {

/// Copies up to a cell's worth, and returns how much. A whole cell needs no call.
std::size_t copy_cell(std::byte* target, const std::byte* source, std::size_t left) {
  if (left < wire::payload_cell_bytes) {
    copy_bytes(target, {source, left});
    return left;
  }
  std::memcpy(target, source, wire::payload_cell_bytes);
  return wire::payload_cell_bytes;
}

}  // namespace

PoolIndex PayloadStore::store(ByteView payload) {
  PoolQueue chain;
  while (!payload.empty()) {
    const PoolIndex cell = cells_.add_unchanged();
    payload = payload.subspan(copy_cell(cells_[cell].bytes.data(), payload.data(), payload.size()));
    chain.push(cells_, cell);
  }
  peak_bytes_ = std::max(peak_bytes_, used_bytes());
  return chain.front();
}

void PayloadStore::take(PoolIndex payload, ByteSpan into) {
  for (PoolIndex cell = payload; cell != no_index; cell = cells_[cell].next) {
    into = into.subspan(copy_cell(into.data(), cells_[cell].bytes.data(), into.size()));
    cells_.remove(cell);
  }
}

}  // namespace orrery::core
