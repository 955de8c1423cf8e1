// The contexts of a team, and what its processes tell their launcher under `--on-failure recover`.
#pragma once

#include <array>
#include <climits>

#include "orrery/types.hpp"

namespace orrery::wire {

/// The path of the launcher's pipe for notes.
inline constexpr const char* team_notes_variable = "ORRERY_TEAM_NOTES";
/// How many of the job's machines, counted from the last, only stand by at the start.
inline constexpr const char* spare_machines_variable = "ORRERY_SPARE_MACHINES";

/// A team's protocol uses the first on the job's endpoints, and the others are on a generation's.
inline constexpr Context team_control_context{0x7fab0004};
inline constexpr Context team_shard_context{0x7fab0005};
inline constexpr Context team_agreement_context{0x7fab0006};

struct TeamNote {
  enum class Kind : std::uint32_t {
    recovered,  ///< From one member of each generation but the first. The text describes it.
    finished,
    gave_up,  ///< The text says why.
  };

  Kind kind{};
  Rank rank;                     ///< In the job.
  std::array<char, 504> text{};  ///< Ends with a zero.
};
static_assert(sizeof(TeamNote) <= PIPE_BUF, "so that the notes of several ranks don't mix");

}  // namespace orrery::wire
