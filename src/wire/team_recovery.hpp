// A team's recoveries, as `orrery status` learns of them.
//
// One process of the team keeps a few receives posted that nothing ever matches, in a context of
// their own. Each holds one figure in its tag and mask. A snapshot lists them like any receive, so
// they reach the command from any machine and under any launcher, and no agent knows of teams.
#pragma once

#include <span>
#include <vector>

#include "orrery/types.hpp"

namespace orrery::wire {

inline constexpr Context team_report_context{0x7fab0007};
/// A process that has no slot in a running team keeps a receive with this tag in that context.
inline constexpr Tag team_spare_tag{0xffff'ffff};

struct TeamRecovery {
  /// The tag is the generation above the kind of figure, and the mask is its value.
  struct Figure {
    Tag tag;
    std::uint64_t value = 0;
  };

  std::uint32_t generation = 0;
  std::uint32_t size = 0;  ///< Of that generation.
  std::uint64_t step = 0;
  std::uint32_t milliseconds = 0;
  std::uint64_t lost_count = 0;
  std::vector<Rank> lost;  ///< In ascending order. The figures hold only the first few runs.

  [[nodiscard]] std::vector<Figure> encode() const;
  /// The oldest comes first. A recovery that lacks any of its figures but runs of ranks is left
  /// out.
  static std::vector<TeamRecovery> decode(std::span<const Figure> figures, std::size_t rank_count);
};

}  // namespace orrery::wire
