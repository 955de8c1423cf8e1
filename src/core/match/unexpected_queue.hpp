// The messages of one context that no receive has matched yet.
#pragma once

#include <optional>
#include <tuple>
#include <variant>

#include "core/match/hash_tables.hpp"
#include "core/match/keyed_lists.hpp"
#include "core/match/pattern.hpp"
#include "core/match/sequence_index.hpp"
#include "core/match/stamp.hpp"
#include "wire/commands.hpp"

namespace orrery::core {

/// A view is an index by just what one shape of receive looks at, so a search in it costs the same
/// at any depth. A receive without a view walks the queue, which is many times quicker than
/// building one. Once walks have added up to the queue's length, each also drafts a part of a view.
/// Views last until the queue is empty, or a new one takes the place of the least recently used.
///
/// A view that ignores sources also serves the receives that name one, for as long as few envelopes
/// share a tag. That is just when a second view would take the most memory.
class UnexpectedQueue {
 public:
  /// Four masks, with and without a source.
  static constexpr std::size_t view_limit = 8;
  /// In envelopes. The two take about as long.
  static constexpr std::size_t indexing_step = 2048;
  static constexpr std::size_t walking_step = 16 * indexing_step;
  /// A queue that gets this deep without a view starts one, for the shape that was last asked for.
  static constexpr std::size_t deep = 2 * indexing_step;

  PoolIndex push(const Envelope& envelope, Stamp arrived = {});
  /// The oldest envelope that `pattern` accepts, or `no_index`.
  PoolIndex find(const Pattern& pattern) {
    note_search(pattern.shape());
    // Receives that come in the order of arrival need no view at all.
    if (empty() || accepts(pattern, arrivals_.oldest())) return arrivals_.oldest();
    while (true) {
      if (const auto found = step_towards(pattern)) return *found;
    }
  }
  /// All that `find` does to an empty queue.
  void note_search(Shape shape) { last_shape_ = shape; }
  /// One step of `find`, which walks and drafts a bounded part. Nothing if it takes more steps.
  std::optional<PoolIndex> step_towards(const Pattern& pattern);
  /// The envelope with that sequence number if it lacks its payload, or else `no_index`.
  PoolIndex find_waiting(wire::PeerId source, wire::SequenceNumber sequence);
  /// For an envelope that is being collected. Until it is changed or taken, `find_waiting` needs no
  /// index of all the others for it.
  void bookmark(PoolIndex index);
  Envelope take(PoolIndex index);

  /// One envelope may be marked. The mark is `no_index` once that has been taken.
  void mark(PoolIndex index) { marked_ = index; }
  [[nodiscard]] PoolIndex marked() const { return marked_; }
  /// Whether the pattern accepts any other.
  bool has_unmarked(const Pattern& pattern);
  [[nodiscard]] PoolIndex oldest() const { return arrivals_.oldest(); }
  [[nodiscard]] PoolIndex after(PoolIndex index) const { return arrivals_.after(index); }

  // A gap keeps the place of a message that a receive has, and may have to give back.
  /// At the place of that envelope, which is about to be taken, or else behind all.
  void leave_gap(wire::RequestId receive, PoolIndex index = no_index);
  void close_gap(wire::RequestId receive) { gaps_.erase(gap_of(receive)); }
  /// Its time grows with the number of later envelopes.
  PoolIndex fill_gap(wire::RequestId receive, const Envelope& envelope, Stamp arrived);
  [[nodiscard]] bool has_gaps() const { return !gaps_.empty(); }
  /// The envelopes and the gaps, oldest first.
  [[nodiscard]] reserve::Vector<std::variant<PoolIndex, wire::RequestId>> places() const;

  /// Removes the envelopes that are `wanted`, and returns them oldest first.
  template <typename Wanted>
  reserve::Vector<Envelope> take_if(Wanted wanted) {
    reserve::Vector<PoolIndex> found;
    arrivals_.for_each([&](PoolIndex index) {
      if (wanted(envelopes_[index])) found.push_back(index);
    });
    reserve::Vector<Envelope> taken;
    taken.reserve(found.size());
    for (const PoolIndex index : found) taken.push_back(take(index));
    return taken;
  }

