// What a farewell carries beside its blame.
#pragma once

#include "wire/blame.hpp"

namespace orrery::wire {

/// Of the group that has failed. The members of a large one must pass its farewell on. It is a
/// `large_part` if it can't be a job's world.
enum class GroupSize : std::uint8_t { small, large_part, large };

/// A digest leaves this bit free, and so does a rank. With it, a value needs no `Blame::mark`, so
/// the lack of that says `large_part`.
inline constexpr std::uint64_t of_large_group = std::uint64_t{1} << 31;

constexpr std::uint64_t farewell_of(std::uint64_t packed_blame, GroupSize size) {
  if (size == GroupSize::small) return packed_blame;
  const std::uint64_t value = packed_blame | of_large_group;
  return size == GroupSize::large ? value : value & ~Blame::mark;
}

constexpr GroupSize size_in_farewell(std::uint64_t value) {
  if ((value & of_large_group) == 0) return GroupSize::small;
  return value >= Blame::mark ? GroupSize::large : GroupSize::large_part;
}

/// Nothing for a rank.
constexpr std::optional<Blame> blame_of_farewell(std::uint64_t value) {
  if (size_in_farewell(value) == GroupSize::small) return Blame::unpack(value);
  return Blame::unpack((value | Blame::mark) & ~of_large_group);
}

}  // namespace orrery::wire
