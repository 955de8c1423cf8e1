// What a process can tell of its machine's speed, for a team that chooses among machines.
#pragma once

#include "base/time.hpp"
#include "orrery/orrery.hpp"
#include "wire/pace.hpp"

namespace orrery::rank {

/// As the agent has measured it within a second of the last call.
wire::Pace pace_of_machine(const Group& group);

/// An idle core shows no losses. So this computes for a moment, and returns the share of that time
/// in which the calling thread did not get to run.
wire::Share try_core(Duration longest = Duration::max());
/// Whether this rank has no core of its own, on a machine of that many ranks.
bool shares_its_cores(std::size_t ranks);

/// The least of a few such trials, which end with the first that is calm, as a job's own start
/// takes cores for a while. It is 0 for a rank that is not pinned, which the kernel may yet move.
wire::Share try_core_at_start();

}  // namespace orrery::rank
