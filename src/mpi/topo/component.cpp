// A component for topologies that has one step of its own, for Open MPI's own transports too. Open
// MPI's MPI_Dist_graph_create writes outside its arrays if an edge has MPI_PROC_NULL at one end.
#include <cstdint>

#include "mpi/pml/topologies.hpp"
#include "mpi/version.hpp"

namespace orrery::mpi {
namespace {

/// Above all of Open MPI's.
constexpr int first_priority = 100;

/// Open MPI fills in the other steps.
mca_topo_base_module_t* offer_module(int* priority, std::uint32_t kind) {
  if (kind != OMPI_COMM_DIST_GRAPH) return nullptr;
  mca_topo_base_module_t* module = OBJ_NEW(mca_topo_base_module_t);
  if (module == nullptr) return nullptr;
  module->type = kind;
  module->reorder = false;
  module->topo.dist_graph = {.dist_graph_create = pml::create_distributed};
  *priority = first_priority;
  return module;
}

}  // namespace
}  // namespace orrery::mpi

extern "C" {
[[gnu::visibility("default")]] mca_topo_base_component_t mca_topo_orrery_component {
  .topoc_version = {MCA_TOPO_BASE_VERSION_2_2_0, .mca_component_name = "orrery",
                    .mca_register_component_params = orrery::mpi::require_own_version},
  .topoc_init_query = orrery::mpi::nothing,
#if OMPI_MAJOR_VERSION < 5
  .topoc_comm_query = [](auto /*comm*/, auto... rest) { return orrery::mpi::offer_module(rest...); }
#else
  .topoc_query = [](auto /*comm*/, auto /*group*/, auto... rest) {
    return orrery::mpi::offer_module(rest...);
  }
#endif
};
}
