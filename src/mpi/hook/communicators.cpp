#include "mpi/hook/communicators.hpp"

#include "mpi/interposition.hpp"
#include "mpi/open_mpi.hpp"

namespace orrery::mpi::hook {
namespace {

decltype(ompi_comm_free)* own_free = nullptr;

/// Some intercommunicators have an extra reference for the sake of MPI_Finalize. To drop it, Open
/// MPI frees whatever has the communicator's number until nothing has. That takes the references of
/// unfinished requests too, or hits a communicator that another thread has just made.
int free_communicator(MPI_Comm* handle) {
  MPI_Comm comm = *handle;
  if (!OMPI_COMM_IS_EXTRA_RETAIN(comm)) return own_free(handle);
  comm->c_flags &= ~OMPI_COMM_EXTRA_RETAIN;
  const int error = own_free(handle);
  if (error == OMPI_SUCCESS) {
    OBJ_RELEASE(comm);
  } else {
    OMPI_COMM_SET_EXTRA_RETAIN(comm);
  }
  return error;
}

}  // namespace

bool mend_communicators() {
  return interpose(within_libmpi(), "ompi_comm_free", free_communicator, own_free);
}

}  // namespace orrery::mpi::hook
