// MPI's waits, which wait in Orrery's library, and the calls in which Open MPI mishandles a request
// that has failed.
//
// - MPI_Waitall, MPI_Testall and MPI_Testany report success for a persistent one.
// - With MPI_THREAD_MULTIPLE, MPI_Waitall spins for ever if one has failed before the call. So do
//   the collectives that use it.
// - MPI_Waitany and MPI_Testany name one, but free all, so that a later wait for the rest succeeds.
// - MPI_Request_get_status reports success for any.
#pragma once

namespace orrery::mpi::pml {

/// Returns whether that worked.
bool take_over_waits();
void give_back_waits();

/// There only a window's requests fail for a loss. Returns whether that worked.
bool mend_waits_on_own_transports();

}  // namespace orrery::mpi::pml
