#include "core/match/posted_queue.hpp"

#include <algorithm>

namespace orrery::core {
namespace {

constexpr std::size_t shapes_prefetched = 8;

std::uint32_t hash_of_source(const Pattern& pattern) {
  return Shape{}.hash(pattern.source, {});
}

}  // namespace

PoolIndex PostedQueue::push(const PostedReceive& receive) {
  ++count_for(receive.pattern);
  const PoolIndex index = receives_.add(receive);
  lists_.append(index, receive.pattern.hash(),
                [&](PoolIndex entry) { return is_alike(entry, receive.pattern); });
  sources_.append(index, hash_of_source(receive.pattern), [&](PoolIndex entry) {
    return receives_[entry].pattern.source == receive.pattern.source;
  });
  shapes_.add(receive.pattern, receive.order);
  return index;
}

PoolIndex PostedQueue::find(wire::PeerId source, Tag tag) const {
  PoolIndex oldest = no_index;
  std::uint64_t oldest_order = UINT64_MAX;
  for (const PostedShapes::Use& use : shapes_.in_order()) {
    if (use.first_order > oldest_order) break;
    if (!use.may_accept(tag)) continue;
    const Pattern key = use.shape.pattern_for(source, tag);
    const PoolIndex found =
        lists_.find(key.hash(), [&](PoolIndex entry) { return is_alike(entry, key); });
    if (found == no_index || receives_[found].order >= oldest_order) continue;
    oldest = found;
    oldest_order = receives_[found].order;
  }
  return oldest;
}

PostedReceive PostedQueue::take(PoolIndex index) {
  const PostedReceive receive = receives_[index];
  lists_.remove(index, receive.pattern.hash());
  sources_.remove(index, hash_of_source(receive.pattern));
  receives_.remove(index);
  --count_for(receive.pattern);
  shapes_.remove(receive.pattern.shape());
  return receive;
}

const PostedReceive* PostedQueue::prefetch(wire::PeerId source, Tag tag, Reach reach) const {
  const std::span uses = shapes_.in_order();
  for (const PostedShapes::Use& use : uses.first(std::min(uses.size(), shapes_prefetched))) {
    if (!use.may_accept(tag)) continue;
    const std::uint32_t hash = use.shape.hash(source, tag);
    if (reach == Reach::place) {
      lists_.prefetch_place(hash);
    } else if (const PoolIndex index = lists_.guess(hash); index != no_index) {
      if (reach == Reach::dependants) return &receives_[index];
      orrery::prefetch(receives_[index]);
      lists_.prefetch_entry(index);
      sources_.prefetch_entry(index);
    }
  }
  return nullptr;
}

std::vector<PoolIndex> PostedQueue::all() const {
  return all_of_sources([](const PostedReceive&) { return true; });
}

void PostedQueue::sort_by_age(std::vector<PoolIndex>& indexes) const {
  const auto order = [&](PoolIndex index) { return receives_[index].order; };
  if (!std::ranges::is_sorted(indexes, {}, order)) std::ranges::sort(indexes, {}, order);
}

bool PostedQueue::is_alike(PoolIndex index, const Pattern& pattern) const {
  lists_.prefetch_entry(index);
  const Pattern& own = receives_[index].pattern;
  return own.shape() == pattern.shape() && own.accepts(pattern.source, pattern.tag);
}

std::uint32_t& PostedQueue::count_for(const Pattern& pattern) {
  return pattern.any_source() ? by_source_.back()
                              : by_source_[pattern.source.machine.value % machine_classes];
}

}  // namespace orrery::core
