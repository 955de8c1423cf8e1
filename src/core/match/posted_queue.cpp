#include "core/match/posted_queue.hpp"

#include <algorithm>

namespace orrery::core {
namespace {

std::uint32_t hash_of_source(const Pattern& pattern) {
  return Shape{}.hash(pattern.source, {});
}

}  // namespace

void PostedQueue::list_oldest() {
  const PoolIndex index = oldest_unlisted_;
  PostedReceive& receive = receives_[index];
  sources_.append(index, hash_of_source(receive.pattern), [&](PoolIndex entry) {
    return receives_[entry].pattern.source == receive.pattern.source;
  });
  receive.is_listed = true;
  oldest_unlisted_ = unindexed_.after(index);
}

void PostedQueue::unlist(PoolIndex index) {
  sources_.remove(index, hash_of_source(receives_[index].pattern));
}

void PostedQueue::index_oldest() {
  const PoolIndex index = unindexed_.oldest();
  if (index == oldest_unlisted_) list_oldest();
  unindexed_.remove(index);
  PostedReceive& receive = receives_[index];
  receive.is_indexed = true;
  ++indexed_;
  lists_.append(index, receive.pattern.hash(),
                [&](PoolIndex entry) { return is_alike(entry, receive.pattern); });
  shapes_.add(receive.pattern, receive.order);
}

PoolIndex PostedQueue::look_up(wire::PeerId source, Tag tag) const {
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

void PostedQueue::unindex(PoolIndex index) {
  const Pattern& pattern = receives_[index].pattern;
  lists_.remove(index, pattern.hash());
  shapes_.remove(pattern.shape());
  --indexed_;
}

reserve::Vector<PoolIndex> PostedQueue::all() {
  return all_of_sources([](const PostedReceive&) { return true; });
}

void PostedQueue::sort_by_age(reserve::Vector<PoolIndex>& indexes) const {
  const auto order = [&](PoolIndex index) { return receives_[index].order; };
  if (!std::ranges::is_sorted(indexes, {}, order)) std::ranges::sort(indexes, {}, order);
}

bool PostedQueue::is_alike(PoolIndex index, const Pattern& pattern) const {
  lists_.prefetch_entry(index);
  const Pattern& own = receives_[index].pattern;
  return own.shape() == pattern.shape() && own.accepts(pattern.source, pattern.tag);
}

}  // namespace orrery::core
