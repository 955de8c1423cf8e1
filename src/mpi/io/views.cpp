// Mends how a file's view is set, and finds places in it.
#include "mpi/io/take_over.hpp"

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <span>
#include <tuple>

namespace orrery::mpi::io {
namespace {

/// The component 'individual' keeps none.
bool has_shared_pointer(MPI_File file) {
  return is_ompio(file) && state_of(file).f_sharedfp_data != nullptr &&
         std::string_view(state_of(file).f_sharedfp_component->mca_component_name) != "individual";
}

/// Finds the byte of the file at which the shared pointer stands.
int locate_pointer(MPI_File file, MPI_Offset& byte) {
  const Table& table = calls_of(file);
  byte = state_of(file).f_disp;
  if (state_of(file).f_view_size == 0) return OMPI_SUCCESS;
  MPI_Offset position = 0;
  if (const int error = table.io_module_file_get_position_shared(file, &position)) return error;
  return table.io_module_file_get_byte_offset(file, position, &byte);
}

/// For MPI_DISPLACEMENT_CURRENT, Open MPI takes the shared pointer, though that counts from the
/// present view's start and leaves out its holes. It also looks before every member has moved it.
int set_view_at_pointer(MPI_File file, MPI_Offset start, MPI_Datatype unit, MPI_Datatype pattern,
                        const char* representation, opal_info_t* hints) {
  if (start == MPI_DISPLACEMENT_CURRENT) {
    // The communicator in the handle is the program's own, on which another thread may be in a
    // collective. This one is a duplicate.
    MPI_Comm comm = state_of(file).f_comm;
    if (const int error = ORRERY_COLLECTIVE(barrier, comm)) return error;
    if (const int error = agree_on(locate_pointer(file, start), comm)) return error;
  }
  return inner<set_view_at_pointer>.load()(file, start, unit, pattern, representation, hints);
}

auto view_of(ompio_file_t& state) {
  return std::tie(state.f_etype, state.f_filetype, state.f_orig_filetype, state.f_decoded_iov,
                  state.f_iov_count, state.f_datarep, state.f_file_convertor, state.f_flags,
                  state.f_disp, state.f_offset, state.f_total_bytes, state.f_index_in_file_view,
                  state.f_position_in_file_view, state.f_view_extent, state.f_view_size,
                  state.f_etype_size, state.f_cc_size);
}

/// Open MPI frees a view's parts with `free`.
template <typename Item>
Item* allocate(std::size_t count) {
  return static_cast<Item*>(std::calloc(std::max<std::size_t>(count, 1), sizeof(Item)));
}

/// It owns a copy of each part of a file's view.
class SpareView {
 public:
  explicit SpareView(ompio_file_t& state) {
    view_of(spare_) = view_of(state);
    for (MPI_Datatype type : types()) {
      if (type != nullptr) OBJ_RETAIN(type);
    }
    spare_.f_datarep = ::strdup(state.f_datarep);
    spare_.f_decoded_iov = allocate<iovec>(state.f_iov_count);
    if (spare_.f_decoded_iov != nullptr)
      std::copy_n(state.f_decoded_iov, state.f_iov_count, spare_.f_decoded_iov);
    spare_.f_file_convertor = OBJ_NEW(opal_convertor_t);
    if (spare_.f_file_convertor != nullptr)
      opal_convertor_clone(state.f_file_convertor, spare_.f_file_convertor, 0);
  }
  SpareView(const SpareView&) = delete;
  SpareView& operator=(const SpareView&) = delete;

  ~SpareView() {
    for (MPI_Datatype type : types()) {
      if (type != nullptr) ompi_datatype_destroy(&type);
    }
    std::free(spare_.f_datarep);
    std::free(spare_.f_decoded_iov);
    if (spare_.f_file_convertor != nullptr) opal_convertor_cleanup(spare_.f_file_convertor);
    std::free(spare_.f_file_convertor);
  }

