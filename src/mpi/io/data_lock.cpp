#include "mpi/io/data_lock.hpp"

#include <algorithm>
#include <limits>
#include <map>
#include <mutex>
#include <span>

#include "mpi/io/file_lock.hpp"
#include "mpi/io/ompio.hpp"
#include "mpi/pml/messenger.hpp"

namespace orrery::mpi::io {
namespace {

using Table = mca_fbtl_base_module_t;

thread_local int error_of_lock = MPI_SUCCESS;

/// Those of the component 'posix'.
std::atomic<Table*> own_calls = nullptr;
std::atomic<mca_io_base_module_file_set_atomicity_fn_t> own_set_atomicity = nullptr;

/// By the descriptor of each file. The next file to get a descriptor replaces its entry.
std::map<int, std::size_t> harmless_losses;
std::mutex harmless_losses_mutex;

/// The lock is the file's, so a rank may have taken it through any communicator.
Suspects suspects_of(const ompio_file_t& state) {
  const std::scoped_lock held(harmless_losses_mutex);
  return {state.f_comm, harmless_losses.at(state.fd)};
}

struct flock lock_for(const ompio_file_t& state, short type) {
  struct flock lock {};
  lock.l_type = type;
  if ((state.f_flags & OMPIO_LOCK_ENTIRE_FILE) != 0) return lock;
  lock.l_start = std::numeric_limits<off_t>::max();
  off_t end = 0;
  for (const auto& piece : std::span(state.f_io_array, state.f_num_of_io_entries)) {
    const auto start = reinterpret_cast<off_t>(piece.offset);
    lock.l_start = std::min(lock.l_start, start);
    end = std::max(end, start + static_cast<off_t>(piece.length));
  }
  lock.l_len = end - lock.l_start;
  return lock;
}

ssize_t length_of_pieces(const ompio_file_t& state) {
  std::size_t length = 0;
  for (const auto& piece : std::span(state.f_io_array, state.f_num_of_io_entries)) {
    length += piece.length;
  }
  return static_cast<ssize_t>(length);
}

template <auto entry>
ssize_t without_own_lock(ompio_file_t* state) {
  const std::int32_t flags = state->f_flags;
  state->f_flags = (flags & ~OMPIO_LOCK_ENTIRE_FILE) | OMPIO_LOCK_NEVER;
  const ssize_t length = (own_calls.load()->*entry)(state);
  state->f_flags = flags;
  return length;
}

/// A read may be cut short by the end of the file. A write that is cut short has failed.
template <auto entry, short type>
ssize_t locked(ompio_file_t* state) {
  if (state->f_num_of_io_entries == 0) return 0;
  const struct flock lock = lock_for(*state, type);
  if (error_of_lock == MPI_SUCCESS) error_of_lock = take_lock(state->fd, lock, suspects_of(*state));
  if (error_of_lock != MPI_SUCCESS) return OMPI_ERROR;
  const ssize_t length = without_own_lock<entry>(state);
  const ssize_t least = type == F_WRLCK ? length_of_pieces(*state) : 0;
  if (!release_lock(state->fd, lock) || length < least) error_of_lock = MPI_ERR_IO;
  return length;
}

/// The default path sees no losses, so it waits as Open MPI would. It has no way to report a lock
/// that the system refuses, so then the access is left to Open MPI.
template <auto entry, short type>
ssize_t locked_patiently(ompio_file_t* state) {
  if (state->f_num_of_io_entries == 0) return 0;
  struct flock lock = lock_for(*state, type);
  while (::fcntl(state->fd, F_SETLKW, &lock) != 0) {
    // Locks belong to processes, so the system takes two threads on two files for a deadlock.
    if (errno != EINTR && errno != EDEADLK) return (own_calls.load()->*entry)(state);
  }
  const ssize_t length = without_own_lock<entry>(state);
  if (!release_lock(state->fd, lock)) return OMPI_ERROR;
  return length;
}

bool is_posix(const ompio_file_t& state) {
  return std::string_view(state.f_fbtl_component->mca_component_name) == "posix";
}

bool needs_locks(const ompio_file_t& state) {
  return (state.f_flags & OMPIO_LOCK_NEVER) == 0 && is_posix(state);
}

void take_over(ompio_file_t& state) {
  const std::size_t losses = count_harmless_losses(state.fd);
  const std::scoped_lock held(harmless_losses_mutex);
  harmless_losses[state.fd] = losses;
  own_calls = state.f_fbtl;
  static Table calls{.fbtl_module_init = state.f_fbtl->fbtl_module_init,
                     .fbtl_module_finalize = state.f_fbtl->fbtl_module_finalize,
                     .fbtl_preadv = locked<&Table::fbtl_preadv, F_RDLCK>,
                     .fbtl_pwritev = locked<&Table::fbtl_pwritev, F_WRLCK>};
  state.f_fbtl = &calls;
}

void take_over_patiently(ompio_file_t& state) {
  own_calls = state.f_fbtl;
  static Table calls{.fbtl_module_init = state.f_fbtl->fbtl_module_init,
                     .fbtl_module_finalize = state.f_fbtl->fbtl_module_finalize,
                     .fbtl_preadv = locked_patiently<&Table::fbtl_preadv, F_RDLCK>,
                     .fbtl_pwritev = locked_patiently<&Table::fbtl_pwritev, F_WRLCK>};
  state.f_fbtl = &calls;
}

void lock_as_mode_needs(ompio_file_t& state) {
  const bool over_orrery = pml::Messenger::instance != nullptr;
  if (!is_posix(state) || (over_orrery && needs_locks(state))) return;
  if (Table* own = own_calls) state.f_fbtl = own;
  if (state.f_atomicity != 0) over_orrery ? take_over(state) : take_over_patiently(state);
}

/// The barrier is needed for the same reason as that of an opening.
int set_atomicity(MPI_File file, int flag) {
  const int error = own_set_atomicity.load()(file, flag);
  lock_as_mode_needs(state_of(file));
  MPI_Comm comm = state_of(file).f_comm;
  const int outcome = comm->c_coll->coll_barrier(comm, comm->c_coll->coll_barrier_module);
  return error != OMPI_SUCCESS ? error : outcome;
}

}  // namespace

void take_over_atomic_mode(MPI_File file) {
  if (!is_ompio(file)) return;
  own_set_atomicity =
      std::exchange(file->f_io_selected_module.v2_0_0.io_module_file_set_atomicity, set_atomicity);
}

/// No member may take a lock before all have looked for those of lost ranks. Even one that needs
/// none joins the barrier, as its machine may be the file's server.
int take_over_data_lock(MPI_File file) {
  if (!is_ompio(file)) return OMPI_SUCCESS;
  ompio_file_t& state = state_of(file);
  if (needs_locks(state)) take_over(state);
  return state.f_comm->c_coll->coll_barrier(state.f_comm,
                                            state.f_comm->c_coll->coll_barrier_module);
}

int take_error_of_data_lock() {
  return std::exchange(error_of_lock, MPI_SUCCESS);
}

}  // namespace orrery::mpi::io
