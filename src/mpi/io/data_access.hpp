// What surrounds each read and write of a file's data, on both paths: its lock, and its outcome.
//
// Open MPI takes no lock for atomic mode, and the one that it takes on NFS waits for ever for a
// lost rank. It also ignores the failure of a read or a write, so that error goes past it.
#pragma once

#include "mpi/open_mpi.hpp"

namespace orrery::mpi::io {

void take_over_data_access(MPI_File file);

/// Why this thread has left out or failed in reads or writes, since it last asked.
int take_error_of_data_access();

}  // namespace orrery::mpi::io
