// One command that starts a job on many hosts.
//
//   orrery ── orrery-job ─┬─ ssh or srun ┄┄ orrery-deputy ── orrery run --machine-index 0 ...
//   (guard)   (fan-out)   └─ ...
//
// Each host has a connection of its own and none relays for another, so a loss takes only that
// host. What follows from it is for the launchers to decide, as if they had been started by hand.
// See journal/starting-on-many-hosts.md.
#pragma once

#include "launch/job_plan.hpp"

namespace orrery::launch {

/// Returns the job's exit status. `guard` is the handle of the process whose end also ends the job.
int fan_out(const JobPlan& plan, const Descriptor& guard);

}  // namespace orrery::launch
