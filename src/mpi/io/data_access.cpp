// What surrounds each read and write of a file's data, on both paths: its lock, and its outcome.
//
// Open MPI takes no lock for atomic mode, and the one that it takes on NFS waits for ever for a
// lost rank. It also ignores the failure of a read or a write, so that error goes past it.
#include "mpi/io/take_over.hpp"

#include <algorithm>
#include <span>

#include "mpi/io/file_lock.hpp"
#include "mpi/io/ompio.hpp"
#include "mpi/io/unread_rest.hpp"
#include "mpi/pml/messenger.hpp"
#include "mpi/sharedfp/shared_pointer.hpp"

namespace orrery::mpi::io {
namespace {

using DataCalls = mca_fbtl_base_module_t;

thread_local int error_of_access = MPI_SUCCESS;

/// Those of the component 'posix'.
std::atomic<DataCalls*> own_calls = nullptr;

/// That of 'ompio'.
std::atomic<mca_common_ompio_get_mca_parameter_value_fn_t> own_get_parameter = nullptr;

// The pieces of one read or write, given to the component 'posix' in portions that it can take.
//
// Its data sieving never gets past a piece that is longer than its buffer, and the system moves no
// more than 2 GB in one call.

using Pieces = std::span<mca_common_ompio_io_array_t>;
using Transfer = ssize_t (*)(ompio_file_t*);

Pieces pieces_of(const ompio_file_t& state) {
  return {state.f_io_array, static_cast<std::size_t>(state.f_num_of_io_entries)};
}

using Piece = Pieces::value_type;

/// A longer piece goes by itself. Open MPI sees no gain in sieving such pieces either.
constexpr std::size_t longest_among_others = std::size_t{1} << 20;
constexpr std::size_t longest_portion = std::size_t{1} << 29;

/// How many of the first pieces go together.
std::size_t count_short_pieces(Pieces pieces) {
  std::size_t length = 0;
  const auto ends_portion = [&](const Piece& piece) {
    length += piece.length;
    return piece.length > longest_among_others || length > longest_portion;
  };
  return std::ranges::find_if(pieces, ends_portion) - pieces.begin();
}

Piece cut_off_start(Piece& piece) {
  Piece start = piece;
  start.length = std::min(piece.length, longest_portion);
  piece.memory_address = static_cast<char*>(piece.memory_address) + start.length;
  piece.offset =
      reinterpret_cast<void*>(reinterpret_cast<std::size_t>(piece.offset) + start.length);
  piece.length -= start.length;
  return start;
}

void set_pieces(ompio_file_t& state, Pieces pieces) {
  state.f_io_array = pieces.data();
  state.f_num_of_io_entries = static_cast<int>(pieces.size());
}

ssize_t transfer_portion(ompio_file_t& state, Transfer transfer, Pieces portion) {
  const Pieces all = pieces_of(state);
  set_pieces(state, portion);
  const ssize_t length = transfer(&state);
  set_pieces(state, all);
  return length;
}

ssize_t transfer_next_portion(ompio_file_t& state, Transfer transfer, Pieces& rest) {
  if (const std::size_t count = count_short_pieces(rest); count > 0)
    return transfer_portion(state, transfer, std::exchange(rest, rest.subspan(count)).first(count));
  Piece start = cut_off_start(rest.front());
  if (rest.front().length == 0) rest = rest.subspan(1);
  return transfer_portion(state, transfer, {&start, 1});
}

/// Returns the bytes that were moved, or a negative error.
ssize_t transfer_in_portions(ompio_file_t& state, Transfer transfer) {
  ssize_t whole = 0;
  for (Pieces rest = pieces_of(state); !rest.empty();) {
    const ssize_t length = transfer_next_portion(state, transfer, rest);
    if (length < 0) return length;
    whole += length;
  }
  return whole;
}

ssize_t length_of_pieces(const ompio_file_t& state) {
  std::size_t length = 0;
  for (const auto& piece : pieces_of(state)) length += piece.length;
  return static_cast<ssize_t>(length);
}

/// Open MPI's own transports see no losses, so outside atomic mode Open MPI's own locks will do
/// there.
bool needs_lock(const ompio_file_t& state) {
  const bool over_orrery = pml::Messenger::instance != nullptr;
  return state.f_atomicity != 0 || (over_orrery && (state.f_flags & OMPIO_LOCK_NEVER) == 0);
}

/// It is null outside atomic mode.
const sharedfp::SharedPointer* pointer_for_locks(const ompio_file_t& state) {
  if (state.f_atomicity == 0 || !has_orrerys_pointer(state)) return nullptr;
  return static_cast<const sharedfp::SharedPointer*>(state.f_sharedfp_data);
}

tl::expected<sharedfp::SideFile, int> side_file_of(const ompio_file_t& state) {
  const sharedfp::SharedPointer* pointer = pointer_for_locks(state);
  if (pointer == nullptr) return {};
  return pointer->side_file_for_locks();
}

FileLock lock_for(const ompio_file_t& state, short type) {
  FileLock lock{.descriptor = state.fd, .type = type, .belongs_to_handle = state.f_atomicity != 0};
  if ((state.f_flags & OMPIO_LOCK_ENTIRE_FILE) != 0) return lock;
  std::swap(lock.start, lock.end);
  for (const auto& piece : pieces_of(state)) {
    const auto start = reinterpret_cast<off_t>(piece.offset);
    lock.start = std::min(lock.start, start);
    lock.end = std::max(lock.end, start + static_cast<off_t>(piece.length));
  }
  return lock;
}

/// Returns one of MPI's errors if it can't have the lock.
template <auto entry>
int transfer_under(const FileLock& lock, ompio_file_t& state, ssize_t& length) {
  const auto taken = take_lock(lock, state.f_comm);
  if (!taken) return taken.error();
  const std::int32_t flags = state.f_flags;
  state.f_flags = (flags & ~OMPIO_LOCK_ENTIRE_FILE) | OMPIO_LOCK_NEVER;
  // In atomic mode Open MPI 5 would take a lock whatever the flags say.
  const auto atomicity = std::exchange(state.f_atomicity, 0);
  length = transfer_in_portions(state, own_calls.load()->*entry);
  state.f_flags = flags;
  state.f_atomicity = atomicity;
  if (!release_lock(lock, *taken)) length = OMPI_ERROR;
  return MPI_SUCCESS;
}

template <auto entry>
ssize_t under_lock(ompio_file_t* state, FileLock lock) {
  ssize_t length = OMPI_ERROR;
  const auto transfer = [&](AtProgramsLock conduct) {
    lock.at_programs_lock = conduct;
    return transfer_under<entry>(lock, *state, length);
  };
  const auto side_file = side_file_of(*state);
  if (!side_file) {
    error_of_access = side_file.error();
  } else if (side_file->descriptor >= 0) {
    lock.side_descriptor = side_file->descriptor;
    error_of_access = transfer(AtProgramsLock::go_around);
  } else {
    error_of_access = lock.belongs_to_handle ? under_member_locks(*state, transfer)
                                             : transfer(AtProgramsLock::wait);
  }
  return length;
}

/// A read may be cut short by the end of the file. A write that is cut short has failed.
template <auto entry, short type>
ssize_t access(ompio_file_t* state) {
  const ssize_t whole = length_of_pieces(*state);
  if (whole == 0) return 0;
  if (error_of_access != MPI_SUCCESS) return OMPI_ERROR;
  const ssize_t length = needs_lock(*state)
                             ? under_lock<entry>(state, lock_for(*state, type))
                             : transfer_in_portions(*state, own_calls.load()->*entry);
  const ssize_t least = type == F_WRLCK ? whole : 0;
  if (length < least && error_of_access == MPI_SUCCESS) error_of_access = MPI_ERR_IO;
  if (length < whole && error_of_access == MPI_SUCCESS && !UnreadRest::note_short_read())
    error_of_access = MPI_ERR_NO_MEM;
  return length;
}

int get_parameter_for_one_cycle(char* name, int length) {
  constexpr int unlimited = -1;
  return std::string_view(name) == "cycle_buffer_size" ? unlimited
                                                       : own_get_parameter.load()(name, length);
}

/// Open MPI would divide a large access into cycles, and each would have a lock of its own.
int set_atomicity_and_cycles(MPI_File file, int flag) {
  const int error = inner<set_atomicity_and_cycles>.load()(file, flag);
  OPAL_THREAD_LOCK(&file->f_lock);
  ompio_file_t& state = state_of(file);
  state.f_get_mca_parameter_value =
      state.f_atomicity != 0 ? get_parameter_for_one_cycle : own_get_parameter.load();
  const sharedfp::SharedPointer* pointer = pointer_for_locks(state);
  if (pointer != nullptr && pointer->lacks_side_file_for_locks()) make_member_locks(state);
  OPAL_THREAD_UNLOCK(&file->f_lock);
  return error;
}

template <typename Value>
bool is_zero(const char* framework, const char* component, const char* parameter) {
  const Value* value = nullptr;
  const int index = mca_base_var_find("ompi", framework, component, parameter);
  return index >= 0 && mca_base_var_get_value(index, &value, nullptr, nullptr) == OPAL_SUCCESS &&
         *value == Value{};
}

}  // namespace

void drop_needless_locks(ompio_file_t& state) {
  const bool is_default_for_ranges =
      (state.f_flags & (OMPIO_LOCK_NEVER | OMPIO_LOCK_ENTIRE_FILE)) == 0 &&
      std::string_view(state.f_fs_component->mca_component_name) == "ufs" &&
      is_zero<int>("fs", "ufs", "lock_algorithm");
  if (is_default_for_ranges && is_zero<bool>("fbtl", "posix", "write_datasieving"))
    state.f_flags |= OMPIO_LOCK_NEVER;
}

void take_over_data_access(MPI_File file) {
  if (!has_descriptor(file)) return;
  ompio_file_t& state = state_of(file);
  own_calls = state.f_fbtl;
  static DataCalls calls {
    .fbtl_module_init = state.f_fbtl->fbtl_module_init,
    .fbtl_module_finalize = state.f_fbtl->fbtl_module_finalize,
    .fbtl_preadv = access<&DataCalls::fbtl_preadv, F_RDLCK>,
    .fbtl_pwritev = access<&DataCalls::fbtl_pwritev, F_WRLCK>,
#if OMPI_MAJOR_VERSION >= 5
    // Open MPI's own check takes a lock, which could replace one of the program's.
        .fbtl_check_atomicity = [](ompio_file_t*) { return true; }
#endif
  };
  state.f_fbtl = &calls;
  own_get_parameter = state.f_get_mca_parameter_value;
  put_around<set_atomicity_and_cycles>(calls_of(file).io_module_file_set_atomicity);
}

int take_error_of_data_access() {
  return std::exchange(error_of_access, MPI_SUCCESS);
}

}  // namespace orrery::mpi::io
