// The messages of one context that no receive has matched yet.
#pragma once

#include <optional>
#include <tuple>
#include <vector>

#include "core/insight/stamp.hpp"
#include "core/match/keyed_lists.hpp"
#include "core/match/pattern.hpp"
#include "core/match/reach.hpp"

namespace orrery::core {

/// The first receive of each shape builds a view: an index by just what that shape looks at. A
/// search then costs the same at any depth. Views last until the queue is empty.
///
/// A view that ignores sources also serves the receives that name one, for as long as few envelopes
/// share a tag. That is just when a second view would take the most memory.
class UnexpectedQueue {
 public:
  /// Four masks, with and without a source. Receives of further shapes walk the queue.
  static constexpr std::size_t view_limit = 8;
  static constexpr std::size_t indexing_step = 2048;

  PoolIndex push(const Envelope& envelope, Stamp arrived = {});
  /// The oldest envelope that `pattern` accepts, or `no_index`.
  PoolIndex find(const Pattern& pattern);
  Envelope take(PoolIndex index);
  /// Whether `find` has the view that it needs. If not, indexes a step's worth of envelopes more.
  bool prepare_for(const Pattern& pattern);
  /// Prepares for a `find` and `take`. At the last reach, gives the envelope that they may come to.
  const Envelope* prefetch(const Pattern& pattern, Reach reach) const;
  void prefetch_for_push(wire::PeerId source, Tag tag) const;

  /// Removes the envelopes that are `wanted`, and returns them oldest first.
  template <typename Wanted>
  std::vector<Envelope> take_if(Wanted wanted) {
    std::vector<PoolIndex> found;
    arrivals_.for_each([&](PoolIndex index) {
      if (wanted(envelopes_[index])) found.push_back(index);
    });
    std::vector<Envelope> taken;
    taken.reserve(found.size());
    for (const PoolIndex index : found) taken.push_back(take(index));
    return taken;
  }

  /// Visits every envelope. The visitor may change anything but the source and the tag.
  template <typename Visit>
  void for_each(Visit visit) {
    arrivals_.for_each([&](PoolIndex index) { visit(envelopes_[index]); });
  }

  /// Visits envelopes with their stamps, oldest first, and no more than `most`, which is not 0.
  template <typename Visit>
  void for_oldest(std::size_t most, Visit visit) const {
    std::ignore = arrivals_.find([&](PoolIndex index) {
      visit(envelopes_[index], stamps_[index]);
      return --most == 0;
    });
  }

  const Envelope& operator[](PoolIndex index) const { return envelopes_[index]; }
  /// Null unless an envelope has that index now, and its payload is with the sender.
  Envelope* lacking_payload_at(PoolIndex index) {
    return index < envelopes_.size() && envelopes_[index].at_sender ? &envelopes_[index] : nullptr;
  }
  [[nodiscard]] bool empty() const { return size_ == 0; }

 private:
  struct View {
    Shape shape;
    KeyedLists lists{66};  ///< Any emptier, and three views would pass an envelope's budget.
  };

  std::span<View> views() { return std::span{views_}.first(views_used_); }
  [[nodiscard]] std::span<const View> views() const { return std::span{views_}.first(views_used_); }
  void prefetch_entry(PoolIndex index) const;
  const Envelope& prefetch_dependants(PoolIndex index) const;
  PoolIndex allocate();
  void start_over();
  [[nodiscard]] const View* view_of(const Shape& shape) const;
  /// As `find`. Nothing if that needs a view of the pattern's own shape first.
  [[nodiscard]] std::optional<PoolIndex> find_as_is(const Pattern& pattern) const;
  [[nodiscard]] bool accepts(const Pattern& pattern, PoolIndex index) const {
    return pattern.accepts(envelopes_[index].source, envelopes_[index].tag);
  }
  /// False if there are too many views.
  bool start_draft(const Shape& shape);
  /// True once it has become a view.
  bool extend_draft(std::size_t envelopes = SIZE_MAX);
  /// As `find`. Nothing if too many envelopes of other sources are in the way.
  [[nodiscard]] std::optional<PoolIndex> search(const View& view, const Pattern& pattern) const;
  void index_in(View& view, PoolIndex index);

  /// Not a `Pool`, whose list of vacancies would add 4 bytes to each. Here they are chained through
  /// `payload`, from `vacant_`.
  ChunkedArray<Envelope, 64> envelopes_;
  PoolIndex vacant_ = no_index;
  PoolIndex size_ = 0;
  IndexList arrivals_;
  ChunkedArray<Stamp> stamps_;  ///< By index. Apart, as matching never looks at them.
  std::vector<View> views_;
  std::size_t views_used_ = 0;
  /// While the view after those in use is being built, the oldest envelope that it lacks.
  PoolIndex undrafted_ = no_index;
};

}  // namespace orrery::core
