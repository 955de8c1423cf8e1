// Notes that a loss has been reported at the moment when its error reaches the program.
//
// A receive from any source fails for a loss unless another call has reported it. A failed message
// is no such report: Open MPI ignores some failures in the making of a communicator, and a program
// may free a request, or wait for it only after that receive.
//
// This is also the only sign of a collective that Open MPI has refused for its arguments.
#pragma once

#include <vector>

#include "mpi/open_mpi.hpp"

namespace orrery::mpi::pml {

/// Wraps the two functions through which Open MPI hands errors to the program.
void watch_reports();

/// For a request whose outcome the program is being given.
void note_report_of(MPI_Request request);

/// Calls the error handler for the `first` of the requests that has failed, and frees all that
/// have.
int hand_over_errors(MPI_Request first, int count, MPI_Request* requests, const char* call);
/// For a wait or test of several requests that is about to fail: those whose outcomes it gives.
void note_given_outcomes(std::vector<int> indices);
/// Notes and hands over the failures among those, or that of a single request. Another thread may
/// have failed more of them since, and those are left for a later call.
int report_failed_requests(int count, MPI_Request* requests, const char* call);

/// For a blocking collective that is about to return an error, but has taken all its steps.
void note_finished_collective();

/// For each nonblocking receive. MPI_Sendrecv reports the failure of one without its request.
void remember_receive(MPI_Comm comm, int source);

}  // namespace orrery::mpi::pml
