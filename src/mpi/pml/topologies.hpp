// The steps in which Open MPI makes a communicator with a topology, in place of its own.
//
// After a failure, MPI_Cart_create and MPI_Graph_create free a list of processes twice. The two
// calls for distributed graphs ignore failures, and then crash or wait for ever.
#pragma once

namespace orrery::mpi::pml {

/// Returns whether that worked.
bool take_over_topologies();

}  // namespace orrery::mpi::pml
