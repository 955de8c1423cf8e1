#include "mpi/io/shared_pointer.hpp"

#include <semaphore.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <mutex>
#include <set>
#include <string>
#include <utility>

#include "mpi/io/file_lock.hpp"
#include "mpi/io/ompio.hpp"

namespace orrery::mpi::io {
namespace {

using Table = mca_io_base_module_2_0_0_t;
using Position = tl::expected<MPI_Offset, int>;

/// What the component 'sm' maps on one machine.
struct Mapping {
  sem_t semaphore;
  MPI_Offset position;
};

/// How the data of the components 'sm' and 'lockedfile' begins.
struct SideFile {
  union {
    Mapping* mapping;
    int descriptor;
  };
  char* path;  ///< The closing removes the file, and frees this.
};

/// The files that are being opened with this process as the root.
std::multiset<std::string> openings;
std::mutex openings_mutex;

/// It is short, as the old name may be the longest allowed. That one tells jobs and roots apart.
std::string unused_name_beside(const std::string& path) {
  static std::atomic<std::uint64_t> handles = 0;
  return path.substr(0, path.rfind('/') + 1) + "pointer-" +
         std::to_string(std::hash<std::string>{}(path)) + "-" + std::to_string(++handles) + ".lock";
}

SideFile& side_file_of(MPI_File file) {
  auto* data = static_cast<mca_sharedfp_base_data_t*>(state_of(file).f_sharedfp_data);
  return *static_cast<SideFile*>(data->selected_module_data);
}

std::string_view keeper_of(MPI_File file) {
  if (!is_ompio(file)) return {};
  const ompio_file_t& state = state_of(file);
  return state.f_sharedfp_data == nullptr ? "" : state.f_sharedfp_component->mca_component_name;
}

Position advance_in_side_file(int descriptor, MPI_Offset bytes, MPI_Comm comm) {
  struct flock whole {};
  whole.l_type = F_WRLCK;
  if (const int error = take_lock(descriptor, whole, {comm})) return tl::unexpected(error);
  MPI_Offset before = 0;
  constexpr ssize_t length = sizeof(before);
  const bool read = ::pread(descriptor, &before, length, 0) == length;
  const MPI_Offset after = before + bytes;
  const bool written = read && ::pwrite(descriptor, &after, length, 0) == length;
  if (!release_lock(descriptor, whole) || !written) return tl::unexpected(MPI_ERR_IO);
  return before;
}

/// Returns where the pointer was, in bytes. The mutex keeps out other threads, also those in a
/// collective call.
Position advance_in_bytes(MPI_File file, MPI_Offset bytes) {
  const SideFile& side = side_file_of(file);
  OPAL_THREAD_LOCK(&file->f_lock);
  const Position before = keeper_of(file) == "sm"
                              ? std::atomic_ref(side.mapping->position).fetch_add(bytes)
                              : advance_in_side_file(side.descriptor, bytes, file->f_comm);
  OPAL_THREAD_UNLOCK(&file->f_lock);
  return before;
}

/// The same, in units of the view.
Position advance(MPI_File file, MPI_Offset bytes) {
  const auto unit = static_cast<MPI_Offset>(state_of(file).f_etype_size);
  return advance_in_bytes(file, bytes).map([&](MPI_Offset at) { return at / unit; });
}

template <auto at_offset, typename Buffer, typename Outcome>
int access(MPI_File file, Buffer buffer, int count, MPI_Datatype type, Outcome outcome) {
  const Position position = advance(file, count * static_cast<MPI_Offset>(type->super.size));
  if (!position) return position.error();
  return (file->f_io_selected_module.v2_0_0.*at_offset)(file, *position, buffer, count, type,
                                                        outcome);
}

int get_position(MPI_File file, MPI_Offset* result) {
  const Position position = advance(file, 0);
  if (!position) return position.error();
  *result = *position;
  return OMPI_SUCCESS;
}

}  // namespace

bool has_shared_pointer(MPI_File file) {
  return keeper_of(file) == "sm" || keeper_of(file) == "lockedfile";
}

Opening::Opening(MPI_File file) : file_(file) {
  if (ompi_comm_rank(file->f_comm) != 0) return;
  const std::filesystem::path name = file->f_filename;
  std::error_code ignored;
  const auto folder = std::filesystem::absolute(name, ignored).parent_path();
  name_ = std::filesystem::weakly_canonical(folder, ignored) / name.filename();
  const std::scoped_lock held(openings_mutex);
  openings.insert(name_);
}

Opening::~Opening() {
  const std::scoped_lock held(openings_mutex);
  leave();
}

void Opening::leave() {
  if (!name_.empty()) openings.erase(openings.find(std::exchange(name_, {})));
}

/// The members of another opening may have yet to find the side file under its old name. Then this
/// handle only gives up that name, and the last of those openings takes the file along.
void Opening::keep_pointer_apart() {
  if (name_.empty() || !has_shared_pointer(file_)) return;
  const std::scoped_lock held(openings_mutex);
  const bool is_needed = keeper_of(file_) == "lockedfile" && openings.count(name_) > 1;
  leave();
  char*& path = side_file_of(file_).path;
  char* other = ::strdup(unused_name_beside(path).c_str());
  if (other != nullptr && (is_needed || std::rename(path, other) == 0)) std::swap(path, other);
  std::free(other);  // NOLINT(*-no-malloc)
}

void remove_old_lock_test(MPI_File file) {
  const std::string rank = std::to_string(ompi_comm_rank(file->f_comm));
  ::unlink((file->f_filename + (".locktest." + rank)).c_str());
}

void take_over_shared_pointer(MPI_File file) {
  if (!has_shared_pointer(file)) return;
  Table& table = file->f_io_selected_module.v2_0_0;
  table.io_module_file_read_shared = access<&Table::io_module_file_read_at>;
  table.io_module_file_write_shared = access<&Table::io_module_file_write_at>;
  table.io_module_file_iread_shared = access<&Table::io_module_file_iread_at>;
  table.io_module_file_iwrite_shared = access<&Table::io_module_file_iwrite_at>;
  table.io_module_file_get_position_shared = get_position;
}

/// The state has a duplicate. The communicator in the handle is the program's own, on which another
/// thread may be in a collective.
int await_users_of_pointer(MPI_File file) {
  if (!has_shared_pointer(file)) return OMPI_SUCCESS;
  MPI_Comm comm = state_of(file).f_comm;
  return comm->c_coll->coll_barrier(comm, comm->c_coll->coll_barrier_module);
}

}  // namespace orrery::mpi::io
