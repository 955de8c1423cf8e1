// Steps of a collective call on a file that may fail at only some members.
#include "mpi/io/take_over.hpp"

#include <array>
#include <utility>

namespace orrery::mpi::io {
namespace {

/// Those of the file that this thread is opening.
thread_local mca_fs_base_module_t* own_calls = nullptr;
thread_local mca_fs_base_module_t unanimous_calls;

int open_unanimously(MPI_Comm comm, const char* name, int mode, opal_info_t* hints,
                     ompio_file_t* state) {
  state->f_fs = own_calls;
  // With these, a member takes further collective steps.
  constexpr int shaping = MPI_MODE_APPEND | MPI_MODE_DELETE_ON_CLOSE | MPI_MODE_SEQUENTIAL;
  state->fd = -1;
  int error = require_same(mode & shaping, 0, state->f_comm);
  if (error == OMPI_SUCCESS)
    error = agree_on(own_calls->fs_file_open(comm, name, mode, hints, state), state->f_comm);
  // Open MPI closes the file after a failure too, and would delete one that it hasn't opened.
  if (error != OMPI_SUCCESS) state->f_amode &= ~MPI_MODE_DELETE_ON_CLOSE;
  return error;
}

}  // namespace

int agree_on(int own_error, MPI_Comm comm) {
  int failed = own_error != OMPI_SUCCESS ? 1 : 0;
  const int error = ORRERY_COLLECTIVE(allreduce, comm, MPI_IN_PLACE, &failed, 1, MPI_INT, MPI_MAX);
  if (own_error != OMPI_SUCCESS) return own_error;
  if (error != OMPI_SUCCESS) return error;
  return failed != 0 ? MPI_ERR_IO : OMPI_SUCCESS;
}

int require_same(std::int64_t first, std::int64_t second, MPI_Comm comm) {
  std::array highest{first, ~first, second, ~second};
  const int error = ORRERY_COLLECTIVE(allreduce, comm, MPI_IN_PLACE, highest.data(), highest.size(),
                                      MPI_INT64_T, MPI_MAX);
  if (error != OMPI_SUCCESS) return error;
  return highest[0] == ~highest[1] && highest[2] == ~highest[3] ? OMPI_SUCCESS : MPI_ERR_NOT_SAME;
}

void make_opening_unanimous(ompio_file_t& state) {
  own_calls = std::exchange(state.f_fs, &unanimous_calls);
  unanimous_calls = *own_calls;
  unanimous_calls.fs_file_open = open_unanimously;
}

}  // namespace orrery::mpi::io
