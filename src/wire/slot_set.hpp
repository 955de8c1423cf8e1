// Some of a machine's endpoints, in a form that fits a datagram.
#pragma once

#include "wire/identity.hpp"

namespace orrery::wire {

class SlotSet {
 public:
  /// A later slot is never in the set.
  static constexpr std::size_t capacity = 256;

  constexpr void insert(Slot slot) {
    if (slot.value < capacity) words_[slot.value / 64] |= std::uint64_t{1} << slot.value % 64;
  }
  [[nodiscard]] constexpr bool contains(Slot slot) const {
    return slot.value < capacity && (words_[slot.value / 64] >> slot.value % 64 & 1) != 0;
  }
  [[nodiscard]] constexpr bool empty() const { return words_ == decltype(words_){}; }

 private:
  std::array<std::uint64_t, capacity / 64> words_{};
};
static_assert(Plain<SlotSet>);

}  // namespace orrery::wire
