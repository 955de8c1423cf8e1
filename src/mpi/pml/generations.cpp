#include "mpi/pml/generations.hpp"

#include "mpi/numbers.hpp"

namespace orrery::mpi::pml {

/// The farewell takes the stand-in out of the table again, and none may be put there after that.
void Generations::retire_number(MPI_Comm comm) {
  if (ompi_mpi_state >= OMPI_MPI_STATE_FINALIZE_PAST_COMM_SELF_DESTRUCT) return;
  opal_pointer_array_set_item(&ompi_mpi_communicators, static_cast<int>(ompi_comm_get_cid(comm)),
                              MPI_COMM_NULL);
  store_number(comm, static_cast<std::uint32_t>(MPI_UNDEFINED));
}

}  // namespace orrery::mpi::pml
