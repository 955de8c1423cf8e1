// An MPI_File_set_view that fails leaves the view and the position as they were. Open MPI replaces
// both before it has checked the types or heard from the other members.
#include "mpi/io/take_over.hpp"

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <tuple>

namespace orrery::mpi::io {
namespace {

std::atomic<mca_io_base_module_file_set_view_fn_t> checked_set_view = nullptr;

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

int set_view(MPI_File file, MPI_Offset start, MPI_Datatype unit, MPI_Datatype pattern,
             const char* representation, opal_info_t* hints) {
  OPAL_THREAD_LOCK(&file->f_lock);
  SpareView before(state_of(file));
  OPAL_THREAD_UNLOCK(&file->f_lock);
  // Even without memory for the copy, the other members must not be left waiting.
  const int error = checked_set_view.load()(file, start, unit, pattern, representation, hints);
  if (error == OMPI_SUCCESS) return error;
  if (!before.is_whole()) return MPI_ERR_NO_MEM;
  OPAL_THREAD_LOCK(&file->f_lock);
  before.swap_with(state_of(file));
  OPAL_THREAD_UNLOCK(&file->f_lock);
  return error;
}

}  // namespace

void undo_failed_views(MPI_File file) {
  if (!is_ompio(file)) return;
  checked_set_view =
      std::exchange(file->f_io_selected_module.v2_0_0.io_module_file_set_view, set_view);
}

}  // namespace orrery::mpi::io
