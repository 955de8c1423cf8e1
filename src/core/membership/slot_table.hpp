// A record for each slot of a machine, in memory that follows the endpoints which are open.
//
// A long job goes through all the slots, and leaves nearly the same record in each. So records at
// rest are folded into runs, and one is unfolded again when it is looked up. Nothing is forgotten.
//
// `Folding` says how. Its `Folded` is a record without what depends on the slot. Its `fold` makes
// one, its `unfold` undoes that, and its `is_at_rest` tells whether a record may be folded.
#pragma once

#include <absl/container/node_hash_map.h>

#include <algorithm>
#include <vector>

#include "base/invariant.hpp"
#include "core/membership/slot_runs.hpp"

namespace orrery::core {

template <typename Record, typename Folding>
class SlotTable {
 public:
  /// Each slot below this has a record.
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool has(wire::Slot slot) const { return slot.value < size_; }

  /// A reference lasts until the table next grows or is folded.
  Record& operator[](wire::Slot slot) {
    return slot.value < first_slots ? first_[slot.value] : unfolded(slot);
  }
  const Record& operator[](wire::Slot slot) const {
    return slot.value < first_slots ? first_[slot.value] : unfolded(slot);
  }

  /// Adds blank records up to that slot, if need be.
  Record& make(wire::Slot slot) {
    if (!has(slot)) {
      size_ = slot.value + 1;
      first_.resize(std::min(size_, first_slots));
    }
    return (*this)[slot];
  }

  /// Gives blank slots the record of the first of them.
  void fill(SlotRange range, const Record& record) {
    make(range.last);
    unfolded_.erase(range.last.value);
    const typename Folding::Folded folded = Folding::fold(range.first, record);
    for (; range.first <= range.last && range.first.value < first_slots; ++range.first.value)
      first_[range.first.value] = Folding::unfold(range.first, folded);
    if (range.first <= range.last) folded_.assign(range, folded);
  }

  /// Does nothing until there are enough records to be worth the walk.
  void fold() {
    if (unfolded_.size() < 2 * restless_ + least_to_fold) return;
    absl::erase_if(unfolded_, [&](const auto& entry) {
      const wire::Slot slot{entry.first};
      if (!Folding::is_at_rest(entry.second)) return false;
      folded_.assign({slot, slot}, Folding::fold(slot, entry.second));
      return true;
    });
    unfolded_.rehash(0);
    restless_ = unfolded_.size();
  }

  /// Visits all slots in order, with a range and the record of its first slot, until a visit
  /// returns true. A visit must not look up a record.
  template <typename Visit>
  bool find_run(Visit visit) const {
    wire::Slot next;
    for (; next.value < first_.size(); ++next.value) {
      if (visit(SlotRange{next, next}, first_[next.value])) return true;
    }
    if (next.value == size_) return false;
    for (const SlotRange range : later_ranges()) {
      const auto single = unfolded_.find(range.first.value);
      if (single != unfolded_.end() ? visit(range, single->second)
                                    : visit(range, folded_record(range.first))) {
        return true;
      }
    }
    return false;
  }
  template <typename Visit>
  void for_each_run(Visit visit) const {
    find_run([&](SlotRange range, const Record& record) {
      visit(range, record);
      return false;
    });
  }

  // What is `wanted` must not depend on a record's slot.

  template <typename Wanted>
  [[nodiscard]] bool any_of(Wanted wanted) const {
    return find_run([&](SlotRange, const Record& record) { return std::invoke(wanted, record); });
  }
  template <typename Wanted>
  [[nodiscard]] std::vector<wire::Slot> slots_where(Wanted wanted) const {
    std::vector<wire::Slot> slots;
    for_each_run([&](SlotRange range, const Record& record) {
      if (!std::invoke(wanted, record)) return;
      for (; range.first <= range.last; ++range.first.value) slots.push_back(range.first);
    });
    return slots;
  }

 private:
  /// These are never folded, so that most lookups are of an array.
  static constexpr std::size_t first_slots = 64;
  static constexpr std::size_t least_to_fold = 16;

  Record folded_record(wire::Slot slot) const {
    const typename Folding::Folded* folded = folded_.find(slot);
    return folded != nullptr ? Folding::unfold(slot, *folded) : Record{};
  }

  Record& unfolded(wire::Slot slot) const {
    if (const auto found = unfolded_.find(slot.value); found != unfolded_.end())
      return found->second;
    ORRERY_INVARIANT(has(slot));
    Record& record = unfolded_.emplace(slot.value, folded_record(slot)).first->second;
    folded_.erase({slot, slot});
    return record;
  }

  /// Splits the slots after the first into runs, single records, and the blanks between those.
  [[nodiscard]] std::vector<SlotRange> later_ranges() const {
    std::vector<std::size_t> starts{first_slots, size_};
    folded_.for_each([&](SlotRange range, const auto&) {
      starts.insert(starts.end(), {range.first.value, range.last.value + 1U});
    });
    for (const auto& [slot, record] : unfolded_) starts.insert(starts.end(), {slot, slot + 1U});
    std::ranges::sort(starts);
    std::vector<SlotRange> ranges;
    for (std::size_t index = 1; index < starts.size(); ++index) {
      if (starts[index - 1] == starts[index]) continue;
      ranges.push_back({{static_cast<std::uint16_t>(starts[index - 1])},
                        {static_cast<std::uint16_t>(starts[index] - 1)}});
    }
    return ranges;
  }

  std::size_t size_ = 0;
  std::vector<Record> first_;
  /// A later slot is in at most one of these two, and is blank if it is in neither.
  mutable absl::node_hash_map<std::uint16_t, Record> unfolded_;
  mutable SlotRuns<typename Folding::Folded> folded_;
  std::size_t restless_ = 0;  ///< How many records the last folding has left.
};

}  // namespace orrery::core
