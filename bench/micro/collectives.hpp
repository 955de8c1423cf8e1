#pragma once

#include <array>

#include "bench/harness/run.hpp"

namespace orrery::bench {

/// In the order of `Collective`.
inline constexpr std::array collective_names{"barrier",   "allreduce", "reduce",   "reduce_scatter",
                                             "scan",      "broadcast", "gather",   "scatter",
                                             "allgather", "alltoall",  "alltoallv"};

/// It has the arguments of `Backend::call`.
using CollectiveCall = std::function<void(Collective, int root, ByteView input, ByteSpan output)>;

/// Collective. The microseconds of a call in a row of them, whose results are checked. The length
/// is that of the values, or of one block, before `--scale`. Without a `call`, the backend makes
/// it.
double time_collective(Run& run, Collective kind, std::size_t length, CollectiveCall call = {});

}  // namespace orrery::bench
