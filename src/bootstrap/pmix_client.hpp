// Forming a job under mpirun or `srun --mpi=pmix`.
#pragma once

#include "bootstrap/placement.hpp"

namespace orrery::bootstrap {

/// Every rank of the job must call it, once. Each machine's first rank publishes a notice of its
/// agent, and after one fence starts that agent. PMIx is finalized before this returns, because
/// Slurm ends a whole step when a rank dies while connected.
Outcome<Placement> place_through_pmix();
/// Meets the other ranks only to tell them that this one can't join. Returns that failure.
Outcome<Placement> withdraw_through_pmix(std::string_view reason);

}  // namespace orrery::bootstrap
