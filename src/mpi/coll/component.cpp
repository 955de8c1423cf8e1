// The component for collectives. It mends, replaces and checks those that Open MPI's own components
// have chosen. Open MPI also calls it at the moments that are needed to guard its ports.
#include "mpi/coll/component.hpp"
#include "mpi/coll/request.hpp"
#include "mpi/coll/supervisor.hpp"
#include "mpi/coll/table.hpp"
#include "mpi/modex.hpp"
#include "mpi/pml/messenger.hpp"
#include "mpi/version.hpp"

#include <algorithm>

namespace orrery::mpi {
namespace {

/// The highest that Open MPI allows, so that its own have filled in their collectives first.
constexpr int last_priority = 100;

int open_component() {
  shut_ports();
  sleep_in_fences();
  return OMPI_SUCCESS;
}

int close_component() {
  coll::CollectiveRequest::stop_progress();
  give_back_fences();
  return OMPI_SUCCESS;
}

/// Otherwise only the root of MPI_Comm_spawn or its like is refused, and the rest wait for it. Open
/// MPI's own parameter for this makes MPI_Finalize crash.
void refuse_other_jobs() {
  if (has_setting("OMPI_MCA_coll_orrery_one_job") || pml::Messenger::instance != nullptr) {
    ompi_mpi_dynamics_disable("Orrery can't start another job, or connect to one");
  }
}

/// Open MPI's components look at their priorities for each communicator.
void limit_priority(const char* component, int highest) {
  int* priority = nullptr;
  const int index = mca_base_var_find("ompi", "coll", component, "priority");
  if (index >= 0 && mca_base_var_get_value(index, &priority, nullptr, nullptr) == OPAL_SUCCESS)
    *priority = std::min(*priority, highest);
}

/// Whatever the user has set, none may come after this one. Beside it, `han` and `adapt` crash or
/// hang, and a negative priority leaves them out.
void limit_priorities() {
  for (const char* component : {"basic", "inter", "libnbc", "self", "sm", "sync", "tuned"})
    limit_priority(component, last_priority - 1);
  for (const char* component : {"han", "adapt"}) limit_priority(component, -1);
}

int initialize(bool /*progress_threads*/, bool /*threads*/) {
  refuse_other_jobs();
  limit_priorities();
  open_ports_to_job();
  return OMPI_SUCCESS;
}

mca_coll_base_module_t* offer_module(MPI_Comm /*comm*/, int* priority) {
  mca_coll_base_module_t* module = coll::Module::make();
  module->coll_module_enable = [](mca_coll_base_module_t* self, MPI_Comm comm) -> int {
    mend_gather(comm);
    coll::mend_collectives(comm, *static_cast<coll::Module*>(self));
    if (pml::Messenger::instance != nullptr) {
      // This is the last step in the making of a communicator.
      pml::Communicator::of(comm)->failures_after_making = pml::Messenger::instance->failures();
    } else {
      coll::Supervisor::add(comm, *static_cast<coll::Module*>(self));
    }
    check_collectives(comm, *static_cast<coll::Module*>(self));
    // Open MPI now enters the module beside this collective, which is where `Module::of` finds it.
    self->coll_ialltoall = comm->c_coll->coll_ialltoall;
    return OMPI_SUCCESS;
  };
  *priority = last_priority;
  return module;
}

}  // namespace
}  // namespace orrery::mpi

extern "C" {
[[gnu::visibility("default")]] mca_coll_base_component_t mca_coll_orrery_component{
    .collm_version = {ORRERY_COLL_INTERFACE, .mca_component_name = "orrery",
                      .mca_open_component = orrery::mpi::open_component,
                      .mca_close_component = orrery::mpi::close_component,
                      .mca_register_component_params = orrery::mpi::require_own_version},
    .collm_init_query = orrery::mpi::initialize,
    .collm_comm_query = orrery::mpi::offer_module};
}
