// The process that stands for one machine of a job under `--on-failure rerun`.
//
// The stewards are a team, with a slot for each machine that can be reached. So the team's quorum
// decides which side of a cut goes on. In each generation they call the roll again and again, which
// renews their leases, and tells them when to stop an attempt and who takes part in the next.
#pragma once

#include "launch/options.hpp"

namespace orrery::launch {

[[noreturn]] void serve_as_steward(const Options& options);

}  // namespace orrery::launch
