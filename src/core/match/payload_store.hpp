// One endpoint's unexpected payloads.
#pragma once

#include "base/bytes.hpp"
#include "base/pool.hpp"
#include "wire/usage.hpp"

namespace orrery::core {

/// Payloads are chains of equal cells, so no mix of sizes can fragment the memory, which is taken
/// as it is used. The caller keeps to a budget, and leaves payloads past that with their senders.
class PayloadStore {
 public:
  /// Takes the first cells now, instead of at the first payload.
  void prepare() { cells_.prepare(); }
  /// An empty payload is `no_index`.
  PoolIndex store(ByteView payload);
  /// Copies the start of a payload, and frees all of it.
  void take(PoolIndex payload, ByteSpan into);

  [[nodiscard]] std::uint64_t used_bytes() const { return cells_.size() * cell_bytes; }
  [[nodiscard]] std::uint64_t peak_bytes() const { return peak_bytes_; }

 private:
  static constexpr std::size_t cell_bytes = wire::payload_cell_bytes;

  struct Cell {
    std::array<std::byte, cell_bytes> bytes;
    PoolIndex next;
  };

  Pool<Cell, 512> cells_;
  std::uint64_t peak_bytes_ = 0;
};

}  // namespace orrery::core
