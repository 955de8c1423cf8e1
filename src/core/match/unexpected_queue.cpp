#include "core/match/unexpected_queue.hpp"

#include <algorithm>

#include "base/invariant.hpp"

namespace orrery::core {
namespace {

/// A queue this short is cheaper to walk than to index.
constexpr std::size_t walk_limit = 8;
constexpr std::size_t envelopes_kept = 16384;
constexpr Shape by_source{~0ULL, false};

}  // namespace

PoolIndex UnexpectedQueue::push(const Envelope& envelope, Stamp arrived) {
  const PoolIndex index = allocate();
  envelopes_[index] = envelope;
  arrivals_.append(index);
  stamps_[index] = arrived;
  for (View& view : views()) index_in(view, index);
  if (sequences_) sequences_->add(envelopes_, index);
  if (walk_ && walk_->next == no_index) walk_->next = index;
  if (size_ == deep && views_used_ == 0 && !is_drafting()) start_draft(last_shape_);
  // More than one, so that a flood can't outrun the draft.
  if (is_drafting()) extend_draft(2);
  return index;
}

PoolIndex UnexpectedQueue::find_waiting(wire::PeerId source, wire::SequenceNumber sequence) {
  if (empty()) return no_index;
  if (bookmarks_) {
    const auto found = bookmarks_->find(key_of({.source = source, .sequence = sequence}));
    if (found != bookmarks_->end()) return found->second;
  }
  if (!sequences_) sequences_ = reserve::make_unique<SequenceIndex>(envelopes_);
  return sequences_->find(envelopes_, source, sequence);
}

void UnexpectedQueue::bookmark(PoolIndex index) {
  if (!bookmarks_) bookmarks_ = reserve::make_unique<reserve::HashMap<MessageKey, PoolIndex>>();
  (*bookmarks_)[key_of(envelopes_[index].ticket())] = index;
}

void UnexpectedQueue::forget_sequence(PoolIndex index) {
  if (sequences_) sequences_->remove(envelopes_, index);
  if (bookmarks_ && envelopes_[index].collecting)
    bookmarks_->erase(key_of(envelopes_[index].ticket()));
}

bool UnexpectedQueue::has_unmarked(const Pattern& pattern) {
  PoolIndex index = find(pattern);
  while (index != no_index && (index == marked_ || !accepts(pattern, index)))
    index = arrivals_.after(index);
  return index != no_index;
}

std::optional<PoolIndex> UnexpectedQueue::step_towards(const Pattern& pattern) {
  last_shape_ = pattern.shape();
  if (empty()) return no_index;
  if (const auto found = find_as_is(pattern)) return found;
  if (!walk_ || walk_->pattern != pattern) {
    walk_ = {pattern, arrivals_.oldest()};
    if (walked_ >= size_ && !is_drafting()) {
      drop_views_if([](const View& view) { return view.last_use == 0; });
      start_draft(pattern.shape());
      views_[views_used_].last_use = ++searches_;
    }
  }
  return walk(pattern);
}

std::optional<PoolIndex> UnexpectedQueue::walk(const Pattern& pattern) {
  PoolIndex next = walk_.value().next;
  std::size_t passed = 0;
  for (; passed < walking_step && next != no_index && !accepts(pattern, next); ++passed)
    next = arrivals_.after(next);
  walk_ = {pattern, next};
  walked_ += passed;
  if (passed > 0 && !reserve::is_low()) extend_draft(indexing_step);
  return passed < walking_step ? std::optional{next} : std::nullopt;
}

reserve::Vector<PoolIndex> UnexpectedQueue::all_from(wire::PeerId source) {
  const Pattern pattern = by_source.pattern_for(source, {});
  const auto is_from_source = [&](PoolIndex index) { return accepts(pattern, index); };
  reserve::Vector<PoolIndex> indexes;
  if (size_ <= walk_limit) {
    arrivals_.for_each([&](PoolIndex index) {
      if (is_from_source(index)) indexes.push_back(index);
    });
    return indexes;
  }
  if (std::ranges::count(views(), by_source, &View::shape) == 0) {
    start_draft(by_source);
    extend_draft(size_);
  }
  View& view = *std::ranges::find(views(), by_source, &View::shape);
  view.last_use = ++searches_;
  view.lists.for_each_among(view.lists.find(pattern.hash(), is_from_source),
                            [&](PoolIndex index) { indexes.push_back(index); });
  return indexes;
}

Envelope UnexpectedQueue::take(PoolIndex index) {
  const Envelope envelope = envelopes_[index];
  if (walk_ && walk_->next == index) walk_->next = arrivals_.after(index);
  for (View& view : views())
    view.lists.remove(index, view.shape.hash(envelope.source, envelope.tag));
  if (is_drafting()) remove_from_draft(index);
  forget_sequence(index);
  if (has_gaps()) move_gaps_from(index);
  arrivals_.remove(index);
  if (index == marked_) marked_ = no_index;
  envelopes_[index].at_sender = false;
  envelopes_[index].payload = std::exchange(vacant_, index);
  if (--size_ == 0) start_over();
  return envelope;
}

void UnexpectedQueue::leave_gap(wire::RequestId receive, PoolIndex index) {
  index != no_index ? gaps_.push_front({receive, index})
                    : gaps_.push_back({receive, arrivals_.newest()});
}

PoolIndex UnexpectedQueue::fill_gap(wire::RequestId receive, const Envelope& envelope,
                                    Stamp arrived) {
  const auto gap = gap_of(receive);
  const PoolIndex after = gap->after;
  const PoolIndex index = push(envelope, arrived);
  for (auto later = gaps_.erase(gap); later != gaps_.end(); ++later) {
    if (later->after == after) later->after = index;
  }
  // Each later envelope goes round to the back. It keeps its index, and so its gaps and its mark.
  reserve::List<Gap> gaps = std::exchange(gaps_, {});
  const PoolIndex marked = marked_;
  const auto first_later = [&] { return after == no_index ? oldest() : arrivals_.after(after); };
  for (PoolIndex next = first_later(); next != index; next = first_later()) {
    const Stamp stamp = stamps_[next];
    const PoolIndex again = push(take(next), stamp);
    ORRERY_INVARIANT(again == next);
  }
  gaps_ = std::move(gaps);
  marked_ = marked;
  walk_.reset();
  return index;
}

reserve::Vector<std::variant<PoolIndex, wire::RequestId>> UnexpectedQueue::places() const {
  reserve::HashMap<PoolIndex, reserve::Vector<wire::RequestId>> gaps_after;
  for (const Gap& gap : gaps_) gaps_after[gap.after].push_back(gap.receive);
  reserve::Vector<std::variant<PoolIndex, wire::RequestId>> places;
  places.reserve(size_ + gaps_.size());
  const auto add_gaps_after = [&](PoolIndex index) {
    if (const auto found = gaps_after.find(index); found != gaps_after.end())
      places.insert(places.end(), found->second.begin(), found->second.end());
  };
  add_gaps_after(no_index);
  arrivals_.for_each([&](PoolIndex index) {
    places.emplace_back(index);
    add_gaps_after(index);
  });
  return places;
}

reserve::List<UnexpectedQueue::Gap>::iterator UnexpectedQueue::gap_of(wire::RequestId receive) {
  const auto gap = std::ranges::find(gaps_, receive, &Gap::receive);
  ORRERY_INVARIANT(gap != gaps_.end());
  return gap;
}

[[gnu::noinline]] void UnexpectedQueue::move_gaps_from(PoolIndex index) {
  for (auto next = gaps_.begin(); next != gaps_.end();) {
    const auto gap = next++;
    if (gap->after != index) continue;
    gap->after = arrivals_.before(index);
    gaps_.splice(gaps_.end(), gaps_, gap);
  }
}

void UnexpectedQueue::prefetch_entry(PoolIndex index) const {
  orrery::prefetch(envelopes_[index]);
  arrivals_.prefetch(index);
  for (const View& view : views()) view.lists.prefetch_entry(index);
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
  sequences_.reset();
  bookmarks_.reset();
  walk_.reset();
  walked_ = 0;
  if (envelopes_.size() <= envelopes_kept) return;
  const Shape last_shape = last_shape_;
  reserve::List<Gap> gaps = std::move(gaps_);
  *this = {};
  gaps_ = std::move(gaps);
  last_shape_ = last_shape;
}

std::optional<std::size_t> UnexpectedQueue::view_of(const Shape& shape) const {
  std::optional<std::size_t> wider;
  for (std::size_t place = 0; place < views_used_; ++place) {
    if (views_[place].shape == shape) return place;
    if (views_[place].shape == shape.without_source()) wider = place;
  }
  return wider;
}

std::optional<PoolIndex> UnexpectedQueue::find_as_is(const Pattern& pattern) {
  const PoolIndex oldest = arrivals_.oldest();
  if (accepts(pattern, oldest)) return oldest;
  if (size_ <= walk_limit)
    return arrivals_.find([&](PoolIndex index) { return accepts(pattern, index); });
  const auto place = view_of(pattern.shape());
  if (!place) return std::nullopt;
  views_[*place].last_use = ++searches_;
  return search(views_[*place], pattern);
}

/// A draft would lose its place.
template <typename Unwanted>
void UnexpectedQueue::drop_views_if(Unwanted unwanted) {
  for (std::size_t place = views_used_; place-- > 0;) {
    if (!unwanted(views_[place])) continue;
    std::swap(views_[place], views().back());
    views_[--views_used_] = {};
  }
}

void UnexpectedQueue::start_draft(const Shape& shape) {
  if (is_drafting()) views_[views_used_] = {};
  // It takes the place of the one with sources, until that proves to be needed after all.
  drop_views_if([&](const View& view) { return view.shape == shape.with_source(); });
  if (views_used_ == view_limit) {
    const Shape stalest = std::ranges::min_element(views(), {}, &View::last_use)->shape;
    drop_views_if([&](const View& view) { return view.shape == stalest; });
  }
  if (views_used_ == views_.size()) views_.emplace_back();
  views_[views_used_].shape = shape;
  views_[views_used_].last_use = 0;
  undrafted_ = arrivals_.oldest();
  drafted_.clear();
  walked_ = 0;
}

void UnexpectedQueue::extend_draft(std::size_t envelopes) {
  if (is_drafting() && drafted_.size() < envelopes_.size()) drafted_.resize(envelopes_.size());
  for (; envelopes > 0 && is_drafting(); --envelopes) {
    index_in(views_[views_used_], undrafted_);
    drafted_[undrafted_] = true;
    pass_undrafted();
  }
}

void UnexpectedQueue::remove_from_draft(PoolIndex index) {
  if (index == undrafted_) return pass_undrafted();
  if (index >= drafted_.size() || !drafted_[index]) return;
  View& draft = views_[views_used_];
  draft.lists.remove(index, draft.shape.hash(envelopes_[index].source, envelopes_[index].tag));
  drafted_[index] = false;
}

/// Past the newest envelope, the draft becomes a view.
void UnexpectedQueue::pass_undrafted() {
  undrafted_ = arrivals_.after(undrafted_);
  if (is_drafting()) return;
  ++views_used_;
  walked_ = 0;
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
