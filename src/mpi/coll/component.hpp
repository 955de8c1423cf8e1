// What else the component for collectives calls on.
#pragma once

#include "mpi/coll/module.hpp"

namespace orrery::mpi {

// checks.cpp
/// Puts a check around each of the collectives that Open MPI has chosen for the communicator.
void check_collectives(MPI_Comm comm, coll::Module& module);

// gather.cpp
/// On Open MPI's own transports, this does nothing unless the environment chooses one of those, as
/// the launcher's does.
void mend_gather(MPI_Comm comm);

// ports.cpp
/// For when the ports are open, but not yet served.
void shut_ports();
/// For when the ranks have exchanged their addresses.
void open_ports_to_job();

// tcp_greeting.cpp
/// `transport` is any address in its code. Does nothing under another launcher, whose ranks may
/// connect to other jobs.
void prove_greetings(const void* transport);
/// For a job in which some rank lacks these components. It must come before any connection.
void stop_proving_greetings();
bool greetings_are_proved();

}  // namespace orrery::mpi
