// One endpoint's unexpected payloads, within a fixed budget.
#pragma once

#include "base/bytes.hpp"
#include "base/pool.hpp"
#include "core/buffer_cache.hpp"
#include "wire/commands.hpp"

namespace orrery::core {

/// Short payloads are chains of equal cells, so no mix of sizes can fragment the budget. One that
/// is too long for a rank's ring lies in one piece, from which the copy queue writes it. Memory is
/// taken as it is used. When the budget is full, the caller leaves payloads with their senders.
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
  /// The payload's buffer if it lies in one piece, and otherwise null.
  [[nodiscard]] SharedBytes share(PoolIndex payload) const {
    return is_long(payload) ? long_[payload - first_long].bytes : nullptr;
  }
  void prefetch(PoolIndex payload) const {
    if (payload < first_long) orrery::prefetch(cells_[payload]);
  }
  /// At each tick.
  void trim() { cache_.trim(); }

  [[nodiscard]] std::uint64_t used_bytes() const {
    return cells_.size() * cell_bytes + long_bytes_;
  }
  [[nodiscard]] std::uint64_t peak_bytes() const { return peak_bytes_; }

 private:
  static constexpr std::size_t cell_bytes = 64;

  struct Cell {
    std::array<std::byte, cell_bytes> bytes;
    PoolIndex next;
  };

  struct Long {
    SharedBytes bytes;
    std::uint64_t counted = 0;  ///< Against the budget.
  };

  /// The names of long payloads begin here.
  static constexpr PoolIndex first_long = PoolIndex{1} << 31;
  static bool is_long(PoolIndex payload) { return payload >= first_long && payload != no_index; }

  PoolIndex store_long(ByteView payload);

  Pool<Cell, 512> cells_;
  Pool<Long> long_;
  std::uint64_t long_bytes_ = 0;
  BufferCache cache_;
  std::uint64_t budget_bytes_;
  std::uint64_t peak_bytes_ = 0;
};

}  // namespace orrery::core
