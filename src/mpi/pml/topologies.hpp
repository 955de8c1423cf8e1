// The steps in which Open MPI makes a communicator with a topology, in place of its own.
//
// After a failure, MPI_Cart_create and MPI_Graph_create free a list of processes twice. The two
// calls for distributed graphs ignore failures, and then crash or wait for ever.
#pragma once

#include "mpi/open_mpi.hpp"

namespace orrery::mpi::pml {

/// MPI_Dist_graph_create, over any component for messages.
int create_distributed(mca_topo_base_module_t* module, MPI_Comm parent, int count,
                       const int* sources, const int* degrees, const int* destinations,
                       const int* weights, opal_info_t* hints, int reorder, MPI_Comm* result);

/// Returns whether that worked.
bool take_over_topologies();
/// The same for MPI_Cart_map and MPI_Graph_map, over any component for messages.
bool mend_mappings();

}  // namespace orrery::mpi::pml
