#include "mpi/hook/communicators.hpp"

#include "mpi/coll/module.hpp"
#include "mpi/hook/duplication.hpp"
#include "mpi/interposition.hpp"
#include "mpi/open_mpi.hpp"

namespace orrery::mpi::hook {
namespace {

decltype(ompi_comm_free)* own_free = nullptr;
decltype(ompi_comm_idup)* own_duplicate = nullptr;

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

/// The user may have left out Orrery's component for collectives, whose tags it needs.
int duplicate(MPI_Comm parent, MPI_Comm* result, MPI_Request* request) {
  const bool has_tags = coll::Module::is_in(parent);
  return (has_tags ? begin_duplication : own_duplicate)(parent, result, request);
}

}  // namespace

bool mend_communicators() {
  return interpose(within_libmpi(), "ompi_comm_free", free_communicator, own_free) &&
         interpose(within_libmpi(), "ompi_comm_idup", duplicate, own_duplicate);
}

}  // namespace orrery::mpi::hook
