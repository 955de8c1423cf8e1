#include "mpi/hook/tool_interface.hpp"

#include "mpi/open_mpi.hpp"

#if OMPI_MAJOR_VERSION < 5
// These need the configuration that the header above has brought in.
extern "C" {
#include <ompi/runtime/ompi_info_support.h>
#include <opal/runtime/opal.h>
}
#endif

namespace orrery::mpi::hook {

void retain_tool_interface() {
#if OMPI_MAJOR_VERSION < 5
  int variables = 0;
  if (PMPI_T_cvar_get_num(&variables) != MPI_SUCCESS) return;
  opal_init_util(nullptr, nullptr);
  ompi_info_register_framework_params(nullptr);
#endif
}

}  // namespace orrery::mpi::hook
