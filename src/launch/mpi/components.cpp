#include "launch/mpi/components.hpp"

#include "bootstrap/installation.hpp"
#include "launch/mpi/linkage.hpp"

namespace orrery::launch {

Outcome<std::filesystem::path> find_components_for(const std::filesystem::path& program) {
  const auto library = bootstrap::find_installed("lib/orrery/liborrery-mpi.so");
  if (!library) return failure("Orrery's components for Open MPI are not installed");
  auto version = open_mpi_version_of(program);
  // A script or an interpreter will most likely get the library that the components would. If it
  // gets another, they find that out by themselves.
  if (!version) version = open_mpi_version_of(*library);
  if (version && *version != ORRERY_OPEN_MPI_VERSION) {
    return failure("Orrery's components were built for Open MPI {}, and this program uses {}",
                   ORRERY_OPEN_MPI_VERSION, version->empty() ? "another MPI" : *version);
  }
  return library->parent_path();
}

}  // namespace orrery::launch
