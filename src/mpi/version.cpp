#include "mpi/version.hpp"

#include <cstdio>
#include <cstring>

#include "mpi/open_mpi.hpp"

extern "C" const char ompi_version_string[];

namespace orrery::mpi {

int require_own_version() {
  if (std::strcmp(ompi_version_string, ORRERY_OPEN_MPI_VERSION) == 0) return OMPI_SUCCESS;
  std::fprintf(stderr,
               "orrery: this is Open MPI %s, but Orrery's components were built for %s, and won't "
               "be used. Build Orrery against this Open MPI.\n",
               ompi_version_string, ORRERY_OPEN_MPI_VERSION);
  return OMPI_ERR_NOT_AVAILABLE;
}

}  // namespace orrery::mpi
