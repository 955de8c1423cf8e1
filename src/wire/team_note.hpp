// The contexts of a team, and what its processes tell their launcher under `--on-failure recover`.
#pragma once

#include <array>

#include "orrery/types.hpp"
#include "wire/team_news.hpp"

namespace orrery::wire {

/// The name of the launcher's local socket for notes.
inline constexpr const char* team_notes_variable = "ORRERY_TEAM_NOTES";
/// Set if the rank's previous process has failed by its own doing, and was not killed.
inline constexpr const char* team_crashed_variable = "ORRERY_TEAM_CRASHED";
/// Set in a steward, whose team never saves.
inline constexpr const char* team_stateless_variable = "ORRERY_TEAM_STATELESS";
/// Tells a rank's process from its earlier ones.
inline constexpr const char* team_run_variable = "ORRERY_TEAM_RUN";
/// How many of the job's machines, counted from the last, only stand by at the start.
inline constexpr const char* spare_machines_variable = "ORRERY_SPARE_MACHINES";
/// The absolute path of `--checkpoint-folder`, and `--grace` in milliseconds.
inline constexpr const char* team_folder_variable = "ORRERY_TEAM_FOLDER";
inline constexpr const char* team_grace_variable = "ORRERY_TEAM_GRACE";

/// A team's protocol uses the first on the job's endpoints, and the others are on a generation's.
inline constexpr Context team_control_context{0x7fab0004};
inline constexpr Context team_shard_context{0x7fab0005};
inline constexpr Context team_agreement_context{0x7fab0006};
inline constexpr Context team_disk_context{0x7fab0008};

/// Each process says how the team has ended for it, and why. A note of `running` comes from one
/// member of each generation but the first, and its text describes the recovery. Each process
/// also sends one without text at its start, and when it has first heard from the team.
struct TeamNote {
  TeamFate fate{};
  std::uint8_t has_met_team = 0;
  std::uint16_t run = 0;         ///< As its environment has it.
  Rank rank;                     ///< In the job.
  std::array<char, 504> text{};  ///< Ends with a zero.
};

}  // namespace orrery::wire
