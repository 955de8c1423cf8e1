// Which start it was that left under a predecessor. Such a MemberFrame has no use for its `life`
// and its `predecessors`, so they carry the low half of that incarnation, as it would be in slot 0.
#pragma once

#include "wire/frames.hpp"

namespace orrery::wire {

constexpr void mark_leaver(MemberFrame& frame, Incarnation leaver) {
  const std::uint64_t folded = in_other_slot(leaver, -frame.slot.value).value;
  frame.life = {static_cast<std::uint16_t>(folded)};
  frame.predecessors = static_cast<std::uint16_t>(folded >> 16);
}

constexpr bool is_marked_leaver(const MemberFrame& frame, Incarnation incarnation) {
  MemberFrame marked = frame;
  mark_leaver(marked, incarnation);
  return marked == frame;
}

}  // namespace orrery::wire
