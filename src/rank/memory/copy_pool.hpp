#pragma once

#include <array>
#include <bit>

#include "rank/memory/long_copies.hpp"

namespace orrery::rank {

/// Room for the copies that buffer-only sends make. Long ones share their pages, as far as they
/// fit. Others get blocks, which come in four sizes per doubling, and are kept for reuse. The spare
/// ones are freed when they have come to exceed the budget, so that sizes no longer in use don't
/// add up.
class CopyPool {
 public:
  explicit CopyPool(std::uint64_t budget) : budget_(budget), long_copies_(budget) {}
  CopyPool(const CopyPool&) = delete;
  CopyPool& operator=(const CopyPool&) = delete;
  ~CopyPool() { free_spares(); }

  /// Whether `take` surely needs no further memory.
  [[nodiscard]] bool has_spare(std::size_t length) const {
    return length < shortest_long_copy && spares_[class_of(length)] != nullptr;
  }

  /// For a length within the budget. Null if the system has no memory.
  std::byte* take(std::size_t length);
  void give_back(ByteSpan block);

 private:
  struct Spare {
    Spare* next;
  };

  static constexpr std::size_t smallest_block = 64;
  static constexpr std::size_t shortest_long_copy = 256 * kibibyte;

  /// The position of the leading bit of the last index, and the two bits after it.
  static std::size_t class_of(std::size_t length) {
    const std::size_t last = (length < smallest_block ? smallest_block : length) - 1;
    const std::size_t shift = std::bit_width(last) - 3;
    return shift * 4 + (last >> shift) % 4;
  }
  static std::size_t block_bytes(std::size_t size_class) {
    return (size_class % 4 + 5) << size_class / 4;
  }
  [[nodiscard]] bool would_hold_too_much(std::size_t more_bytes) const {
    return long_copies_.touched_bytes() + spare_bytes_ + used_ + more_bytes > budget_ + budget_ / 4;
  }
  void free_spares();

  std::uint64_t budget_;
  LongCopies long_copies_;
  std::uint64_t used_ = 0;  ///< In blocks.
  std::uint64_t spare_bytes_ = 0;
  std::array<Spare*, 4 * 64> spares_{};
};

}  // namespace orrery::rank
