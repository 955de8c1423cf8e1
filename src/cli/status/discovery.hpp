// Finding this user's jobs on this host.
//
// An agent keeps its plan open, and the kernel lets only its owner open that through /proc. So
// nothing is registered, nothing can be left behind, and a job is found even if it is frozen.
#pragma once

#include <string>
#include <vector>

#include "wire/job_table.hpp"

namespace orrery::cli {

/// All that is needed to ask a job's agents.
struct JobAccess {
  Secret secret;
  wire::JobTable table;

  [[nodiscard]] std::string name() const;
};

struct LocalJob {
  JobAccess access;
  std::vector<pid_t> agents;
  std::string command;  ///< The launcher's, if it is `orrery run`.

  /// Whether `choice` is the start of its name, or the id of an agent or one of their ancestors.
  [[nodiscard]] bool answers_to(const std::string& choice) const;
};

std::vector<LocalJob> find_local_jobs();
/// Such a job of this user is not among those, as it cannot be read.
bool has_agent_of_another_version();

}  // namespace orrery::cli
