// One endpoint's unexpected payloads.
#pragma once

#include "base/buffer_cache.hpp"
#include "base/bytes.hpp"
#include "base/pool.hpp"
#include "wire/commands.hpp"
#include "wire/rank_protocol.hpp"

namespace orrery::core {

/// Short payloads are chains of equal cells, so no mix of sizes can fragment the budget. A long one
/// lies in one piece. Memory is taken as it is used, and the agent's credit limits it.
class PayloadStore {
 public:
  /// An empty payload is `no_index`.
  PoolIndex store(ByteView payload);
  /// The same for a long one, whose bytes the caller may put into `room` later.
  PoolIndex make_room(std::size_t length, SharedBytes& room);
  /// The bytes in one piece, until the next call. `length` is the payload's.
  ByteView view(PoolIndex payload, std::size_t length);
  void remove(PoolIndex payload);

  [[nodiscard]] std::uint64_t used_bytes() const {
    return cells_.size() * cell_bytes + long_bytes_;
  }
  [[nodiscard]] std::uint64_t peak_bytes() const { return peak_bytes_; }

 private:
  static constexpr std::size_t cell_bytes = wire::charge_for(1);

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

  Pool<Cell, 512> cells_;
  Pool<Long> long_;
  std::uint64_t long_bytes_ = 0;
  BufferCache cache_;
  reserve::Vector<std::byte> gathered_;
  std::uint64_t peak_bytes_ = 0;
};

}  // namespace orrery::core
