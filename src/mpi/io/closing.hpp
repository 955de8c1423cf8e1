// Closes a file whether or not a member is lost. Open MPI gives up if its barrier fails, and leaves
// the descriptor, the side file, and a file that was to be deleted.
#pragma once

#include "mpi/io/ompio.hpp"

namespace orrery::mpi::io {

void take_over_closing(MPI_File file);

}  // namespace orrery::mpi::io
