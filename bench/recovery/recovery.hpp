#pragma once

#include "bench/harness/options.hpp"

namespace orrery::bench {

/// Joins a team in a job that has one spare machine, runs the scenario `recovery`, and returns the
/// exit status. It outlives its group, so it can't be a function of one `Run` like the others.
Outcome<int> take_part_in_recovery(const Options& options);

}  // namespace orrery::bench
