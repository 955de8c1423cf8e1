// MPI_Comm_create_group and MPI_Intercomm_create, in place of Open MPI's own.
//
// Those two make a communicator from messages that no collective covers, and a rank that meets an
// error returns without a word to those that wait for it. No component can replace them, so they
// are redirected. So are MPI_Comm_disconnect and MPI_File_close, for the sake of their errors.
#pragma once

namespace orrery::mpi::pml {

/// Returns whether that worked.
bool take_over_creation();

}  // namespace orrery::mpi::pml
