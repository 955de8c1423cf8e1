#include "core/match/posted_queue.hpp"

#include <algorithm>

namespace orrery::core {

PoolIndex PostedQueue::push(const PostedReceive& receive) {
  ++count_for(receive.pattern);
  const PoolIndex index = receives_.add(receive);
  lists_.append(index, receive.pattern.hash(),
                [&](PoolIndex entry) { return is_alike(entry, receive.pattern); });
  ++use_of(receive.pattern.shape()).receives;
  return index;
}

PoolIndex PostedQueue::find(wire::PeerId source, Tag tag) const {
  PoolIndex oldest = no_index;
  for (const ShapeInUse& use : shapes_) {
    const Pattern key = use.shape.pattern_for(source, tag);
    const PoolIndex found =
        lists_.find(key.hash(), [&](PoolIndex entry) { return is_alike(entry, key); });
    if (found == no_index) continue;
    if (oldest == no_index || receives_[found].order < receives_[oldest].order) oldest = found;
  }
  return oldest;
}

PostedReceive PostedQueue::take(PoolIndex index) {
  const PostedReceive receive = receives_[index];
  lists_.remove(index, receive.pattern.hash());
  receives_.remove(index);
  --count_for(receive.pattern);
  ShapeInUse& use = use_of(receive.pattern.shape());
  if (--use.receives == 0) {
    use = shapes_.back();
    shapes_.pop_back();
  }
  return receive;
}

const PostedReceive* PostedQueue::prefetch(wire::PeerId source, Tag tag, Reach reach) const {
  for (const ShapeInUse& use : shapes_) {
    const std::uint32_t hash = use.shape.hash(source, tag);
    if (reach == Reach::place) {
      lists_.prefetch_place(hash);
    } else if (const PoolIndex index = lists_.guess(hash); index != no_index) {
      if (reach == Reach::dependants) return &receives_[index];
      orrery::prefetch(receives_[index]);
      lists_.prefetch_entry(index);
    }
  }
  return nullptr;
}

std::vector<PoolIndex> PostedQueue::all() const {
  std::vector<PoolIndex> indexes;
  if (!empty()) lists_.for_each([&](PoolIndex index) { indexes.push_back(index); });
  std::ranges::sort(indexes, {}, [&](PoolIndex index) { return receives_[index].order; });
  return indexes;
}

bool PostedQueue::is_alike(PoolIndex index, const Pattern& pattern) const {
  lists_.prefetch_entry(index);
  const Pattern& own = receives_[index].pattern;
  return own.shape() == pattern.shape() && own.accepts(pattern.source, pattern.tag);
}

PostedQueue::ShapeInUse& PostedQueue::use_of(const Shape& shape) {
  const auto found = std::ranges::find(shapes_, shape, &ShapeInUse::shape);
  return found != shapes_.end() ? *found : shapes_.emplace_back(ShapeInUse{shape});
}

std::uint32_t& PostedQueue::count_for(const Pattern& pattern) {
  return pattern.any_source() ? by_source_.back()
                              : by_source_[pattern.source.machine.value % machine_classes];
}

}  // namespace orrery::core
