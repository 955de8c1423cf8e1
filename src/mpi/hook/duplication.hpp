// MPI_Comm_idup, in place of Open MPI's. That starts nonblocking collectives on the parent from the
// progress loop, so at a different point of each rank's sequence, where they mix with the
// program's. This one reserves its tags during the call, and waits for no other making of a
// communicator.
#pragma once

#include "mpi/open_mpi.hpp"

namespace orrery::mpi::hook {

/// Open MPI has checked the arguments.
int begin_duplication(MPI_Comm parent, MPI_Comm* result, MPI_Request* request);

}  // namespace orrery::mpi::hook
