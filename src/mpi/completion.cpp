#include "mpi/completion.hpp"

namespace orrery::mpi {

void call_ompi_request_complete(MPI_Request request) {
  ompi_request_complete(request, true);
}

void call_ompi_request_wait_completion(MPI_Request request) {
  ompi_request_wait_completion(request);
}

}  // namespace orrery::mpi
