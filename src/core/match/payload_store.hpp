// One endpoint's unexpected payloads, within a fixed budget.
#pragma once

#include "base/bytes.hpp"
#include "base/pool.hpp"

namespace orrery::core {

/// Payloads are chains of equal cells, so no mix of sizes can fragment the budget. Memory is taken
/// as it is used. When the budget is full, the caller leaves payloads with their senders.
class PayloadStore {
 public:
  explicit PayloadStore(std::uint64_t budget_bytes) : budget_bytes_(budget_bytes) {}

  [[nodiscard]] bool fits(std::uint64_t length) const {
    return used_bytes() + round_up(length, cell_bytes) <= budget_bytes_;
  }
  [[nodiscard]] bool half_free() const { return used_bytes() < budget_bytes_ / 2; }

  /// The payload must fit. An empty one is `no_index`.
  PoolIndex store(ByteView payload);
  /// Copies the start of a payload.
  void copy(PoolIndex payload, ByteSpan into) const;
  /// The same, and frees all of it.
  void take(PoolIndex payload, ByteSpan into);
  void prefetch(PoolIndex payload) const {
    if (payload != no_index) orrery::prefetch(cells_[payload]);
  }

  [[nodiscard]] std::uint64_t used_bytes() const { return cells_.size() * cell_bytes; }
  [[nodiscard]] std::uint64_t peak_bytes() const { return peak_bytes_; }

 private:
  static constexpr std::size_t cell_bytes = 64;

  struct Cell {
    std::array<std::byte, cell_bytes> bytes;
    PoolIndex next;
  };

  Pool<Cell, 512> cells_;
  std::uint64_t budget_bytes_;
  std::uint64_t peak_bytes_ = 0;
};

}  // namespace orrery::core
