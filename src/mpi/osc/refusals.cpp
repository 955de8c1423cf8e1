#include "mpi/osc/refusals.hpp"

#include "mpi/exports.hpp"
#include "mpi/osc/module.hpp"

namespace orrery::mpi::osc {
namespace {

/// The error handler may free the window, so this looks at the assertions first.
constexpr auto watch = [](auto original, int assertions, MPI_Win handle) {
  constexpr int known = MPI_MODE_NOSTORE | MPI_MODE_NOPUT | MPI_MODE_NOPRECEDE | MPI_MODE_NOSUCCEED;
  if ((assertions & ~known) != 0 && ompi_mpi_param_check && !ompi_win_invalid(handle) &&
      Module::is_in(handle)) {
    static_cast<Module*>(handle->w_osc_module)->window->refuse_fence();
  }
  return original(assertions, handle);
};

}  // namespace

bool watch_refused_fences() {
  return wrap_exports({ORRERY_WRAPPER(PMPI_Win_fence, watch)});
}

}  // namespace orrery::mpi::osc
