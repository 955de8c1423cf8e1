// When an error is due under promise 4.
//
// It is due 5 s after the later of the fault and the post. If that falls in a pause of the machine
// that has to report it, or within 0.5 s after one, it is due 0.5 s after the waking. The time of a
// suspension of the job doesn't count.
//
// One case goes beyond the contract, because nothing can meet it. A machine whose clock stood
// still in a pause can't know that time has passed, unless another machine tells it. Where no
// neighbour was in a position to, the 5 s leave that pause out.
#pragma once

#include "sim/world/world.hpp"

namespace orrery::sim {

/// `listener` has to report a failure that counts from `since`. For the failure of one rank,
/// `rank_agent` is that rank's agent, whose clock times its silence. The result is Instant::max()
/// while the listener is in a pause that has outlasted the deadline.
Instant error_due(World& world, const Agent& listener, Instant since,
                  const Agent* rank_agent = nullptr);

/// For an error that is past `due` at `at`. The contract gives a holdup no time, so the run fails
/// in any case. Up to `behind_holdups`, it does so by an open bug.
void blame_late_error(World& world, const Operation& operation, Instant at, Instant due,
                      Instant behind_holdups);

}  // namespace orrery::sim
