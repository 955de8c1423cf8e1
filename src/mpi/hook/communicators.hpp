// Corrects how Open MPI frees an intercommunicator.
#pragma once

namespace orrery::mpi::hook {

/// Returns whether the function that does so could be wrapped.
bool mend_communicators();

}  // namespace orrery::mpi::hook
