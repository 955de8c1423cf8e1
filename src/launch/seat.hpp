// How a machine gets its place in a job: at the meeting, or later from any live agent.
#pragma once

#include "bootstrap/agent_process.hpp"
#include "launch/uplink.hpp"

namespace orrery::launch {

struct Seat {
  bootstrap::AgentPost post;
  wire::JobTable table;
  std::unique_ptr<Uplink> hub;  ///< Null for a machine that has rejoined.
};

/// Waits until the job's table is known. `local_hub` is empty unless this launcher has the hub,
/// and `meeting_address` is where that hub listens. The plan's contacts are brought up to date.
tl::expected<Seat, Failure> take_seat(JobPlan& plan, wire::MachineId machine, Descriptor local_hub,
                                      const wire::NetworkAddress& meeting_address);

}  // namespace orrery::launch
