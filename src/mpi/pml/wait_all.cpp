#include "mpi/pml/wait_all.hpp"

#include <span>
#include <utility>

#include "mpi/pml/transfer.hpp"

namespace orrery::mpi::pml {
namespace {

ompi_request_wait_all_fn_t own_wait_all = nullptr;

bool is_pending(MPI_Request request) {
  return request->req_state != OMPI_REQUEST_INACTIVE && !has_ended(request);
}

/// Waits until all have ended, or one has failed. Returns whether none has.
bool await_success(std::span<MPI_Request> requests) {
  for (bool pending = true; pending;) {
    pending = false;
    for (MPI_Request request : requests) {
      if (is_pending(request)) {
        pending = true;
      } else if (request->req_state != OMPI_REQUEST_INACTIVE &&
                 request->req_status.MPI_ERROR != MPI_SUCCESS) {
        return false;
      }
    }
    if (pending) opal_progress();
  }
  return true;
}

int wait_all(std::size_t count, MPI_Request* requests, MPI_Status* statuses) {
  if (await_success({requests, count})) return own_wait_all(count, requests, statuses);
  for (std::size_t index = 0; index < count; ++index) {
    MPI_Status* status = statuses == MPI_STATUSES_IGNORE ? MPI_STATUS_IGNORE : &statuses[index];
    const int error =
        is_pending(requests[index]) ? MPI_ERR_PENDING : ompi_request_wait(&requests[index], status);
    if (status != MPI_STATUS_IGNORE) status->MPI_ERROR = error;
  }
  return MPI_ERR_IN_STATUS;
}

}  // namespace

void take_over_wait_all() {
  if (opal_using_threads()) own_wait_all = std::exchange(ompi_request_wait_all, wait_all);
}

void give_back_wait_all() {
  if (ompi_request_wait_all == wait_all) ompi_request_wait_all = own_wait_all;
}

}  // namespace orrery::mpi::pml
