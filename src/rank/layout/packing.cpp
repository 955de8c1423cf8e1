#include "rank/layout/packing.hpp"

#include "rank/layout/bindings.hpp"

namespace orrery::rank {
namespace {

std::uint64_t address_of(const std::byte* start) {
  return reinterpret_cast<std::uintptr_t>(start);
}

wire::Extent range_of(ByteView packed) {
  return {address_of(packed.data()), packed.size()};
}

/// The distance from a block to one that comes about a page's worth of cache lines later, or 0.
std::uint64_t prefetch_distance(const wire::Shape& shape) {
  const std::uint64_t stride = shape.dimensions.front().stride;
  const std::uint64_t fetched = std::min({stride, -stride, shape.element_bytes + cache_line_bytes});
  return stride == 0 || fetched > 2 * page_bytes ? 0 : stride * (1 + page_bytes / fetched);
}

/// The processor's own prefetching stops at the end of each page, and is poor across gaps.
template <typename Copy>
bool copy_each_block(ByteView packed, Copy copy) {
  if (packed.empty()) return true;
  const auto binding = find_binding(range_of(packed));
  if (!binding) return false;
  guard_watch.note_buffer();
  const std::uint64_t ahead = prefetch_distance(binding->layout->shape());
  return binding->walk(range_of(packed), [copy, ahead](ByteSpan block) mutable {
    for (std::size_t done = 0; ahead != 0 && done < block.size(); done += cache_line_bytes)
      __builtin_prefetch(bytes_at({address_of(block.data()) + ahead + done, 0}).data());
    return copy(block);
  });
}

}  // namespace

bool pack(std::byte* target, ByteView packed) {
  return copy_each_block(packed, [target](ByteView block) mutable {
    return guarded_copy(std::exchange(target, target + block.size()), block);
  });
}

bool unpack(const std::byte* packed, ByteView source) {
  return copy_each_block({packed, source.size()}, [next = source.data()](ByteSpan block) mutable {
    return guarded_copy(block.data(), {std::exchange(next, next + block.size()), block.size()});
  });
}

bool touch_blocks(ByteView packed, Use use) {
  if (packed.empty()) return true;
  guard_watch.note_buffer();
  return for_each_block(range_of(packed), [use, touched = UINT64_MAX](ByteView block) mutable {
    const std::uint64_t first = address_of(block.data()) / page_bytes;
    const std::uint64_t last = (address_of(block.data()) + block.size() - 1) / page_bytes;
    const bool is_known = std::exchange(touched, last) == first && first == last;
    return is_known || guarded_touch(block, use);
  });
}

ByteView hull_of(ByteView packed) {
  const auto binding = find_binding(range_of(packed));
  return binding ? bytes_at(binding->hull()) : ByteView{};
}

}  // namespace orrery::rank
