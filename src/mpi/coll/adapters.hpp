// The blocking collectives of an intracommunicator that stay with Open MPI's tuned algorithms.
//
// Where a rank's arguments would trip those, it passes others that describe the same bytes. The
// messages stay as they were, so each rank decides alone, and an ordinary call is passed on as it
// is.
#pragma once

#include "mpi/coll/module.hpp"

namespace orrery::mpi::coll {

/// Puts the adapters in the communicator's table. They call those in `Module::inherited`.
void install_adapters(MPI_Comm comm);

}  // namespace orrery::mpi::coll
