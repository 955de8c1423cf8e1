// Tells the other members of a fence that Open MPI refuses before it has reached the window.
#pragma once

namespace orrery::mpi::osc {

/// Returns whether that worked.
bool watch_refused_fences();

}  // namespace orrery::mpi::osc
