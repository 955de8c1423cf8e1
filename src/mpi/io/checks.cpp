#include "mpi/io/checks.hpp"

#include <map>
#include <mutex>
#include <utility>

#include "base/lasting.hpp"
#include "mpi/coll/supervisor.hpp"
#include "mpi/coll/unseen_calls.hpp"
#include "mpi/exports.hpp"
#include "mpi/io/ompio.hpp"
#include "mpi/io/take_over.hpp"
#include "mpi/pml/fortran_waits.hpp"
#include "mpi/sharedfp/shared_pointer.hpp"

namespace orrery::mpi::io {
namespace {

/// The calls of each open file, as Open MPI has chosen them.
Lasting<std::map<MPI_File, Table>> unchecked;
std::mutex unchecked_mutex;

/// A call fails if one of its reads or writes has.
template <auto entry, typename... Arguments>
int checked_alone(MPI_File file, Arguments... arguments) {
  std::unique_lock held(unchecked_mutex);
  const auto function = unchecked->at(file).*entry;
  held.unlock();
  const int error = function(file, arguments...);
  const int refusal = take_error_of_data_access();
  return error != OMPI_SUCCESS ? error : refusal;
}

MPI_Offset moves_of_pointer(MPI_File file) {
  if (!is_ompio(file) || !has_orrerys_pointer(state_of(file))) return 0;
  return static_cast<sharedfp::SharedPointer*>(state_of(file).f_sharedfp_data)->moves();
}

/// A nonblocking call that has started must give its request to the caller.
template <auto entry, typename... Arguments>
int checked(MPI_File file, Arguments... arguments) {
  const auto call = [&] { return checked_alone<entry>(file, arguments...); };
  if constexpr ((std::is_same_v<Arguments, MPI_Request*> || ...)) {
    const int error = unless_harmed(file->f_comm, [] { return OMPI_SUCCESS; });
    return error != OMPI_SUCCESS ? error : call();
  }
  // Only the file's own communicator breaks for a call on it that one member is refused.
  MPI_Comm own = is_ompio(file) ? state_of(file).f_comm : file->f_comm;
  // A move of the shared pointer is the last step of its call, and holds for all members.
  const auto is_settled = [&, moves = moves_of_pointer(file)] {
    return moves_of_pointer(file) != moves;
  };
  const auto supervised = [&] {
    const int error = coll::Supervisor::is_broken(own) ? MPI_ERR_OTHER : call();
    return coll::Supervisor::is_broken(own) && !is_settled() ? MPI_ERR_OTHER : error;
  };
  return unless_harmed(
      file->f_comm, [&] { return unless_harmed(own, supervised, is_settled); }, is_settled);
}

int forget_and_close(MPI_File file) {
  std::unique_lock held(unchecked_mutex);
  const auto close = unchecked->extract(file).mapped().io_module_file_close;
  held.unlock();
  const int error = close(file);
  const int refusal = take_error_of_data_access();
  return error != OMPI_SUCCESS ? error : refusal;
}

template <auto entry, typename... Arguments>
void replace(int (*&function)(MPI_File, Arguments...)) {
  if (function != nullptr) function = checked<entry, Arguments...>;
}

template <auto... entries>
void check(Table& table) {
  (replace<entries>(table.*entries), ...);
}

template <auto... entries>
void check_alone(Table& table) {
  ((table.*entries = checked_alone<entries>), ...);
}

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

void check_calls(MPI_File file) {
  Table& table = calls_of(file);
  const std::scoped_lock held(unchecked_mutex);
  (*unchecked)[file] = table;
  check<&Table::io_module_file_set_size, &Table::io_module_file_preallocate,
        &Table::io_module_file_set_atomicity, &Table::io_module_file_sync,
        &Table::io_module_file_set_view, &Table::io_module_file_seek_shared,
        &Table::io_module_file_read_all, &Table::io_module_file_write_all,
        &Table::io_module_file_read_at_all, &Table::io_module_file_write_at_all,
        &Table::io_module_file_read_ordered, &Table::io_module_file_write_ordered>(table);
  check<&Table::io_module_file_iread_all, &Table::io_module_file_iwrite_all,
        &Table::io_module_file_iread_at_all, &Table::io_module_file_iwrite_at_all,
        &Table::io_module_file_read_all_begin, &Table::io_module_file_write_all_begin,
        &Table::io_module_file_read_at_all_begin, &Table::io_module_file_write_at_all_begin,
        &Table::io_module_file_read_ordered_begin, &Table::io_module_file_write_ordered_begin>(
      table);
  check_alone<&Table::io_module_file_read, &Table::io_module_file_write,
              &Table::io_module_file_read_at, &Table::io_module_file_write_at,
              &Table::io_module_file_read_shared, &Table::io_module_file_write_shared>(table);
  table.io_module_file_close = forget_and_close;
}

/// The handle is freed whatever the outcome.
int close_file(MPI_File* file) {
  MPI_File closing = std::exchange(*file, MPI_FILE_NULL);
  MPI_Comm comm = closing->f_comm;
  OBJ_RETAIN(comm);
  pml::Messenger& messenger = *pml::Messenger::instance;
  const std::uint64_t failures = messenger.failures();
  OBJ_DESTRUCT(&closing->f_lock);
  closing->f_flags |= OMPI_FILE_ISCLOSED;
  OBJ_RELEASE(closing);
  const bool harmed = messenger.failures() != failures &&
                      messenger.refuses(comm, MPI_PROC_NULL, pml::some_collective_tag);
  OBJ_RELEASE(comm);
  pml::has_freed_handle = true;
  return harmed ? pml::error_of_loss : OMPI_SUCCESS;
}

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
