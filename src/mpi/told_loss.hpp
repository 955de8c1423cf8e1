#pragma once

#include <atomic>

namespace orrery::mpi {

/// Whether a window's call or request has failed for a loss. MPI_Finalize then doesn't.
inline std::atomic<bool> window_has_told_of_loss = false;
/// Whether all ranks have met in MPI_Finalize. None then waits for a window that is left.
inline std::atomic<bool> have_all_finalized = false;

}  // namespace orrery::mpi
