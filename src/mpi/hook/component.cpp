// A component that Open MPI calls during MPI_Init, on either transport. It wraps those of
// Open MPI's functions that give wrong answers, and for which there is no kind of component.
#include <cstdio>

#include "base/settings.hpp"
#include "mpi/coll/supervisor.hpp"
#include "mpi/coll/unseen_calls.hpp"
#include "mpi/hook/repairs.hpp"
#include "mpi/interposition.hpp"
#include "mpi/io/checks.hpp"
#include "mpi/open_mpi.hpp"
#include "mpi/osc/refusals.hpp"
#include "mpi/pml/reports.hpp"
#include "mpi/pml/topologies.hpp"
#include "mpi/pml/waits.hpp"
#include "mpi/version.hpp"

// This needs the configuration that the headers above have brought in.
#include <ompi/mca/hook/hook.h>

namespace orrery::mpi::hook {
namespace {

void prepare_open_mpi(int /*argc*/, char** /*argv*/, int /*requested*/, int* /*provided*/) {
  retain_common_libraries();
  select_orrery();
  hide_other_addresses();
}

bool watch_calls() {
  if (coll::Supervisor::instance != nullptr) {
    coll::Supervisor::instance->start();
    if (!pml::mend_waits_on_own_transports()) return false;
    pml::watch_reports();
  }
  return coll::watch_unseen_calls() && io::watch_refusals() && osc::watch_refused_fences();
}

void mend_open_mpi(int /*argc*/, char** /*argv*/, int /*requested*/, int* /*provided*/) {
  mend_waiting();
  if (mend_external32() && watch_calls() && mend_datatypes() && mend_communicators() &&
      mend_ob1() && pml::mend_mappings() && mend_fortran())
    return;
  std::fputs(
      "orrery: MPI_Init fails, because this Open MPI was linked so that Orrery can't wrap the "
      "functions that give wrong answers. Build it without -Bsymbolic.\n",
      stderr);
  PMPI_Abort(MPI_COMM_WORLD, 1);
}

/// Open MPI 5 opens its transports before it calls any hook, but after it has opened this.
int open_component() {
  // A bad setting is reported when an endpoint is opened.
  TimeLimit::set_error_deadline(Settings::from_environment().value_or(Settings{}).error_deadline);
  if (OMPI_MAJOR_VERSION >= 5) prepare_open_mpi(0, nullptr, 0, nullptr);
  return OMPI_SUCCESS;
}

/// This is the last component that MPI_Finalize closes.
int close_component() {
  end_interpositions();
  return OMPI_SUCCESS;
}

}  // namespace
}  // namespace orrery::mpi::hook

extern "C" {
[[gnu::visibility("default")]] ompi_hook_base_component_t mca_hook_orrery_component{
    .hookm_version = {OMPI_HOOK_BASE_VERSION_1_0_0, .mca_component_name = "orrery",
                      .mca_open_component = orrery::mpi::hook::open_component,
                      .mca_close_component = orrery::mpi::hook::close_component,
                      .mca_register_component_params = orrery::mpi::require_own_version},
    .hookm_mpi_init_top_post_opal = orrery::mpi::hook::prepare_open_mpi,
    .hookm_mpi_init_bottom = orrery::mpi::hook::mend_open_mpi,
    .hookm_mpi_finalize_top = orrery::mpi::hook::retain_tool_interface};
}
