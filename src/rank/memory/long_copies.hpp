// Room for the long copies of buffer-only sends.
//
// A copy into fresh pages takes ten times as long as one into used pages, and longer still in a
// virtual machine. The receiver waits meanwhile. So copies of all lengths share one range of
// addresses, and only a burst that is larger than any before it touches fresh pages.
#pragma once

#include <functional>

#include "base/descriptor.hpp"
#include "rank/memory/range_allocator.hpp"

namespace orrery::rank {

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

}  // namespace orrery::rank
