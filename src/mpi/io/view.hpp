#pragma once

#include "mpi/io/ompio.hpp"

namespace orrery::mpi::io {

/// Finds the first position of the view that is past all of the file's data, in units of the view.
int find_end_of_view(ompio_file_t& state, MPI_Offset& end);

/// Finds the byte of the file at which that position of the view lies.
int find_byte_of_position(const ompio_file_t& state, MPI_Offset position, MPI_Offset& byte);

}  // namespace orrery::mpi::io
