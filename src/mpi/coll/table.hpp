// The steps that mend a communicator's table of collectives.
#pragma once

#include "mpi/coll/module.hpp"

namespace orrery::mpi::coll {

// table.cpp
/// Comes after Open MPI's components have filled in the communicator's table.
void mend_collectives(MPI_Comm comm, Module& module);

// adapters.cpp
/// Puts the adapters in the communicator's table. They call those in `Module::inherited`.
void install_adapters(MPI_Comm comm);

// routing.cpp
/// The table is that of an intracommunicator over Orrery, and has been mended.
void route_to_orrery(Table& table, Module& module);

}  // namespace orrery::mpi::coll
