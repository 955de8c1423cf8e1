// MPI_Finalize, in which Open MPI would wait for every rank through its launcher. That knows
// nothing of a rank that is stopped or cut off, and would wait for ever.
#pragma once

namespace orrery::mpi::pml {

/// Has MPI_Finalize meet the other ranks over Orrery instead.
void take_over_farewell();
/// Undoes that. Returns false if the meeting failed for a loss of which no call had told.
bool end_farewell();

}  // namespace orrery::mpi::pml
