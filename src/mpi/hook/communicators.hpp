// Corrects how Open MPI frees an intercommunicator, and duplicates a communicator without blocking.
#pragma once

namespace orrery::mpi::hook {

/// Returns whether the functions that do so could be wrapped.
bool mend_communicators();

}  // namespace orrery::mpi::hook
