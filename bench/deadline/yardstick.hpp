// What the bound is measured against: plain TCP and a plain copy, and one clock for all ranks.
#pragma once

#include "bench/deadline/transfer.hpp"
#include "bench/harness/compute.hpp"
#include "bench/harness/run.hpp"

namespace orrery::bench {

/// Collective. A port's rate is the lower of its profile's, its --link-gbit, and what one plain
/// connection carries from the first machine to the second, on their agents' cores, while all
/// ranks compute.
Capacity measure_capacity(Run& run, Compute& compute);

/// Collective. For a machine's first rank, the cores on which that machine's ranks and agent may
/// run. For its other ranks, none.
std::vector<int> cores_to_watch(Run& run);

/// Collective. This rank's time at one moment that all agree on: exactly on one host, and to half a
/// round trip otherwise.
Instant agree_on_zero(Run& run);

}  // namespace orrery::bench
