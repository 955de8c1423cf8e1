// Which of a machine's first ranks are said to have left, for machines that have no link to it.
// For a machine of another job, any first endpoint counts.
//
//   unknown --> left --> refilled
//
// A slot only ever moves on, so reports can be merged in any order. Every machine opens a link when
// it hears of a restart, so later incarnations need no such report.
#pragma once

#include <utility>
#include <vector>

#include "wire/heartbeats.hpp"

namespace orrery::core {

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
  bool changed_ = false;
};

}  // namespace orrery::core
