// An MPI_File_set_view that fails leaves the view and the position as they were. Open MPI replaces
// both before it has checked the types or heard from the other members.
#pragma once

#include "mpi/io/ompio.hpp"

namespace orrery::mpi::io {

/// This must come after everything else that is put around the call, so that it sees the outcome.
void undo_failed_views(MPI_File file);

}  // namespace orrery::mpi::io
