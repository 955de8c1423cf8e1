// Asking every agent of a job for its snapshot.
#pragma once

#include "base/time.hpp"
#include "cli/status/discovery.hpp"
#include "wire/snapshot.hpp"

namespace orrery::cli {

struct Response {
  wire::AgentId agent_id;
  Outcome<wire::Snapshot> snapshot;
};

/// Starts from the table, and follows what the agents know: to machines that have rejoined at new
/// addresses, and to those of other tables, since under mpirun each host has its own. The job's
/// own machines come first, in order. An agent that is silent for `patience` is reported as such.
std::vector<Response> survey(const JobAccess& job, Duration patience);

/// For a job that has no agent on this host.
Outcome<JobAccess> enter_through(const wire::NetworkAddress& agent, const Secret& secret,
                                 Duration patience);

}  // namespace orrery::cli
