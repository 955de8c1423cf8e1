// Calls on a file that Open MPI gets wrong, on both paths.
#pragma once

#include "mpi/open_mpi.hpp"

namespace orrery::mpi::io {

void repair_calls(MPI_File file);

}  // namespace orrery::mpi::io
