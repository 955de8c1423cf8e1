// A short job under this process's limits. What a job takes of descriptors and address space
// depends on the libraries and the kernel, so near a limit no sum can say whether it will run.
#pragma once

#include "cli/doctor/checks.hpp"

namespace orrery::cli {

/// The option with which `orrery doctor` plays a rank of that job.
inline constexpr const char* trial_rank_option = "--as-trial-rank";

Diagnosis try_job(const JobShape& job);

/// Far from any limit, this still finds what fails every job, such as an agent of another version.
Diagnosis try_one_rank();

/// Returns the rank's exit status.
int play_trial_rank();

}  // namespace orrery::cli
