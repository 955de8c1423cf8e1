// How a deputy is started on a host, and what it is given of the user's environment.
#pragma once

#include "bootstrap/process.hpp"
#include "launch/job_plan.hpp"

namespace orrery::launch {

/// For how long a host and the command may be out of touch: as long as a machine that is cut off
/// would wait for the others.
Duration patience_with_connection(const JobPlan& plan);

/// All but its descriptors.
bootstrap::ProcessPlan plan_deputy(const JobPlan& plan, const std::string& host);

/// Each as "NAME=VALUE". They include the secret.
std::vector<std::string> variables_for_hosts(const JobPlan& plan);

}  // namespace orrery::launch
