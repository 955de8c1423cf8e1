#include "core/match/unexpected_queue.hpp"

#include <algorithm>

namespace orrery::core {
namespace {

/// A queue this short is cheaper to walk than to index.
constexpr std::size_t walk_limit = 8;
constexpr std::size_t envelopes_kept = 16384;

}  // namespace

PoolIndex UnexpectedQueue::push(const Envelope& envelope, Stamp arrived) {
  const PoolIndex index = allocate();
  envelopes_[index] = envelope;
  arrivals_.append(index);
  stamps_[index] = arrived;
  for (View& view : views()) index_in(view, index);
  // Or a flood would outrun the steps.
  if (undrafted_ != no_index) extend_draft(1);
  return index;
}

PoolIndex UnexpectedQueue::find(const Pattern& pattern) {
  if (empty()) return no_index;
  if (undrafted_ != no_index) extend_draft();
  if (const auto found = find_as_is(pattern)) return *found;
  if (!start_draft(pattern.shape()))
    return arrivals_.find([&](PoolIndex index) { return accepts(pattern, index); });
  extend_draft();
  return search(views().back(), pattern).value_or(no_index);
}

bool UnexpectedQueue::prepare_for(const Pattern& pattern) {
  if (undrafted_ == no_index) {
    const View* view = view_of(pattern.shape());
    const bool has_own_view = view != nullptr && view->shape == pattern.shape();
    if (has_own_view || empty() || find_as_is(pattern) || !start_draft(pattern.shape()))
      return true;
  }
  return extend_draft(indexing_step);
}

Envelope UnexpectedQueue::take(PoolIndex index) {
  if (undrafted_ != no_index) extend_draft();
  const Envelope envelope = envelopes_[index];
  arrivals_.remove(index);
  for (View& view : views())
    view.lists.remove(index, view.shape.hash(envelope.source, envelope.tag));
  envelopes_[index].at_sender = false;
  envelopes_[index].payload = std::exchange(vacant_, index);
  if (--size_ == 0) start_over();
  return envelope;
}

const Envelope* UnexpectedQueue::prefetch(const Pattern& pattern, Reach reach) const {
  const View* view = view_of(pattern.shape());
  if (view == nullptr) return nullptr;
  const std::uint32_t hash = view->shape.hash(pattern.source, pattern.tag);
  if (reach == Reach::place) {
    view->lists.prefetch_place(hash);
  } else if (const PoolIndex index = view->lists.guess(hash); index != no_index) {
    if (reach == Reach::dependants) return &prefetch_dependants(index);
    prefetch_entry(index);
  }
  return nullptr;
}

void UnexpectedQueue::prefetch_entry(PoolIndex index) const {
  orrery::prefetch(envelopes_[index]);
  arrivals_.prefetch(index);
  for (const View& view : views()) view.lists.prefetch_entry(index);
}

const Envelope& UnexpectedQueue::prefetch_dependants(PoolIndex index) const {
  const Envelope& envelope = envelopes_[index];
  arrivals_.prefetch_neighbours(index);
  prefetch_for_push(envelope.source, envelope.tag);  // The same places.
  prefetch_line(&stamps_[index]);                    // The next to arrive takes this index.
  return envelope;
}

void UnexpectedQueue::prefetch_for_push(wire::PeerId source, Tag tag) const {
  for (const View& view : views()) view.lists.prefetch_place(view.shape.hash(source, tag));
}

PoolIndex UnexpectedQueue::allocate() {
  ++size_;
  if (vacant_ != no_index) return std::exchange(vacant_, envelopes_[vacant_].payload);
  envelopes_.grow_to(size_);
  stamps_.grow_to(size_);
  return size_ - 1;
}

/// That keeps the next burst in address order, and gives back the memory of a long queue.
void UnexpectedQueue::start_over() {
  vacant_ = no_index;
  views_used_ = 0;
  if (envelopes_.size() > envelopes_kept) *this = {};
}

/// The shape's own view, or else the one that may serve it too.
const UnexpectedQueue::View* UnexpectedQueue::view_of(const Shape& shape) const {
  const View* wider = nullptr;
  for (const View& view : views()) {
    if (view.shape == shape) return &view;
    if (view.shape == shape.without_source()) wider = &view;
  }
  return wider;
}

std::optional<PoolIndex> UnexpectedQueue::find_as_is(const Pattern& pattern) const {
  // Receives that come in the order of arrival need no view at all.
  const PoolIndex oldest = arrivals_.oldest();
  if (accepts(pattern, oldest)) return oldest;
  if (size_ <= walk_limit)
    return arrivals_.find([&](PoolIndex index) { return accepts(pattern, index); });
  const View* view = view_of(pattern.shape());
  return view != nullptr ? search(*view, pattern) : std::nullopt;
}

bool UnexpectedQueue::start_draft(const Shape& shape) {
  // It takes the place of the one with sources, until that proves to be needed after all.
  const auto replaced = std::ranges::find(views(), shape.with_source(), &View::shape);
  if (replaced != views().end()) {
    std::swap(*replaced, views().back());
    views_[--views_used_] = {};
  }
  if (views_used_ == view_limit) return false;
  if (views_used_ == views_.size()) views_.emplace_back();
  views_[views_used_].shape = shape;
  undrafted_ = arrivals_.oldest();
  return true;
}

bool UnexpectedQueue::extend_draft(std::size_t envelopes) {
  for (; envelopes > 0 && undrafted_ != no_index; --envelopes) {
    index_in(views_[views_used_], undrafted_);
    undrafted_ = arrivals_.after(undrafted_);
  }
  if (undrafted_ != no_index) return false;
  ++views_used_;
  return true;
}

std::optional<PoolIndex> UnexpectedQueue::search(const View& view, const Pattern& pattern) const {
  const Pattern key = view.shape.pattern_for(pattern.source, pattern.tag);
  const PoolIndex oldest = view.lists.find(key.hash(), [&](PoolIndex index) {
    // It is about to be taken, so its links may as well miss the cache together with it.
    prefetch_entry(index);
    return accepts(key, index);
  });
  std::size_t passed = 0;
  const PoolIndex found = view.lists.find_among(
      oldest, [&](PoolIndex index) { return accepts(pattern, index) || ++passed > walk_limit; });
  return passed > walk_limit ? std::nullopt : std::optional{found};
}

void UnexpectedQueue::index_in(View& view, PoolIndex index) {
  const Pattern key = view.shape.pattern_for(envelopes_[index].source, envelopes_[index].tag);
  view.lists.append(index, key.hash(), [&](PoolIndex entry) { return accepts(key, entry); });
}

}  // namespace orrery::core
