// The nonblocking and split calls on a file, on both paths. They do their work before they return.
//
// Open MPI's own never end if they are cut short. It also keeps the requests of all files in one
// list, which no mutex guards, and refuses MPI_File_sync unless that is empty.
#pragma once

#include "mpi/open_mpi.hpp"

namespace orrery::mpi::io {

/// A call that fails leaves no request, and needs no end.
void take_over_requests(MPI_File file);

}  // namespace orrery::mpi::io
