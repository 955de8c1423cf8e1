// Puts into words whom a job's ranks have lately been waiting for.
#pragma once

#include "cli/status/job_snapshot.hpp"

namespace orrery::cli {

const char* name(core::Laggard::Cause cause);
std::vector<PartyIndex> parties_of(const JobSnapshot& job_snapshot, const core::Laggard& laggard);
std::string sentence_on(const JobSnapshot& job_snapshot, const core::Laggard& laggard);
/// With at most `limit` sentences for each cause. Empty before anything has been measured.
std::string laggards_as_text(const JobSnapshot& job_snapshot, std::size_t limit);

}  // namespace orrery::cli
