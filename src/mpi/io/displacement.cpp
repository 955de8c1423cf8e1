// MPI_DISPLACEMENT_CURRENT, on both paths.
//
// Open MPI takes the shared pointer for that displacement, though the pointer counts from the
// present view's start and leaves out its holes. It also looks before every member has moved it.
#include "mpi/io/take_over.hpp"

namespace orrery::mpi::io {
namespace {

std::atomic<mca_io_base_module_file_set_view_fn_t> own_set_view = nullptr;

/// The component 'individual' keeps none.
bool has_shared_pointer(MPI_File file) {
  return is_ompio(file) && state_of(file).f_sharedfp_data != nullptr &&
         std::string_view(state_of(file).f_sharedfp_component->mca_component_name) != "individual";
}

/// Finds the byte of the file at which the shared pointer stands.
int locate_pointer(MPI_File file, MPI_Offset& byte) {
  const mca_io_base_module_2_0_0_t& table = file->f_io_selected_module.v2_0_0;
  byte = state_of(file).f_disp;
  if (state_of(file).f_view_size == 0) return OMPI_SUCCESS;
  MPI_Offset position = 0;
  if (const int error = table.io_module_file_get_position_shared(file, &position)) return error;
  return table.io_module_file_get_byte_offset(file, position, &byte);
}

int set_view(MPI_File file, MPI_Offset start, MPI_Datatype unit, MPI_Datatype pattern,
             const char* representation, opal_info_t* hints) {
  if (start == MPI_DISPLACEMENT_CURRENT) {
    // The communicator in the handle is the program's own, on which another thread may be in a
    // collective. This one is a duplicate.
    MPI_Comm comm = state_of(file).f_comm;
    if (const int error = ORRERY_COLLECTIVE(barrier, comm)) return error;
    if (const int error = agree_on(locate_pointer(file, start), comm)) return error;
  }
  return own_set_view.load()(file, start, unit, pattern, representation, hints);
}

}  // namespace

void take_over_current_displacement(MPI_File file) {
  if ((file->f_amode & MPI_MODE_SEQUENTIAL) == 0 || !has_shared_pointer(file)) return;
  own_set_view = std::exchange(file->f_io_selected_module.v2_0_0.io_module_file_set_view, set_view);
}

}  // namespace orrery::mpi::io
