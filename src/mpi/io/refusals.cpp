#include "mpi/io/refusals.hpp"

#include <utility>

#include "mpi/coll/unseen_calls.hpp"
#include "mpi/exports.hpp"
#include "mpi/io/ompio.hpp"

namespace orrery::mpi::io {
namespace {

MPI_Comm members_of(MPI_Comm comm) {
  return comm;
}

MPI_Comm members_of(MPI_File file) {
  const bool is_open = coll::are_calls_counted() && !ompi_file_invalid(file);
  return is_open && is_ompio(file) ? state_of(file).f_comm : MPI_COMM_NULL;
}

/// The call that this thread is in, with the count of the calls before it.
thread_local MPI_Comm members_in_call = nullptr;
thread_local std::uint64_t calls_before = 0;

constexpr auto watch = [](auto original, auto handle, auto... arguments) {
  MPI_Comm comm = members_of(handle);
  return coll::count_call(comm, false, true, [&] {
    if (coll::are_calls_counted() && !ompi_comm_invalid(comm)) {
      members_in_call = comm;
      calls_before = coll::calls_on(comm);
    }
    const int error = original(handle, arguments...);
    members_in_call = nullptr;
    return error;
  });
};

}  // namespace

void note_refusal() {
  if (MPI_Comm comm = std::exchange(members_in_call, nullptr))
    coll::skip_unless_counted(comm, false, true, calls_before);
}

/// In the other collective reads and writes, each member goes its own way.
bool watch_refusals() {
  return wrap_exports({
      ORRERY_WRAPPER(PMPI_File_open, watch),
      ORRERY_WRAPPER(PMPI_File_set_view, watch),
      ORRERY_WRAPPER(PMPI_File_set_size, watch),
      ORRERY_WRAPPER(PMPI_File_set_atomicity, watch),
      ORRERY_WRAPPER(PMPI_File_preallocate, watch),
      ORRERY_WRAPPER(PMPI_File_sync, watch),
      ORRERY_WRAPPER(PMPI_File_seek_shared, watch),
      ORRERY_WRAPPER(PMPI_File_read_ordered, watch),
      ORRERY_WRAPPER(PMPI_File_read_ordered_begin, watch),
      ORRERY_WRAPPER(PMPI_File_write_ordered, watch),
      ORRERY_WRAPPER(PMPI_File_write_ordered_begin, watch),
  });
}

}  // namespace orrery::mpi::io
