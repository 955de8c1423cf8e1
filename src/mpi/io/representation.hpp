// Open MPI converts the data of a file in external32, but measures its views, pointers and counts
// by the sizes that types have in memory.
#pragma once

#include "mpi/io/ompio.hpp"

namespace orrery::mpi::io {

/// The bytes that one item's data takes in the file, in the representation of its view.
MPI_Offset size_in_file(const ompio_file_t& state, MPI_Datatype type);

/// Makes views, extents and the counts of accesses go by the sizes in the file.
void take_over_representation(MPI_File file);

}  // namespace orrery::mpi::io
