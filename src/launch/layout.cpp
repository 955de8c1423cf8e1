#include "launch/layout.hpp"

#include <hwloc.h>

#include <algorithm>
#include <memory>
#include <span>

#include "base/control_groups.hpp"

namespace orrery::launch {
namespace {

/// What is dealt out as one core: a physical one with all its threads, or one of those threads.
struct Unit {
  Cores threads;
  int node = 0;
  std::size_t sibling = 0;  ///< How many units of the same physical core come before it.
};
using Units = std::vector<Unit>;

Units units_of(const Topology& topology, bool splits_cores) {
  Units units;
  for (const PhysicalCore& core : topology.cores) {
    if (!splits_cores) units.push_back({core.threads, core.node});
    for (std::size_t index = 0; splits_cores && index < core.threads.size(); ++index)
      units.push_back({{core.threads[index]}, core.node, index});
  }
  return units;
}

Cores joined(std::span<const Unit> units) {
  Cores all;
  for (const Unit& unit : units) all.insert(all.end(), unit.threads.begin(), unit.threads.end());
  return all;
}

std::size_t cores_for_ranks(const Options& options) {
  return static_cast<std::size_t>(options.ranks_per_machine) * options.cores_per_rank;
}

/// Moves the ranks' units to the front. Ranks take a core's second thread only when the first
/// threads have run out, and the NUMA nodes in turn, so that they have the bandwidth of all. Their
/// units keep the host's order, so ranks with neighbouring numbers are neighbours.
void choose_for_ranks(Units& share, const Options& options) {
  struct Choice {
    std::size_t sibling;
    std::size_t turn;  ///< How many ranks its node has had before.
    std::size_t index;
    auto operator<=>(const Choice&) const = default;
  };
  const auto per_rank = static_cast<std::size_t>(options.cores_per_rank);
  std::vector<Choice> choices;
  for (std::size_t index = 0; index < share.size(); ++index) {
    const auto is_alike = [&](const Unit& unit) {
      return unit.node == share[index].node && unit.sibling == share[index].sibling;
    };
    const std::size_t turn =
        std::ranges::count_if(std::span{share}.first(index), is_alike) / per_rank;
    // What is too little for a further rank on that node comes last.
    const bool fits = turn < std::ranges::count_if(share, is_alike) / per_rank;
    choices.push_back({share[index].sibling, fits ? turn : SIZE_MAX, index});
  }
  std::ranges::sort(choices);
  const std::span chosen = std::span{choices}.first(cores_for_ranks(options));
  std::ranges::sort(chosen, {}, [&](const Choice& choice) {
    return std::pair{choice.turn == SIZE_MAX, choice.index};
  });
  std::ranges::sort(std::span{choices}.subspan(chosen.size()), {}, &Choice::index);
  Units ordered;
  for (const Choice& choice : choices) ordered.push_back(share[choice.index]);
  share = std::move(ordered);
}

/// The machine may have the time of so many cores. Were it to use more, as an agent that polls
/// would, the kernel would stop all its processes for the rest of each period.
MachineCores divide(Units share, std::size_t affordable, const Options& options) {
  const std::size_t needed = cores_for_ranks(options);
  MachineCores machine{.ranks = joined(share), .binding = options.binding};
  std::size_t used = share.size();
  if (share.size() >= needed) {
    choose_for_ranks(share, options);
    if (options.binding == Binding::core) used = std::clamp(affordable, needed, used);
    for (std::size_t first = 0; first < needed; first += options.cores_per_rank)
      machine.own.push_back(joined(std::span{share}.subspan(first, options.cores_per_rank)));
    machine.spare = joined(std::span{share}.subspan(needed, used - needed));
    machine.ranks = joined(std::span{share}.first(used));
  }
  machine.agent = machine.spare.empty() ? machine.ranks : machine.spare;
  if (options.poll || (options.binding == Binding::core && !machine.spare.empty())) {
    machine.layout = wire::CoreLayout::spare;
  } else if (used == needed && affordable >= needed) {
    machine.layout = wire::CoreLayout::full;
  }
  return machine;
}

}  // namespace

MachineCores MachineCores::for_engines(std::size_t count) const {
  if (count == 1 || layout != wire::CoreLayout::spare || spare.size() >= count || own.empty())
    return *this;
  MachineCores cores = *this;
  cores.agent.assign(ranks.begin(), ranks.end() - std::ssize(spare));
  cores.layout = wire::CoreLayout::full;
  return cores;
}

Topology discover_topology() {
  hwloc_topology_t host = nullptr;
  if (::hwloc_topology_init(&host) != 0) return {};
  const std::unique_ptr<hwloc_topology, void (*)(hwloc_topology_t)> owner(host,
                                                                          ::hwloc_topology_destroy);
  ::hwloc_topology_set_flags(
      host, HWLOC_TOPOLOGY_FLAG_IS_THISSYSTEM | HWLOC_TOPOLOGY_FLAG_RESTRICT_TO_CPUBINDING);
  if (::hwloc_topology_load(host) != 0) return {};

  Topology topology{.quota = GroupLimits::of_this_process().core_quota};
  hwloc_obj_t previous_core = nullptr;
  hwloc_obj_t thread = nullptr;
  while ((thread = ::hwloc_get_next_obj_by_type(host, HWLOC_OBJ_PU, thread)) != nullptr) {
    hwloc_obj_t core = ::hwloc_get_ancestor_obj_by_type(host, HWLOC_OBJ_CORE, thread);
    if (core == nullptr || core != previous_core)
      topology.cores.push_back({.node = ::hwloc_bitmap_first(thread->nodeset)});
    topology.cores.back().threads.push_back(static_cast<int>(thread->os_index));
    previous_core = core;
  }
  return topology;
}

Outcome<std::vector<MachineCores>> share_cores(const Topology& topology, int machines,
                                               const Options& options) {
  const auto count = static_cast<std::size_t>(machines);
  if (options.binding == Binding::none) return std::vector(count, divide({}, SIZE_MAX, options));

  const auto asked = static_cast<std::size_t>(options.cores_per_machine);
  const std::size_t wanted = asked != 0 ? asked : cores_for_ranks(options);
  const Units units = units_of(topology, topology.cores.size() < count * wanted);
  const std::size_t share = asked != 0 ? asked : units.size() / count;
  if (share * count > units.size()) {
    return failure("{} machines with --cores-per-machine {} need {} cores, but there are {}", count,
                   share, share * count, units.size());
  }
  const std::size_t affordable =
      topology.quota ? static_cast<std::size_t>(*topology.quota) / count : SIZE_MAX;
  std::vector<MachineCores> shares;
  for (std::size_t index = 0; index < count; ++index) {
    const auto own = std::span{units}.subspan(index * share, share);
    shares.push_back(divide({own.begin(), own.end()}, affordable, options));
  }
  return shares;
}

}  // namespace orrery::launch
