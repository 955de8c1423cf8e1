// What hwloc knows of this host, for the PMIx servers and the ranks of Open MPI.
//
// Each of those would otherwise read every core and PCI device for itself, which is a third of the
// work of MPI_Init.
#pragma once

#include <hwloc.h>

#include <string>

#include "launch/layout.hpp"

namespace orrery::launch {

struct HostTopology {
  /// It is discovered at the first call, so processes that are forked after that share it.
  static const HostTopology& get();

  hwloc_topology_t tree = nullptr;  ///< Null if hwloc has failed.
  std::string xml;
};

/// PMIx's locality string for each of a machine's ranks, such as "NM0:SK0:L30:CR2,3:HT4,6".
/// From that, Open MPI tells which ranks share a NUMA node, a socket, a cache or a core, as in
/// MPI_Comm_split_type. Returns none if the ranks are not bound.
std::vector<std::string> describe_localities(const MachineCores& cores, std::size_t ranks);

}  // namespace orrery::launch
