// Under `--on-failure rerun` one command line is read in three roles.
//
//   launcher ── ... ── orrery-steward ── orrery-job ── orrery-machine ── the program's ranks
//
// The launcher runs a job under `recover` with one rank on each machine, its steward. The stewards
// are a team, and each starts its machine's part of every attempt: an ordinary job under `stop`.
// A process learns its role from the environment. See journal/rerunning-a-job.md.
#pragma once

#include "launch/job_plan.hpp"
#include "launch/rerun/roll.hpp"

namespace orrery::launch {

namespace rerun_variable {
inline constexpr const char* attempt = "ORRERY_ATTEMPT";
/// For a steward and its attempts: the host of its machine's agent.
inline constexpr const char* host = "ORRERY_RERUN_HOST";
/// Where the attempts keep their files. The stewards' own agents are known by it.
inline constexpr const char* folder = "ORRERY_RERUN_FOLDER";
/// For an attempt's launcher: its Assignment.
inline constexpr const char* assignment = "ORRERY_RERUN_ASSIGNMENT";
}  // namespace rerun_variable

struct Assignment {
  [[nodiscard]] std::string text() const;

  Course course;
  int place = 0;
  std::string meet;
  AttemptPart part;
};

/// From an attempt's machine to its steward, when its agent starts and when it begins to stop.
struct AttemptNote {
  wire::NetworkAddress agent;
  std::uint16_t failure = 0;
};

std::vector<std::string> own_arguments();

/// Whether this process is a steward, or the launcher of an attempt.
bool has_rerun_role();

/// Turns the plan of the user's job, which has been checked, into that of its stewards.
tl::expected<JobPlan, Failure> plan_stewards(JobPlan plan);
/// Drops from this process's environment the settings that are meant for the program alone.
void forget_settings_of_program();

/// Those of this process's attempt. Its role is forgotten, so that its ranks inherit none.
Outcome<Options> take_options_of_attempt(Options options);
std::filesystem::path folder_of_attempts(int machine);

/// Stands for one machine of the job.
[[noreturn]] void serve_as_steward(const Options& options);

}  // namespace orrery::launch
