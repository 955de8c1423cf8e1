// Keeps other hosts away from the ports of Open MPI's TCP transport.
//
// That transport listens on every interface, believes any caller, and blocks its rank on one that
// sends half a greeting. No setting changes that.
#pragma once

namespace orrery::mpi {

/// For when the ports are open, but not yet served.
void shut_ports();
/// For when the ranks have exchanged their addresses.
void open_ports_to_job();

}  // namespace orrery::mpi
