// Which of a machine's first ranks are said to have left, for machines that have no link to it.
// For a machine of another job, any first endpoint counts.
//
//   unknown --> left --> refilled
//
// A slot only ever moves on, so reports can be merged in any order. Every machine opens a link when
// it hears of a restart, so later incarnations need no such report.
//
// The further endpoints of a large job may be any number, so they are told in runs. A slot passes
// to its next tenant only after a leave, so the latest tenure that has ended says all.
#pragma once

#include <utility>
#include <vector>

#include "core/membership/slot_runs.hpp"
#include "wire/heartbeats.hpp"

namespace orrery::core {

/// Tells of one run of further endpoints which have left.
inline wire::Notice notice_of_tenure(SlotRange range, std::uint16_t tenure,
                                     const wire::AgentId& subject) {
  return {wire::NoticeKind::ended_tenures, 0, tenure,
          std::uint32_t{range.last.value} << 16 | range.first.value, subject};
}

class Departures {
 public:
  static constexpr std::size_t slots_per_word = wire::departures_per_notice;

  void note(wire::Slot slot, bool refilled) {
    const std::uint32_t bits = refilled ? left_and_refilled : left;
    merge(slot.value / slots_per_word, bits << slot.value % slots_per_word);
  }
  void merge(std::size_t index, std::uint32_t word) {
    if (index >= words_.size()) words_.resize(index + 1);
    changed_ = changed_ || (word & ~words_[index]) != 0;
    words_[index] |= word;
  }

  /// A tenure is known by its first generation.
  void note_tenure(SlotRange range, std::uint16_t tenure) {
    while (range.first <= range.last) {
      const auto [part, ended] = tenures_.start_of(range);
      if (ended == nullptr || *ended < tenure) {
        tenures_.assign(part, tenure);
        changed_ = true;
      }
      range.first = part.last + 1;
    }
  }

  [[nodiscard]] bool empty() const { return words_.empty() && tenures_.empty(); }
  [[nodiscard]] const SlotRuns<std::uint16_t>& ended_tenures() const { return tenures_; }
  /// What `ended_tenures` were when this was last called.
  SlotRuns<std::uint16_t> take_aged_tenures() { return std::exchange(aged_tenures_, tenures_); }
  [[nodiscard]] bool has_left(wire::Slot slot) const {
    const std::size_t index = slot.value / slots_per_word;
    return index < words_.size() &&
           (words_[index] >> slot.value % slots_per_word & left_and_refilled) == left;
  }
  /// As in a Notice.
  [[nodiscard]] const std::vector<std::uint32_t>& words() const { return words_; }
  /// Whether they have changed since this was last asked.
  bool take_change() { return std::exchange(changed_, false); }

 private:
  static constexpr std::uint32_t left = 1;
  static constexpr std::uint32_t left_and_refilled = left | left << slots_per_word;

  std::vector<std::uint32_t> words_;
  SlotRuns<std::uint16_t> tenures_;
  SlotRuns<std::uint16_t> aged_tenures_;
  bool changed_ = false;
};

}  // namespace orrery::core
