// Calls on a file that Open MPI gets wrong, on both paths.
#include "mpi/io/take_over.hpp"

#include <fcntl.h>

namespace orrery::mpi::io {
namespace {

int under_mutex(MPI_File file, const auto& call) {
  OPAL_THREAD_LOCK(&file->f_lock);
  const int error = call(state_of(file));
  OPAL_THREAD_UNLOCK(&file->f_lock);
  return error;
}

/// Open MPI's own ends by setting the count to what was asked for, whatever was read.
int read_all(MPI_File file, void* buffer, int count, MPI_Datatype type, MPI_Status* status) {
  return under_mutex(file, [&](ompio_file_t& state) {
    return mca_common_ompio_file_read_all(&state, buffer, count, type, status);
  });
}

/// Open MPI's own ends by setting the count to the bytes in memory, and not to those in the file.
int write_all(MPI_File file, const void* buffer, int count, MPI_Datatype type, MPI_Status* status) {
  return under_mutex(file, [&](ompio_file_t& state) {
    const int error = mca_common_ompio_file_write_all(&state, buffer, count, type, status);
    if (status != MPI_STATUS_IGNORE) status->_ucount = count * size_in_file(state, type);
    return error;
  });
}

/// Open MPI's own misplaces the end of a view.
int seek(MPI_File file, MPI_Offset offset, int whence) {
  if (whence != MPI_SEEK_END) return inner<seek>.load()(file, offset, whence);
  MPI_Offset end = 0;
  const int error =
      under_mutex(file, [&](ompio_file_t& state) { return find_end_of_view(state, end); });
  return error != OMPI_SUCCESS ? error : inner<seek>.load()(file, end + offset, MPI_SEEK_SET);
}

/// Open MPI's own counts in 32 bits.
int get_byte_offset(MPI_File file, MPI_Offset position, MPI_Offset* byte) {
  return under_mutex(
      file, [&](ompio_file_t& state) { return find_byte_of_position(state, position, *byte); });
}

// In Open MPI's own, a member whose argument differs from the root's leaves early or is overruled,
// and the others don't hear of it.

int set_size(MPI_File file, MPI_Offset size) {
  if (const int error = require_same(size, 0, state_of(file).f_comm)) return error;
  return size < 0 ? MPI_ERR_ARG : inner<set_size>.load()(file, size);
}

int set_atomicity(MPI_File file, int flag) {
  const int error = require_same(flag != 0 ? 1 : 0, 0, state_of(file).f_comm);
  return error != OMPI_SUCCESS ? error : inner<set_atomicity>.load()(file, flag);
}

int seek_shared(MPI_File file, MPI_Offset offset, int whence) {
  const int error = require_same(offset, whence, state_of(file).f_comm);
  return error != OMPI_SUCCESS ? error : inner<seek_shared>.load()(file, offset, whence);
}

int set_space_aside(int descriptor, MPI_Offset size) {
  int error = size > 0 ? EINTR : 0;
  while (error == EINTR) error = ::posix_fallocate(descriptor, 0, size);
  if (error == 0) return OMPI_SUCCESS;
  return error == ENOSPC ? MPI_ERR_NO_SPACE : MPI_ERR_IO;
}

/// Open MPI's own reads the file and writes it back, but to other places. The C library may have to
/// write too, so the members' earlier writes must be over.
int preallocate(MPI_File file, MPI_Offset size) {
  const ompio_file_t& state = state_of(file);
  if (const int error = require_same(size, 0, state.f_comm)) return error;
  int outcome = state.f_rank == 0 ? set_space_aside(state.fd, size) : OMPI_SUCCESS;
  const int error = ORRERY_COLLECTIVE(bcast, state.f_comm, &outcome, 1, MPI_INT, 0);
  return error != OMPI_SUCCESS ? error : outcome;
}

}  // namespace

void repair_calls(MPI_File file) {
  if (!is_ompio(file)) return;
  Table& table = calls_of(file);
  table.io_module_file_read_all = read_all;
  table.io_module_file_write_all = write_all;
  table.io_module_file_get_byte_offset = get_byte_offset;
  put_around<seek>(table.io_module_file_seek);
  put_around<set_size>(table.io_module_file_set_size);
  put_around<set_atomicity>(table.io_module_file_set_atomicity);
  put_around<seek_shared>(table.io_module_file_seek_shared);
  if (has_descriptor(file)) table.io_module_file_preallocate = preallocate;
}

}  // namespace orrery::mpi::io
