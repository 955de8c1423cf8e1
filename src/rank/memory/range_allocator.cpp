#include "rank/memory/range_allocator.hpp"

#include "base/bytes.hpp"
#include "rank/api/errors.hpp"

namespace orrery::rank {

std::optional<std::uint64_t> RangeAllocator::take(std::uint64_t length, std::uint64_t alignment) {
  // The best fit may be spoilt by its alignment. One that is longer by that much can't be.
  for (const std::uint64_t least : {length, length + alignment - 1}) {
    const auto found = lengths_and_starts_.lower_bound({least, 0});
    if (found == lengths_and_starts_.end()) break;
    const Range free{found->second, found->second + found->first};
    const std::uint64_t start = round_up(free.start, alignment);
    if (start + length > free.end) continue;
    erase(free);
    insert({start + length, free.end});
    insert({free.start, start});
    return start;
  }
  return std::nullopt;
}

RangeAllocator::Range RangeAllocator::give_back(Range range) {
  if (const auto after = end_by_start_.find(range.end); after != end_by_start_.end()) {
    range.end = after->second;
    erase({after->first, after->second});
  }
  auto before = end_by_start_.lower_bound(range.start);
  if (before != end_by_start_.begin() && (--before)->second == range.start) {
    range.start = before->first;
    erase({before->first, before->second});
  }
  insert(range);
  return range;
}

/// It takes the nodes of the range that was erased last, so all that a lack of memory can lose is
/// padding, or the addresses that are being given back.
void RangeAllocator::insert(Range range) {
  if (range.start == range.end) return;
  const std::pair length_and_start{range.end - range.start, range.start};
  if (spare_by_start_ && spare_by_length_) {
    spare_by_start_.key() = range.start;
    spare_by_start_.mapped() = range.end;
    spare_by_length_.value() = length_and_start;
    end_by_start_.insert(std::exchange(spare_by_start_, {}));
    lengths_and_starts_.insert(std::exchange(spare_by_length_, {}));
    return;
  }
  const bool listed = found_memory_for([&] {
    end_by_start_.emplace(range.start, range.end);
    lengths_and_starts_.insert(length_and_start);
  });
  if (!listed) end_by_start_.erase(range.start);
}

void RangeAllocator::erase(Range range) {
  spare_by_start_ = end_by_start_.extract(range.start);
  spare_by_length_ = lengths_and_starts_.extract({range.end - range.start, range.start});
}

}  // namespace orrery::rank
