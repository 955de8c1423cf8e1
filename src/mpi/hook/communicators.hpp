// Corrects how Open MPI makes communicators, and frees an intercommunicator.
#pragma once

#include "mpi/open_mpi.hpp"

namespace orrery::mpi::hook {

/// Returns whether the functions that do so could be wrapped.
bool mend_communicators();

/// MPI_Comm_create_group on Open MPI's own transports, whose messages have that tag. Open MPI's
/// would copy the parent's attributes and topology.
int create_from_group(MPI_Comm parent, MPI_Group group, int tag, MPI_Comm* result);

}  // namespace orrery::mpi::hook
