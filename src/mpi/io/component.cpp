// A component for files that has no calls of its own. It outbids Open MPI's, has one of those open
// the file after all, and puts checks around that one's calls.
#include "mpi/io/checks.hpp"

// This needs the configuration that the header above has brought in.
#include <ompi/mca/io/base/base.h>

#include "mpi/io/take_over.hpp"
#include "mpi/version.hpp"

namespace orrery::mpi::io {
namespace {

/// The highest that Open MPI allows.
constexpr int first_priority = 100;

/// While this thread has Open MPI choose among the other components.
thread_local bool stands_aside = false;

/// The second choice replaces this component in the file, and opens it.
int open_by_second_choice(MPI_File file) {
  stands_aside = true;
  const int error = mca_io_base_file_select(file, nullptr);
  stands_aside = false;
  return error;
}

int open_file(MPI_Comm comm, const char* /*name*/, int /*mode*/, opal_info_t* /*hints*/,
              MPI_File file) {
  if (const int error = unless_harmed(comm, [&] { return open_by_second_choice(file); }))
    return error;
  take_over_data_access(file);
  take_over_requests(file);
  repair_calls(file);
  take_over_closing(file);
  take_over_representation(file);
  // Only some files get this one, so no call that all files share may be put around it.
  take_over_current_displacement(file);
  check_calls(file);
  undo_failed_views(file);
  return OMPI_SUCCESS;
}

const mca_io_base_module_2_0_0_t opener{.io_module_file_open = open_file,
                                        .io_module_file_close = nothing};

const mca_io_base_module_2_0_0_t* offer_module(MPI_File /*file*/, mca_io_base_file_t** data,
                                               int* priority) {
  *data = nullptr;
  *priority = first_priority;
  return stands_aside ? nullptr : &opener;
}

}  // namespace
}  // namespace orrery::mpi::io

extern "C" {
[[gnu::visibility("default")]] mca_io_base_component_2_0_0_t mca_io_orrery_component{
    .io_version = {MCA_IO_BASE_VERSION_2_0_0, .mca_component_name = "orrery",
                   .mca_register_component_params = orrery::mpi::require_own_version},
    .io_init_query = orrery::mpi::nothing,
    .io_file_query = orrery::mpi::io::offer_module,
    .io_file_unquery = orrery::mpi::nothing,
    .io_delete_query = [](auto...) -> int { return OMPI_ERR_NOT_AVAILABLE; },
    .io_delete_unquery = orrery::mpi::nothing,
    .io_delete_select = orrery::mpi::nothing,
    .io_register_datarep = orrery::mpi::nothing};
}
