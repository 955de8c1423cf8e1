// Lists of hosts, as users of Open MPI, MPICH and Slurm write them.
#pragma once

#include <istream>

#include "base/outcome.hpp"
#include "launch/options.hpp"

namespace orrery::launch {

/// A host has one rank for each slot, and one slot each time that it is named without a count.
/// `ranks` overrules the slots. Hosts keep the order in which they are first named.
Outcome<std::vector<Host>> read_hosts(std::istream& text, std::optional<int> ranks);

}  // namespace orrery::launch