  /// The same if only envelopes of these sources are `wanted`, but each source's alone keep their
  /// order. The first call indexes the queue by source, and from then on the others cost nothing.
  template <typename Wanted>
  reserve::Vector<Envelope> take_from(std::span<const wire::PeerId> sources, Wanted wanted) {
    if (size_ <= sources.size()) return take_if(wanted);
    reserve::Vector<Envelope> taken;
    for (const wire::PeerId source : sources) {
      for (const PoolIndex index : all_from(source)) {
        if (wanted(envelopes_[index])) taken.push_back(take(index));
      }
    }
    return taken;
  }

  /// The visitor may change anything but the source and the tag.
  template <typename Visit>
  void change(PoolIndex index, Visit visit) {
    forget_sequence(index);
    visit(envelopes_[index]);
    if (sequences_) sequences_->add(envelopes_, index);
  }
  /// The same for all of one source, at the cost of `take_from`.
  template <typename Visit>
  void for_each_from(wire::PeerId source, Visit visit) {
    for (const PoolIndex index : all_from(source)) change(index, visit);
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
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] std::size_t size() const { return size_; }

 private:
  struct View {
    Shape shape;
    KeyedLists lists{66};        ///< Any emptier, and three views would pass an envelope's budget.
    std::uint64_t last_use = 0;  ///< 0 if no search has used it.
  };
  /// The pattern accepts no envelope before `next`, which is `no_index` past the newest.
  struct Walk {
    Pattern pattern;
    PoolIndex next = no_index;
  };
  struct Gap {
    wire::RequestId receive;
    PoolIndex after = no_index;  ///< `no_index` if it is before all envelopes.
  };

  reserve::List<Gap>::iterator gap_of(wire::RequestId receive);
  void move_gaps_from(PoolIndex index);
  std::span<View> views() { return std::span{views_}.first(views_used_); }
  [[nodiscard]] std::span<const View> views() const { return std::span{views_}.first(views_used_); }
  void prefetch_entry(PoolIndex index) const;
  PoolIndex allocate();
  void start_over();
  void forget_sequence(PoolIndex index);
  /// The place of the shape's own view, or else of the one that may serve it too.
  [[nodiscard]] std::optional<std::size_t> view_of(const Shape& shape) const;
  reserve::Vector<PoolIndex> all_from(wire::PeerId source);
  std::optional<PoolIndex> walk(const Pattern& pattern);
  /// As `find`. Nothing if that needs a view of the pattern's own shape first.
  std::optional<PoolIndex> find_as_is(const Pattern& pattern);
  [[nodiscard]] bool accepts(const Pattern& pattern, PoolIndex index) const {
    return pattern.accepts(envelopes_[index].source, envelopes_[index].tag);
  }
  [[nodiscard]] bool is_drafting() const { return undrafted_ != no_index; }
  template <typename Unwanted>
  void drop_views_if(Unwanted unwanted);
  /// Gives up any other draft.
  void start_draft(const Shape& shape);
  void extend_draft(std::size_t envelopes);
  void remove_from_draft(PoolIndex index);
  void pass_undrafted();
  /// As `find`. Nothing if too many envelopes of other sources are in the way.
  [[nodiscard]] std::optional<PoolIndex> search(const View& view, const Pattern& pattern) const;
  void index_in(View& view, PoolIndex index);

  /// Not a `Pool`, whose list of vacancies would add 4 bytes to each. Here they are chained through
  /// `payload`, from `vacant_`.
  SequenceIndex::Envelopes envelopes_;
  PoolIndex vacant_ = no_index;
  PoolIndex size_ = 0;
  IndexList arrivals_;
  ChunkedArray<Stamp> stamps_;  ///< By index. Apart, as matching never looks at them.
  reserve::Vector<View> views_;
  std::size_t views_used_ = 0;
  /// While the view after those in use is being built, the oldest envelope that it lacks.
  PoolIndex undrafted_ = no_index;
  reserve::Vector<bool> drafted_;  ///< By index, meanwhile.
  std::optional<Walk> walk_;       ///< The last one.
  std::size_t walked_ = 0;         ///< Envelopes, since a draft last began or ended.
  std::uint64_t searches_ = 0;
  PoolIndex marked_ = no_index;
  Shape last_shape_;
  reserve::List<Gap> gaps_;                   ///< Those after the same envelope are in their order.
  reserve::Unique<SequenceIndex> sequences_;  ///< From its first use until the queue is empty.
  reserve::Unique<reserve::HashMap<MessageKey, PoolIndex>> bookmarks_;  ///< Likewise.
};

}  // namespace orrery::core
