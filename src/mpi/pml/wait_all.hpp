// With MPI_THREAD_MULTIPLE, Open MPI's MPI_Waitall spins for ever if one of its requests has failed
// before the call. So do the collectives that use it.
#pragma once

namespace orrery::mpi::pml {

/// Puts one in its place that returns at the first failure.
void take_over_wait_all();
void give_back_wait_all();

}  // namespace orrery::mpi::pml
