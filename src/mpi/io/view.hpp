#pragma once

#include "mpi/io/ompio.hpp"

namespace orrery::mpi::io {

/// Finds the first position of the view that is past all of the file's data, in units of the view.
int find_end_of_view(ompio_file_t& state, MPI_Offset& end);

}  // namespace orrery::mpi::io
