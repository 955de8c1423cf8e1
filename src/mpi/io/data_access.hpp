// What surrounds each read and write of a file's data, on both paths: its lock, and its outcome.
//
// Open MPI takes no lock for atomic mode, and the one that it takes on NFS waits for ever for a
// lost rank. It also ignores the failure of a read or a write, so that error goes past it.
#pragma once

#include "mpi/io/ompio.hpp"

namespace orrery::mpi::io {

/// Open MPI 5 locks each range even on a local disk, and so waits for a program's own locks. Only
/// writes that sieve need that. This is for a file that has just been opened.
void drop_needless_locks(ompio_file_t& state);

void take_over_data_access(MPI_File file);

/// Why this thread has left out or failed in reads or writes, since it last asked.
int take_error_of_data_access();

}  // namespace orrery::mpi::io
