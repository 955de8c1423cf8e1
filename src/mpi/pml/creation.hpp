// MPI_Comm_create_group and MPI_Intercomm_create, in place of Open MPI's own.
//
// Those two make a communicator from messages that no collective covers, and a rank that meets an
// error returns without a word to those that wait for it. No component can replace them, so this
// uses the means by which Open MPI itself redirects functions of the C library. MPI_File_close is
// redirected with them, for the sake of its error.
#pragma once

namespace orrery::mpi::pml {

/// Returns whether that worked.
bool take_over_creation();
void give_back_creation();

}  // namespace orrery::mpi::pml
