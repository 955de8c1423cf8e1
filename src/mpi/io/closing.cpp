// Closes a file whether or not a member is lost. Open MPI gives up if its barrier fails, and leaves
// the descriptor, the side file, and a file that was to be deleted.
#include "mpi/io/take_over.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include "mpi/sharedfp/shared_pointer.hpp"

namespace orrery::mpi::io {
namespace {

/// After a loss the members close at different times, so the name may be a newer file's by now.
void remove_name(const ompio_file_t& state) {
  struct stat opened {};
  struct stat named {};
  if (::fstat(state.fd, &opened) == 0 && ::stat(state.f_fullfilename, &named) == 0 &&
      opened.st_dev == named.st_dev && opened.st_ino == named.st_ino) {
    ::unlink(state.f_fullfilename);
  }
}

/// The shared pointer is closed first, so that its side file is gone when any member returns.
int close(MPI_File file) {
  ompio_file_t& state = state_of(file);
  auto* pointer = static_cast<sharedfp::SharedPointer*>(state.f_sharedfp_data);
  bool is_used_afar = pointer != nullptr && !pointer->close();
  free_member_locks(state);
  const bool are_all_done = ORRERY_COLLECTIVE(barrier, state.f_comm) == OMPI_SUCCESS;
  if (is_used_afar && !are_all_done) is_used_afar = !pointer->close_again();
  if ((state.f_amode & MPI_MODE_DELETE_ON_CLOSE) != 0 && has_descriptor(file)) {
    state.f_amode &= ~MPI_MODE_DELETE_ON_CLOSE;
    // On NFS, a file that loses its name is taken from the other machines that have it open.
    const bool outlives_name = (state.f_flags & OMPIO_LOCK_NEVER) != 0;
    if (are_all_done || outlives_name || !is_used_afar) remove_name(state);
    if (are_all_done) ORRERY_COLLECTIVE(barrier, state.f_comm);
  }
  // The communicator is the file's own, and ends with it.
  state.f_comm->c_coll->coll_barrier = [](auto...) -> int { return OMPI_SUCCESS; };
  return inner<close>.load()(file);
}

}  // namespace

void take_over_closing(MPI_File file) {
  if (is_ompio(file) && has_orrerys_pointer(state_of(file)))
    put_around<close>(calls_of(file).io_module_file_close);
}

}  // namespace orrery::mpi::io
