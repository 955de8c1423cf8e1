#include "launch/mpi/host_topology.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace orrery::launch {
namespace {

HostTopology discover() {
  hwloc_topology_t tree = nullptr;
  if (::hwloc_topology_init(&tree) != 0) return {};
  // Open MPI chooses among network cards by their distance.
  ::hwloc_topology_set_io_types_filter(tree, HWLOC_TYPE_FILTER_KEEP_IMPORTANT);
  char* xml = nullptr;
  int length = 0;
  if (::hwloc_topology_load(tree) != 0 ||
      ::hwloc_topology_export_xmlbuffer(tree, &xml, &length, 0) != 0) {
    ::hwloc_topology_destroy(tree);
    return {};
  }
  HostTopology host{tree, xml};
  ::hwloc_free_xmlbuffer(tree, xml);
  return host;
}

constexpr std::array<std::pair<hwloc_obj_type_t, const char*>, 7> levels{{
    {HWLOC_OBJ_NUMANODE, "NM"},
    {HWLOC_OBJ_PACKAGE, "SK"},
    {HWLOC_OBJ_L3CACHE, "L3"},
    {HWLOC_OBJ_L2CACHE, "L2"},
    {HWLOC_OBJ_L1CACHE, "L1"},
    {HWLOC_OBJ_CORE, "CR"},
    {HWLOC_OBJ_PU, "HT"},
}};

std::string describe(hwloc_topology_t host, const Cores& cores) {
  std::vector<std::string> parts;
  for (const auto& [type, label] : levels) {
    std::vector<unsigned> used;
    hwloc_obj_t object = nullptr;
    while ((object = ::hwloc_get_next_obj_by_type(host, type, object)) != nullptr) {
      const auto holds = [&](int core) { return ::hwloc_bitmap_isset(object->cpuset, core) != 0; };
      if (std::ranges::any_of(cores, holds)) used.push_back(object->logical_index);
    }
    if (!used.empty()) parts.push_back(fmt::format("{}{}", label, fmt::join(used, ",")));
  }
  return fmt::to_string(fmt::join(parts, ":"));
}

}  // namespace

const HostTopology& HostTopology::get() {
  static const HostTopology host = discover();
  return host;
}

std::vector<std::string> describe_localities(const MachineCores& cores, std::size_t ranks) {
  std::vector<std::string> localities;
  hwloc_topology_t host = HostTopology::get().tree;
  if (cores.ranks.empty() || host == nullptr) return localities;
  for (std::size_t slot = 0; slot < ranks; ++slot)
    localities.push_back(describe(host, cores.of_rank(slot)));
  return localities;
}

}  // namespace orrery::launch
