// MPI_Finalize has the ranks meet through the launcher, which waits for ever for a lost rank.
#include "mpi/pml/component.hpp"

#include <cstdio>
#include <utility>

#include "mpi/interposition.hpp"
#include "mpi/open_mpi.hpp"
#include "mpi/pml/transfer.hpp"

namespace orrery::mpi::pml {
namespace {

bool has_failed = false;

/// Open MPI's MPI_Finalize calls no error handler. The handler may call MPI, which refuses that
/// once it has come this far, though nothing has been taken down yet.
void report_failure() {
  std::fprintf(stderr, "orrery: MPI_Finalize failed: %s\n",
               ompi_mpi_errnum_get_string(error_of_loss));
  MPI_Comm world = MPI_COMM_WORLD;
  ompi_mpi_state = OMPI_MPI_STATE_FINALIZE_STARTED;
  OMPI_ERRHANDLER_INVOKE(world, error_of_loss, "MPI_Finalize");
  ompi_mpi_state = OMPI_MPI_STATE_FINALIZE_PAST_COMM_SELF_DESTRUCT;
}

/// Returns whether this fence was the final one.
bool meet_if_final() {
  if (ompi_mpi_state < OMPI_MPI_STATE_FINALIZE_PAST_COMM_SELF_DESTRUCT) return false;
  has_failed = !bid_farewell();
  if (has_failed) report_failure();
  return true;
}

#if OMPI_MAJOR_VERSION < 5

opal_pmix_base_module_fence_nb_fn_t own_fence = nullptr;

int fence(opal_list_t* ranks, int collect, opal_pmix_op_cbfunc_t done, void* context) {
  if (!meet_if_final()) return own_fence(ranks, collect, done, context);
  done(OPAL_SUCCESS, context);
  return OPAL_SUCCESS;
}

bool take_over() {
  own_fence = std::exchange(opal_pmix.fence_nb, fence);
  return true;
}

void give_back() {
  if (opal_pmix.fence_nb == fence) opal_pmix.fence_nb = own_fence;
  // After an error Open MPI skips the rest, and the launcher would think that the call was never
  // made.
  if (has_failed) opal_pmix.finalize();
}

#else

decltype(PMIx_Fence_nb)* own_fence = nullptr;
decltype(ompi_mpi_finalize)* own_finalize = nullptr;

pmix_status_t fence(const pmix_proc_t* ranks, std::size_t rank_count, const pmix_info_t* hints,
                    std::size_t hint_count, pmix_op_cbfunc_t done, void* context) {
  if (!meet_if_final()) return own_fence(ranks, rank_count, hints, hint_count, done, context);
  done(PMIX_SUCCESS, context);
  return PMIX_SUCCESS;
}

/// Open MPI ignores the error with which a component ends.
int finalize() {
  const int error = own_finalize();
  return has_failed ? error_of_loss : error;
}

bool take_over() {
  return interpose(within_libmpi(), "PMIx_Fence_nb", fence, own_fence) &&
         interpose(within_libmpi(), "ompi_mpi_finalize", finalize, own_finalize);
}

/// The interpositions all end together.
void give_back() {}

#endif

}  // namespace

bool replace_final_fence() {
  ompi_async_mpi_finalize = false;
  return take_over();
}

int restore_final_fence() {
  give_back();
  return has_failed ? error_of_loss : OMPI_SUCCESS;
}

}  // namespace orrery::mpi::pml
