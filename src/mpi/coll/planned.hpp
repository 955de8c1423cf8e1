// Reductions within one group, by the schedules of Orrery's own collectives.
#pragma once

#include "core/collective/call.hpp"
#include "mpi/coll/schedule.hpp"

namespace orrery::mpi::coll {

/// Gives an empty schedule the steps of an allreduce, a scan of either kind, or a reduce-scatter,
/// for which `counts` has each rank's share. `terms` must not be empty, and may start where
/// `result` does.
void add_planned_reduction(Schedule& schedule, collective::Kind kind, const Block& terms,
                           const Block& result, MPI_Op op, const int* counts = nullptr);

}  // namespace orrery::mpi::coll
