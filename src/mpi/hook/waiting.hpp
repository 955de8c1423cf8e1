// Keeps a thread that wakes in MPI_Wait from spinning against the thread that has woken it.
#pragma once

namespace orrery::mpi::hook {

/// Does nothing unless the program has asked for MPI_THREAD_MULTIPLE.
void mend_waiting();

}  // namespace orrery::mpi::hook
