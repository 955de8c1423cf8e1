// Where on its host a bound rank runs. From that, Open MPI tells which ranks share a NUMA node, a
// socket, a cache or a core, as in MPI_Comm_split_type.
#pragma once

#include <string>

#include "launch/layout.hpp"

namespace orrery::launch {

/// PMIx's locality string for each of a machine's ranks, such as "NM0:SK0:L30:CR2,3:HT4,6".
/// Returns none if the ranks are not bound.
std::vector<std::string> describe_localities(const MachineCores& cores, std::size_t ranks);

}  // namespace orrery::launch
