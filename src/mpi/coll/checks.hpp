// Makes Open MPI's collectives tell of a loss, and of a member that has failed by itself.
//
// Some of them, such as MPI_Allgatherv, ignore the failure of their messages and report success.
// And a new communicator's number is sought again for ever unless a collective refuses to start.
#pragma once

#include "mpi/coll/module.hpp"

namespace orrery::mpi {

/// Puts a check around each of the collectives that Open MPI has chosen for the communicator.
void check_collectives(MPI_Comm comm, coll::Module& module);

}  // namespace orrery::mpi
