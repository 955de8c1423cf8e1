// The lock around each read and write on NFS and some other file systems, in place of Open MPI's.
//
// That waits for ever for a lost rank. Open MPI also ignores the failure of a read or a write, so
// that error and those of this lock go past it.
#pragma once

#include "mpi/open_mpi.hpp"

namespace orrery::mpi::io {

/// This is collective. The nonblocking calls on a file that needs locks then end before they
/// return.
int take_over_data_lock(MPI_File file);

/// In atomic mode any file needs these locks, on both paths. Open MPI takes none for it.
void take_over_atomic_mode(MPI_File file);

/// Why this thread has left out or failed in reads or writes, since it last asked.
int take_error_of_data_lock();

}  // namespace orrery::mpi::io