  [[nodiscard]] bool is_whole() const {
    return spare_.f_datarep != nullptr && spare_.f_decoded_iov != nullptr &&
           spare_.f_file_convertor != nullptr;
  }

  void swap_with(ompio_file_t& state) {
    auto theirs = view_of(state);
    view_of(spare_).swap(theirs);
  }

 private:
  [[nodiscard]] std::array<MPI_Datatype, 3> types() const {
    return {spare_.f_etype, spare_.f_filetype, spare_.f_orig_filetype};
  }

  ompio_file_t spare_{};
};

/// An MPI_File_set_view that fails leaves the view and the position as they were. Open MPI replaces
/// both before it has checked the types or heard from the other members.
int set_view_or_undo(MPI_File file, MPI_Offset start, MPI_Datatype unit, MPI_Datatype pattern,
                     const char* representation, opal_info_t* hints) {
  OPAL_THREAD_LOCK(&file->f_lock);
  SpareView before(state_of(file));
  OPAL_THREAD_UNLOCK(&file->f_lock);
  // Even without memory for the copy, the other members must not be left waiting.
  const int error =
      inner<set_view_or_undo>.load()(file, start, unit, pattern, representation, hints);
  if (error == OMPI_SUCCESS) return error;
  if (!before.is_whole()) return MPI_ERR_NO_MEM;
  OPAL_THREAD_LOCK(&file->f_lock);
  before.swap_with(state_of(file));
  OPAL_THREAD_UNLOCK(&file->f_lock);
  return error;
}

}  // namespace

void take_over_current_displacement(MPI_File file) {
  if ((file->f_amode & MPI_MODE_SEQUENTIAL) == 0 || !has_shared_pointer(file)) return;
  put_around<set_view_at_pointer>(calls_of(file).io_module_file_set_view);
}

void undo_failed_views(MPI_File file) {
  if (!is_ompio(file)) return;
  put_around<set_view_or_undo>(calls_of(file).io_module_file_set_view);
}

/// Each piece of the pattern comes again after each extent, until the file ends.
int find_end_of_view(ompio_file_t& state, MPI_Offset& end) {
  MPI_Offset size = 0;
  end = 0;
  if (const int error = mca_common_ompio_file_get_size(&state, &size)) return error;
  if (state.f_view_size == 0 || state.f_view_extent <= 0) return OMPI_SUCCESS;
  MPI_Offset bytes = 0;
  for (const iovec& piece : std::span(state.f_decoded_iov, state.f_iov_count)) {
    const MPI_Offset rest = size - state.f_disp - reinterpret_cast<MPI_Offset>(piece.iov_base);
    if (rest <= 0) continue;
    const auto length = static_cast<MPI_Offset>(piece.iov_len);
    bytes += rest / state.f_view_extent * length + std::min(rest % state.f_view_extent, length);
  }
  const auto unit = static_cast<MPI_Offset>(state.f_etype_size);
  end = (bytes + unit - 1) / unit;
  return OMPI_SUCCESS;
}

int find_byte_of_position(const ompio_file_t& state, MPI_Offset position, MPI_Offset& byte) {
  byte = state.f_disp;
  if (state.f_view_size == 0) return OMPI_SUCCESS;
  const auto size = static_cast<MPI_Offset>(state.f_view_size);
  const MPI_Offset before = position * static_cast<MPI_Offset>(state.f_etype_size);
  MPI_Offset rest = before % size;
  for (const iovec& piece : std::span(state.f_decoded_iov, state.f_iov_count)) {
    if (rest < static_cast<MPI_Offset>(piece.iov_len)) {
      byte +=
          before / size * state.f_view_extent + reinterpret_cast<MPI_Offset>(piece.iov_base) + rest;
      return OMPI_SUCCESS;
    }
    rest -= static_cast<MPI_Offset>(piece.iov_len);
  }
  return MPI_ERR_INTERN;
}

}  // namespace orrery::mpi::io
