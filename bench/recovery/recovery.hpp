#pragma once

#include "bench/harness/options.hpp"

namespace orrery::bench {

/// Joins a team in a job that has one spare machine, runs the scenario `recovery`, and returns the
/// exit status. It outlives its group, so it can't be a function of one `Run` like the others.
Outcome<int> take_part_in_recovery(const Options& options);
/// The same for the scenario `tail`. All machines beyond those of the layout are spares.
Outcome<int> take_part_in_tail(const Options& options);

}  // namespace orrery::bench
