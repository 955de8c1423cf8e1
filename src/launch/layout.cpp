#include "launch/layout.hpp"

#include <hwloc.h>

#include <memory>
#include <span>

namespace orrery::launch {
namespace {

Topology single_threads(const Topology& topology) {
  Topology threads;
  for (const Cores& core : topology) {
    for (const int thread : core) threads.push_back({thread});
  }
  return threads;
}

Cores joined(std::span<const Cores> cores) {
  Cores all;
  for (const Cores& core : cores) all.insert(all.end(), core.begin(), core.end());
  return all;
}

std::size_t cores_for_ranks(const Options& options) {
  return static_cast<std::size_t>(options.ranks_per_machine) * options.cores_per_rank;
}

MachineCores divide(std::span<const Cores> share, const Options& options) {
  MachineCores machine{.ranks = joined(share), .binding = options.binding};
  if (share.size() >= cores_for_ranks(options)) {
    for (int rank = 0; rank < options.ranks_per_machine; ++rank) {
      machine.own.push_back(joined(share.first(options.cores_per_rank)));
      share = share.subspan(options.cores_per_rank);
    }
    machine.spare = joined(share);
  }
  machine.agent = machine.spare.empty() ? machine.ranks : machine.spare;
  if (options.poll || (options.binding == Binding::core && !machine.spare.empty())) {
    machine.layout = wire::CoreLayout::spare;
  } else if (machine.ranks.size() == cores_for_ranks(options)) {
    // Where a rank's core has a second hardware thread, the kernel finds that by itself.
    machine.layout = wire::CoreLayout::full;
  }
  return machine;
}

}  // namespace

Topology discover_topology() {
  hwloc_topology_t host = nullptr;
  if (::hwloc_topology_init(&host) != 0) return {};
  const std::unique_ptr<hwloc_topology, void (*)(hwloc_topology_t)> owner(host,
                                                                          ::hwloc_topology_destroy);
  ::hwloc_topology_set_flags(
      host, HWLOC_TOPOLOGY_FLAG_IS_THISSYSTEM | HWLOC_TOPOLOGY_FLAG_RESTRICT_TO_CPUBINDING);
  if (::hwloc_topology_load(host) != 0) return {};

  Topology topology;
  hwloc_obj_t previous_core = nullptr;
  hwloc_obj_t thread = nullptr;
  while ((thread = ::hwloc_get_next_obj_by_type(host, HWLOC_OBJ_PU, thread)) != nullptr) {
    hwloc_obj_t core = ::hwloc_get_ancestor_obj_by_type(host, HWLOC_OBJ_CORE, thread);
    if (core == nullptr || core != previous_core) topology.emplace_back();
    topology.back().push_back(static_cast<int>(thread->os_index));
    previous_core = core;
  }
  return topology;
}

Outcome<std::vector<MachineCores>> share_cores(const Topology& topology, int machines,
                                               const Options& options) {
  const auto count = static_cast<std::size_t>(machines);
  if (options.binding == Binding::none) return std::vector(count, divide({}, options));

  const auto asked = static_cast<std::size_t>(options.cores_per_machine);
  const std::size_t wanted = asked != 0 ? asked : cores_for_ranks(options) + 1;
  const Topology cores = topology.size() >= count * wanted ? topology : single_threads(topology);
  const std::size_t share = asked != 0 ? asked : cores.size() / count;
  if (share * count > cores.size()) {
    return failure("{} machines with --cores-per-machine {} need {} cores, but there are {}", count,
                   share, share * count, cores.size());
  }
  std::vector<MachineCores> shares;
  for (std::size_t index = 0; index < count; ++index) {
    shares.push_back(divide(std::span{cores}.subspan(index * share, share), options));
  }
  return shares;
}

}  // namespace orrery::launch
