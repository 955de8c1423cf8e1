#pragma once

#include <array>
#include <bit>
#include <functional>

#include "base/descriptor.hpp"
#include "rank/memory/range_allocator.hpp"

namespace orrery::rank {

/// Room for the long copies of buffer-only sends.
///
/// A copy into fresh pages takes ten times as long as one into used pages, and longer still in a
/// virtual machine. The receiver waits meanwhile. So copies of all lengths share one range of
/// addresses, and only a burst that is larger than any before it touches fresh pages.
class LongCopies {
 public:
  /// Takes no addresses before the first copy.
  explicit LongCopies(std::uint64_t capacity) : capacity_(capacity) {}
  ~LongCopies() { release_if_unused(); }
  LongCopies(const LongCopies&) = delete;
  LongCopies& operator=(const LongCopies&) = delete;

  /// Null if there is no gap of that length, or the system has no memory.
  std::byte* take(std::size_t length);
  void give_back(ByteSpan copy);
  /// Gives all its memory back to the system, unless it holds a copy.
  void release_if_unused();

  [[nodiscard]] bool holds(ByteView copy) const {
    return !std::less{}(copy.data(), bytes_.data()) &&
           std::less{}(copy.data(), bytes_.data() + bytes_.size());
  }
  /// How much has ever been handed out, counting each page once.
  [[nodiscard]] std::uint64_t touched_bytes() const { return touched_bytes_; }

 private:
  bool reserve();

  std::uint64_t capacity_;
  ByteSpan bytes_;
  std::optional<RangeAllocator> ranges_;
  std::uint64_t touched_bytes_ = 0;
  std::size_t copies_ = 0;
};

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
