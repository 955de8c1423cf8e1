#include "mpi/pml/generations.hpp"

// This needs the configuration that the header above has brought in.
#include <ompi/runtime/mpiruntime.h>

namespace orrery::mpi::pml {

/// The farewell takes the stand-in out of the table again, and none may be put there after that.
void Generations::retire_number(MPI_Comm comm) {
  if (ompi_mpi_state >= OMPI_MPI_STATE_FINALIZE_PAST_COMM_SELF_DESTRUCT) return;
  opal_pointer_array_set_item(&ompi_mpi_communicators, static_cast<int>(comm->c_contextid),
                              MPI_COMM_NULL);
  comm->c_contextid = static_cast<std::uint32_t>(MPI_UNDEFINED);
}

}  // namespace orrery::mpi::pml
