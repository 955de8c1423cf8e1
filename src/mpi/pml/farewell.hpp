// MPI_Finalize, in which Open MPI would wait for every rank through its launcher. That knows
// nothing of a rank that is stopped or cut off, and would wait for ever.
#pragma once

namespace orrery::mpi::pml {

/// Has MPI_Finalize meet the other ranks over Orrery instead.
void take_over_farewell();
/// For each step of progress. Before that meeting, Open MPI waits for this rank's buffered sends.
/// After a loss, two survivors may each hold one that the other will never receive.
void advance_farewell();
/// Undoes `take_over_farewell`. Returns false if the meeting failed for a loss of which no call had
/// told.
bool end_farewell();

}  // namespace orrery::mpi::pml
