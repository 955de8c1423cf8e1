// What a job's snapshot says of its team.
#pragma once

#include "cli/status/job_snapshot.hpp"

namespace orrery::cli {

/// Fills in the recoveries, and marks the spares. It also removes the receives that a team always
/// keeps posted, since no program waits for those.
void extract_recoveries(JobSnapshot& job_snapshot, std::size_t rank_count);

struct LostPlaces {
  std::vector<int> ranks;
  std::vector<int> machines;
};
LostPlaces lost_in(const JobSnapshot& job_snapshot, const wire::TeamRecovery& recovery);

/// A section of the text view. It is empty if there has been no recovery.
std::string recoveries_as_text(const JobSnapshot& job_snapshot);

}  // namespace orrery::cli
