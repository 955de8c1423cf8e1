// Which cores each machine, rank and agent gets.
#pragma once

#include <optional>
#include <vector>

#include "bootstrap/process.hpp"
#include "launch/options.hpp"
#include "wire/core_layout.hpp"

namespace orrery::launch {

using bootstrap::Cores;

struct PhysicalCore {
  Cores threads;
  int node = 0;  ///< Its NUMA node.
};

/// What this process may use of the host.
struct Topology {
  std::vector<PhysicalCore> cores;  ///< Neighbours come together.
  std::optional<double> quota;      ///< The processor time that it may take, in cores.
};

Topology discover_topology();

/// An empty set of cores means that the process is not pinned.
struct MachineCores {
  Cores agent;
  Cores ranks;             ///< For ranks that are not pinned one by one.
  std::vector<Cores> own;  ///< By slot, if there is a core for each rank.
  Cores spare;             ///< What is left over after those.
  Binding binding = Binding::none;
  wire::CoreLayout layout{};

  [[nodiscard]] const Cores& of_rank(std::size_t slot) const {
    return binding == Binding::core && !own.empty() ? own[slot] : ranks;
  }
  /// Unless each engine can have a spare core, all of them work on their ranks' cores.
  [[nodiscard]] MachineCores for_engines(std::size_t count) const;
};

/// Deals the cores out to `machines` machines. A "core" is a physical one with all its threads
/// where the host has enough of those for the ranks, and otherwise one hardware thread.
Outcome<std::vector<MachineCores>> share_cores(const Topology& topology, int machines,
                                               const Options& options);

}  // namespace orrery::launch
