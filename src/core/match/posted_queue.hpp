// The receives of one context that no message has matched yet.
#pragma once

#include "core/match/keyed_lists.hpp"
#include "core/match/pattern.hpp"
#include "core/match/posted_shapes.hpp"

namespace orrery::core {

struct PostedReceive {
  Pattern pattern;
  wire::Extent buffer;
  wire::RequestId request;
  wire::ReceiveMode mode{};
  bool is_dropped = false;  ///< It only peeks, until the machines that are held have looked for it.
  bool is_indexed = false;
  bool is_listed = false;   ///< Under its source. Each that is indexed is listed too.
  std::uint64_t order = 0;  ///< Greater for each that is pushed.
};

/// An arrival costs at most one hash lookup for each shape that came into use before its match was
/// posted, whatever the number of receives. A receive is indexed only once a message has passed it
/// by, so messages that come in the order of their receives cost no hashing at all. The
/// exception is a very deep queue, where one message or one loss would have to index them all.
class PostedQueue {
 public:
  PoolIndex push(const PostedReceive& receive) {
    const PoolIndex index = receives_.add(receive);
    unindexed_.append(index);
    if (oldest_unlisted_ == no_index) oldest_unlisted_ = index;
    if (size() - indexed_ > most_unindexed) index_oldest();
    return index;
  }
  /// The oldest receive that accepts such a message, or `no_index`.
  PoolIndex find(wire::PeerId source, Tag tag) {
    const PoolIndex found = indexed_ > 0 ? look_up(source, tag) : no_index;
    if (found != no_index) return found;
    while (unindexed_.oldest() != no_index &&
           !receives_[unindexed_.oldest()].pattern.accepts(source, tag)) {
      index_oldest();
    }
    return unindexed_.oldest();
  }
  /// The reference lasts until the next push.
  const PostedReceive& take(PoolIndex index) {
    if (index == oldest_unlisted_) oldest_unlisted_ = unindexed_.after(index);
    if (receives_[index].is_listed) unlist(index);
    receives_[index].is_indexed ? unindex(index) : unindexed_.remove(index);
    receives_.remove(index);
    return receives_[index];
  }
  /// It keeps its place, but takes no message any more.
  void note_dropped(PoolIndex index) {
    receives_[index].mode = wire::ReceiveMode::peek;
    receives_[index].is_dropped = true;
  }
  /// The indexes of all receives, oldest first.
  [[nodiscard]] reserve::Vector<PoolIndex> all();
  /// The same for some sources, of which `any_peer` is one: those whose oldest or newest receive is
  /// `wanted`. The receives of other sources cost nothing.
  template <typename Wanted>
  [[nodiscard]] reserve::Vector<PoolIndex> all_of_sources(Wanted wanted) {
    reserve::Vector<PoolIndex> indexes;
    if (empty()) return indexes;
    while (oldest_unlisted_ != no_index) list_oldest();
    sources_.for_each_key([&](PoolIndex oldest, PoolIndex newest) {
      if (wanted(receives_[oldest]) || wanted(receives_[newest]))
        sources_.for_each_among(oldest, [&](PoolIndex index) { indexes.push_back(index); });
    });
    sort_by_age(indexes);
    return indexes;
  }

  // These are for the Lookahead, in this order.
  void prefetch_places(wire::PeerId source, Tag tag) const {
    for_each_hash(source, tag, [&](std::uint32_t hash) { lists_.prefetch_place(hash); });
  }
  /// Visits the receives among which `find` is all but sure to choose.
  template <typename Visit>
  void for_each_guess(wire::PeerId source, Tag tag, Visit visit) const {
    for_each_hash(source, tag, [&](std::uint32_t hash) {
      if (const PoolIndex index = lists_.guess(hash); index != no_index) visit(index);
    });
  }
  void prefetch_entry(PoolIndex index) const {
    prefetch(receives_[index]);
    lists_.prefetch_entry(index);
    sources_.prefetch_entry(index);
  }
  void prefetch_neighbours(PoolIndex index) const { sources_.prefetch_neighbours(index); }

  const PostedReceive& operator[](PoolIndex index) const { return receives_[index]; }
  [[nodiscard]] bool empty() const { return receives_.empty(); }
  [[nodiscard]] std::size_t size() const { return receives_.size(); }

 private:
  /// Indexing so many takes some milliseconds.
  static constexpr std::size_t most_unindexed = std::size_t{1} << 17;

  template <typename Visit>
  void for_each_hash(wire::PeerId source, Tag tag, Visit visit) const {
    constexpr std::size_t most_shapes = 4;
    const auto uses = shapes_.in_order();
    for (const PostedShapes::Use& use : uses.first(std::min(uses.size(), most_shapes))) {
      if (use.may_accept(tag)) visit(use.shape.hash(source, tag));
    }
  }
  [[nodiscard]] PoolIndex look_up(wire::PeerId source, Tag tag) const;
  void list_oldest();
  void unlist(PoolIndex index);
  void index_oldest();
  void unindex(PoolIndex index);
  void sort_by_age(reserve::Vector<PoolIndex>& indexes) const;
  [[nodiscard]] bool is_alike(PoolIndex index, const Pattern& pattern) const;

  Pool<PostedReceive> receives_;
  IndexList unindexed_;                   ///< These are younger than all the others.
  PoolIndex oldest_unlisted_ = no_index;  ///< No younger one is listed either.
  std::size_t indexed_ = 0;
  KeyedLists lists_;
  KeyedLists sources_;
  PostedShapes shapes_;
};

}  // namespace orrery::core
