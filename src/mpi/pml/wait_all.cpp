#include "mpi/pml/wait_all.hpp"

#include <span>
#include <utility>

#include "mpi/pml/await_success.hpp"
#include "mpi/pml/transfer.hpp"

namespace orrery::mpi::pml {
namespace {

ompi_request_wait_all_fn_t own_wait_all = nullptr;

bool is_pending(MPI_Request request) {
  return request->req_state != OMPI_REQUEST_INACTIVE && !has_ended(request);
}

Standing standing_of(MPI_Request request) {
  if (is_pending(request)) return Standing::pending;
  const bool failed =
      request->req_state != OMPI_REQUEST_INACTIVE && request->req_status.MPI_ERROR != MPI_SUCCESS;
  return failed ? Standing::failed : Standing::succeeded;
}

int wait_all(std::size_t count, MPI_Request* requests, MPI_Status* statuses) {
  if (await_success(std::span(requests, count), standing_of, opal_progress)) {
    return own_wait_all(count, requests, statuses);
  }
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
