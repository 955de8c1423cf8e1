// Open MPI 4 crashes in an MPI_T_finalize that follows MPI_Finalize, though MPI allows that order.
// It closes components which MPI_Finalize has already unloaded.
#include "mpi/hook/repairs.hpp"

#include "base/loaded_library.hpp"

#if OMPI_MAJOR_VERSION < 5
// These need the configuration that the header above has brought in.
extern "C" {
#include <ompi/runtime/ompi_info_support.h>
#include <opal/runtime/opal.h>
}
#endif

#include <dlfcn.h>

#include <cstring>
#include <string>
#include <vector>

namespace orrery::mpi::hook {

void retain_tool_interface() {
#if OMPI_MAJOR_VERSION < 5
  int variables = 0;
  if (PMPI_T_cvar_get_num(&variables) != MPI_SUCCESS) return;
  opal_init_util(nullptr, nullptr);
  ompi_info_register_framework_params(nullptr);
#endif
}

void retain_common_libraries() {
  int variables = 0;
  if (OMPI_MAJOR_VERSION >= 5 || PMPI_T_cvar_get_num(&variables) != MPI_SUCCESS) return;
  std::vector<std::string> names;
  LoadedLibrary::for_each([&](const LoadedLibrary& library) {
    if (std::strstr(library.name(), "/libmca_common_") != nullptr)
      names.emplace_back(library.name());
  });
  for (const std::string& name : names) ::dlopen(name.c_str(), RTLD_LAZY | RTLD_NOLOAD);
}

}  // namespace orrery::mpi::hook
