// A value for some of a machine's slots. Consecutive slots that have the same one share an entry.
#pragma once

#include <algorithm>
#include <map>
#include <utility>

#include "wire/identity.hpp"

namespace orrery::core {

/// Both ends are included, and neither is `no_slot`.
struct SlotRange {
  wire::Slot first;
  wire::Slot last;

  [[nodiscard]] std::size_t size() const { return last.value - first.value + 1U; }
};

constexpr wire::Slot operator+(wire::Slot slot, int distance) {
  return {static_cast<std::uint16_t>(slot.value + distance)};
}

template <typename Value>
class SlotRuns {
 public:
  [[nodiscard]] bool empty() const { return runs_.empty(); }
  [[nodiscard]] std::size_t run_count() const { return runs_.size(); }

  /// Null if the slot has no value.
  [[nodiscard]] const Value* find(wire::Slot slot) const { return start_of({slot, slot}).second; }

  /// The longest start of the range whose slots have one value, or have none.
  [[nodiscard]] std::pair<SlotRange, const Value*> start_of(SlotRange range) const {
    const auto run = runs_.lower_bound(range.first);
    if (run == runs_.end()) return {range, nullptr};
    const bool is_in_run = run->second.first <= range.first;
    const wire::Slot last = std::min(range.last, is_in_run ? run->first : run->second.first + -1);
    return {{range.first, last}, is_in_run ? &run->second.value : nullptr};
  }

  void assign(SlotRange range, Value value) {
    erase(range);
    auto next = runs_.lower_bound(range.first);
    if (next != runs_.begin()) {
      const auto previous = std::prev(next);
      if (previous->first + 1 == range.first && previous->second.value == value) {
        range.first = previous->second.first;
        runs_.erase(previous);
      }
    }
    if (next != runs_.end() && next->second.first == range.last + 1 &&
        next->second.value == value) {
      next->second.first = range.first;
    } else {
      runs_.emplace_hint(next, range.last, Run{range.first, std::move(value)});
    }
  }

  void erase(SlotRange range) {
    auto run = runs_.lower_bound(range.first);
    if (run != runs_.end() && run->second.first < range.first) {
      runs_.emplace_hint(run, range.first + -1, run->second);
      run->second.first = range.first;
    }
    while (run != runs_.end() && run->first <= range.last) run = runs_.erase(run);
    if (run != runs_.end() && run->second.first <= range.last) run->second.first = range.last + 1;
  }

  /// Visits each run with its range and value, in the order of the slots.
  template <typename Visit>
  void for_each(Visit visit) const {
    for (const auto& [last, run] : runs_) visit(SlotRange{run.first, last}, run.value);
  }

 private:
  struct Run {
    wire::Slot first;
    Value value;
  };

  std::map<wire::Slot, Run> runs_;  ///< By their last slots.
};

}  // namespace orrery::core
