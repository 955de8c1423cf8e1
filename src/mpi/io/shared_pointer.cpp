#include "mpi/io/shared_pointer.hpp"

// This needs the configuration that the header above has brought in. One of the headers that it
// includes closes a block of C declarations that it hasn't opened.
#undef BEGIN_C_DECLS
#undef END_C_DECLS
#define BEGIN_C_DECLS
#define END_C_DECLS
extern "C" {
#include <ompi/mca/common/ompio/common_ompio.h>
}

#include <fcntl.h>
#include <semaphore.h>
#include <unistd.h>

#include <mutex>
#include <string_view>
#include <thread>

namespace orrery::mpi::io {
namespace {

using namespace std::chrono_literals;
using Table = mca_io_base_module_2_0_0_t;
using Position = tl::expected<MPI_Offset, int>;

/// A lock that is held for this long after a loss is taken to be a lost rank's.
constexpr auto patience = 2s;

/// What the component 'sm' maps on one machine. Its data begins with the address of this.
struct Mapping {
  sem_t semaphore;
  MPI_Offset position;
};

ompio_file_t& state_of(MPI_File file) {
  return reinterpret_cast<mca_common_ompio_data_t*>(file->f_io_selected_data)->ompio_fh;
}

std::string_view keeper_of(MPI_File file) {
  if (std::string_view(file->f_io_selected_component.v2_0_0.io_version.mca_component_name) !=
      "ompio")
    return {};
  const ompio_file_t& state = state_of(file);
  return state.f_sharedfp_data == nullptr ? "" : state.f_sharedfp_component->mca_component_name;
}

bool set_lock(int descriptor, short type) {
  struct flock whole {};
  whole.l_type = type;
  return ::fcntl(descriptor, F_SETLK, &whole) == 0;
}

/// Returns nothing while another process has the lock. That doesn't keep threads apart.
std::optional<Position> try_to_advance(int descriptor, MPI_Offset bytes) {
  static std::mutex mutex;
  const std::scoped_lock held(mutex);
  if (!set_lock(descriptor, F_WRLCK)) {
    if (errno == EAGAIN || errno == EACCES || errno == EINTR) return std::nullopt;
    return tl::unexpected(MPI_ERR_IO);
  }
  MPI_Offset before = 0;
  constexpr ssize_t length = sizeof(before);
  const bool read = ::pread(descriptor, &before, length, 0) == length;
  const MPI_Offset after = before + bytes;
  const bool written = read && ::pwrite(descriptor, &after, length, 0) == length;
  if (!set_lock(descriptor, F_UNLCK) || !written) return tl::unexpected(MPI_ERR_IO);
  return before;
}

/// The lock can't be broken, as a stopped holder would set the pointer back when it is woken.
Position advance_in_side_file(int descriptor, MPI_Offset bytes, MPI_Comm comm) {
  const auto doubtful_from = std::chrono::steady_clock::now() + patience;
  for (;;) {
    if (const auto position = try_to_advance(descriptor, bytes)) return *position;
    if (std::chrono::steady_clock::now() >= doubtful_from &&
        pml::Messenger::instance->refuses(comm, MPI_PROC_NULL, pml::some_collective_tag)) {
      return tl::unexpected(pml::error_of_loss);
    }
    opal_progress();
    std::this_thread::sleep_for(100us);
  }
}

/// Returns where the pointer was, in units of the view. The data of the component 'lockedfile'
/// begins with the descriptor of its side file.
Position advance(MPI_File file, MPI_Offset bytes) {
  const ompio_file_t& state = state_of(file);
  void* data = static_cast<mca_sharedfp_base_data_t*>(state.f_sharedfp_data)->selected_module_data;
  const Position before =
      keeper_of(file) == "sm"
          ? std::atomic_ref((*static_cast<Mapping**>(data))->position).fetch_add(bytes)
          : advance_in_side_file(*static_cast<int*>(data), bytes, file->f_comm);
  return before.map(
      [&](MPI_Offset at) { return at / static_cast<MPI_Offset>(state.f_etype_size); });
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

void take_over_shared_pointer(MPI_File file) {
  if (keeper_of(file) != "sm" && keeper_of(file) != "lockedfile") return;
  Table& table = file->f_io_selected_module.v2_0_0;
  table.io_module_file_read_shared = access<&Table::io_module_file_read_at>;
  table.io_module_file_write_shared = access<&Table::io_module_file_write_at>;
  table.io_module_file_iread_shared = access<&Table::io_module_file_iread_at>;
  table.io_module_file_iwrite_shared = access<&Table::io_module_file_iwrite_at>;
  table.io_module_file_get_position_shared = get_position;
}

}  // namespace orrery::mpi::io
