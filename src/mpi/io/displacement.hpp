// MPI_DISPLACEMENT_CURRENT, on both paths.
//
// Open MPI takes the shared pointer for that displacement, though the pointer counts from the
// present view's start and leaves out its holes. It also looks before every member has moved it.
#pragma once

#include "mpi/open_mpi.hpp"

namespace orrery::mpi::io {

/// It leaves the call alone if the program has chosen components that keep no shared pointer.
void take_over_current_displacement(MPI_File file);

}  // namespace orrery::mpi::io
