// The receives of one context that no message has matched yet.
#pragma once

#include "core/match/keyed_lists.hpp"
#include "core/match/pattern.hpp"
#include "core/match/posted_shapes.hpp"
#include "core/match/reach.hpp"

namespace orrery::core {

struct PostedReceive {
  Pattern pattern;
  wire::Extent buffer;
  wire::RequestId request;
  wire::ReceiveMode mode{};
  bool is_dropped = false;  ///< It only peeks, until the machines that are held have looked for it.
  bool is_on_trial = false;  ///< A message is being copied into its buffer.
  bool waits = true;         ///< If not, it is here only because a trial blocks it.
  std::uint64_t order = 0;   ///< Greater for each that is pushed.
};

/// An arrival costs at most one hash lookup for each shape that came into use before its match was
/// posted, whatever the number of receives.
class PostedQueue {
 public:
  PoolIndex push(const PostedReceive& receive);
  /// The oldest receive that accepts such a message, or `no_index`.
  [[nodiscard]] PoolIndex find(wire::PeerId source, Tag tag) const;
  PostedReceive take(PoolIndex index);
  /// It keeps its place, but takes no message any more.
  void note_dropped(PoolIndex index) {
    receives_[index].mode = wire::ReceiveMode::peek;
    receives_[index].is_dropped = true;
  }
  void note_trial(PoolIndex index) { receives_[index].is_on_trial = true; }
  /// Prepares for a `find` and `take`. At the last reach, gives a receive that they may come to.
  const PostedReceive* prefetch(wire::PeerId source, Tag tag, Reach reach) const;
  void prefetch_for_push(const Pattern& pattern) const { lists_.prefetch_place(pattern.hash()); }

  /// The indexes of all receives, oldest first.
  [[nodiscard]] std::vector<PoolIndex> all() const;
  /// The same for some sources, of which `any_peer` is one: those whose oldest or newest receive is
  /// `wanted`. The receives of other sources cost nothing.
  template <typename Wanted>
  [[nodiscard]] std::vector<PoolIndex> all_of_sources(Wanted wanted) const {
    std::vector<PoolIndex> indexes;
    if (empty()) return indexes;
    sources_.for_each_key([&](PoolIndex oldest, PoolIndex newest) {
      if (wanted(receives_[oldest]) || wanted(receives_[newest]))
        sources_.for_each_among(oldest, [&](PoolIndex index) { indexes.push_back(index); });
    });
    sort_by_age(indexes);
    return indexes;
  }

  const PostedReceive& operator[](PoolIndex index) const { return receives_[index]; }
  [[nodiscard]] bool empty() const { return receives_.empty(); }
  [[nodiscard]] std::size_t size() const { return receives_.size(); }
  /// False only if no receive accepts anything from there.
  [[nodiscard]] bool may_await(wire::MachineId machine) const {
    return by_source_.back() > 0 || by_source_[machine.value % machine_classes] > 0;
  }

 private:
  static constexpr std::size_t machine_classes = 64;

  void sort_by_age(std::vector<PoolIndex>& indexes) const;
  std::uint32_t& count_for(const Pattern& pattern);
  [[nodiscard]] bool is_alike(PoolIndex index, const Pattern& pattern) const;

  Pool<PostedReceive> receives_;
  KeyedLists lists_;
  KeyedLists sources_;
  PostedShapes shapes_;
  std::array<std::uint32_t, machine_classes + 1> by_source_{};  ///< Wildcards are last.
};

}  // namespace orrery::core
