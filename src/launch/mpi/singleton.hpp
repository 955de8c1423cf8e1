// Telling from outside whether a process runs MPI as a singleton, which is MPI's word for a process
// that has found no launcher and so takes itself for a job of one rank.
//
// Such a process never calls the launcher, so the evidence comes from /proc. Its environment shows
// that it can find no launcher, and its MPI library's variables show that MPI_Init has begun.
// journal/finding-singletons.md has the other options.
#pragma once

#include "launch/mpi/static_mpi.hpp"

namespace orrery::launch {

/// Says why the process can't reach a launcher, if it is a singleton. `job` is the PMIx namespace
/// that this launcher gives its ranks. A process that has ended, or may not be inspected, is no
/// singleton.
std::optional<std::string> explain_singleton(const ProcessView& process, const std::string& job,
                                             StaticMpi& static_mpi);

std::string describe_singleton(std::string_view program, std::string_view obstacle);

}  // namespace orrery::launch
