#pragma once

#include <mutex>

#include "base/descriptor.hpp"
#include "orrery/orrery.hpp"
#include "rank/memory/allocations_in_use.hpp"
#include "rank/memory/range_allocator.hpp"
#include "rank/session/fork_guard.hpp"

namespace orrery::rank {

/// The memory behind Allocation: one sparse file, which every agent of this process maps as well.
/// Whatever is not handed out holds zeroes, and takes no memory if it spans a page.
class Arena {
 public:
  /// Made on first use, and never destroyed. A forked child gets one of its own.
  static Result<Arena*> of_this_process(Operation operation);

  /// The file's last page is not handed out, as it holds ipc/heir_mark.hpp and
  /// ipc/page_changes.hpp. The first `unmapped_bytes` of the range are mapped only as they are
  /// handed out.
  Arena(Descriptor file, Mapping mapping, std::uint64_t unmapped_bytes);

  [[nodiscard]] const Descriptor& file() const { return file_; }
  [[nodiscard]] ByteSpan bytes() const {
    return mapping_.bytes().first(mapping_.bytes().size() - page_bytes);
  }

  /// Aligned to a page if it is that long, and else to a cache line. Empty if there is no room.
  ByteSpan take(std::size_t length);
  /// Ignores memory of another arena, such as a forked child has from its parent. Memory that
  /// is in use waits for a `reclaim` after its last user.
  static void give_back(ByteSpan memory);
  [[nodiscard]] AllocationsInUse& in_use() { return in_use_; }
  /// May take long, so no session's lock must be held.
  void reclaim();

 private:
  [[nodiscard]] Outcome<> open_last_page();
  [[nodiscard]] bool free_pages(std::uint64_t start, std::uint64_t end);
  [[nodiscard]] Outcome<> mark_as_inherited();
  [[nodiscard]] bool open_up_to(std::uint64_t end);
  void clear(ByteSpan memory);
  void clear_and_free(ByteSpan memory);

  ForkGuard fork_guard_;
  Descriptor file_;
  Mapping mapping_;
  std::uint64_t unmapped_bytes_;
  bool counts_holes_ = false;  ///< Only a card needs that, and it takes a page.
  std::mutex mutex_;
  RangeAllocator ranges_;
  std::uint64_t open_bytes_ = 0;  ///< How much, from the start, may be read and written.
  AllocationsInUse in_use_;
};

}  // namespace orrery::rank
