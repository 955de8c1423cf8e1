// A job's picture, for a person and for a program.
#pragma once

#include "cli/status/diagnosis.hpp"

namespace orrery::cli {

enum class Detail : std::uint8_t {
  fitting,  ///< A list that would fill the screen is summarised.
  full,
};

std::string as_text(const JobSnapshot& job_snapshot, const std::vector<Finding>& findings,
                    Detail detail);
/// One line, never summarised. docs/inspecting.md describes the fields.
std::string as_json(const JobSnapshot& job_snapshot, const std::vector<Finding>& findings);

// Puts into words whom a job's ranks have lately been waiting for.

const char* name(core::Laggard::Cause cause);
std::vector<PartyIndex> parties_of(const JobSnapshot& job_snapshot, const core::Laggard& laggard);
std::string sentence_on(const JobSnapshot& job_snapshot, const core::Laggard& laggard);
/// With at most `limit` sentences for each cause. Empty before anything has been measured.
std::string laggards_as_text(const JobSnapshot& job_snapshot, std::size_t limit);

// What a job's snapshot says of its team.

struct LostPlaces {
  std::vector<int> ranks;
  std::vector<int> machines;
};
LostPlaces lost_in(const JobSnapshot& job_snapshot, const wire::TeamRecovery& recovery);

/// A section of the text view. It is empty if there has been no recovery.
std::string recoveries_as_text(const JobSnapshot& job_snapshot);

}  // namespace orrery::cli
