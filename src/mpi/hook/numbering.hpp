// The search for a new communicator's number, in place of Open MPI's. That lets only one making at
// a time look, which takes its turn before the other members have come. So the threads of two ranks
// can wait for each other. This search takes no turn.
#pragma once

#include "mpi/open_mpi.hpp"

namespace orrery::mpi::hook {

/// It has the arguments of `ompi_comm_nextcid`.
int find_number(MPI_Comm made, MPI_Comm parent, MPI_Comm bridge, const void* first,
                const void* second, bool sends_first, int mode);

/// Has Open MPI use that. Returns whether it could.
bool mend_numbering();

}  // namespace orrery::mpi::hook
