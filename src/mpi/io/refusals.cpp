#include "mpi/io/refusals.hpp"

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

constexpr auto watch = [](auto original, auto handle, auto... arguments) {
  return coll::count_call(members_of(handle), false, true,
                          [&] { return original(handle, arguments...); });
};

}  // namespace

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
