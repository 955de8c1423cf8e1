// Keeps a thread that wakes in MPI_Wait from spinning against the thread that has woken it.
#include "mpi/hook/repairs.hpp"

#include <thread>

#include "mpi/interposition.hpp"

namespace orrery::mpi::hook {
namespace {

decltype(ompi_sync_wait_mt)* own_wait = nullptr;

/// After this call, Open MPI spins until the thread that has woken this one has finished with
/// `sync`. On a shared core the waking has just preempted that thread, so the spin would last for a
/// whole time slice. Open MPI clears the flag with a plain store, which ThreadSanitizer would
/// report.
__attribute__((no_sanitize("thread"))) int wait(ompi_wait_sync_t* sync) {
  const int status = own_wait(sync);
  while (sync->signaling) std::this_thread::yield();
  return status;
}

}  // namespace

/// The caller is an inline function, of which libmpi, this library and `ob1` each have a copy.
void mend_waiting() {
  if (!ompi_mpi_thread_multiple) return;
  const auto* messaging = reinterpret_cast<const void*>(mca_pml_base_selected_component.pmlm_init);
  const void* here = &own_wait;
  for (const void* caller : {messaging, here, within_libmpi()}) {
    void* original = interpose(caller, "ompi_sync_wait_mt", reinterpret_cast<void*>(wait));
    if (original != nullptr) own_wait = reinterpret_cast<decltype(own_wait)>(original);
  }
}

}  // namespace orrery::mpi::hook
