// How a process finds its agent, whoever started it.
#pragma once

#include <string>

#include "base/outcome.hpp"
#include "base/secret.hpp"
#include "ipc/core_set.hpp"
#include "wire/identity.hpp"

namespace orrery::bootstrap {

/// Where an endpoint attaches.
struct Placement {
  std::string agent_name;  ///< For `connect_locally`.
  Secret secret;
  wire::Slot slot = wire::no_slot;
  /// By the launcher's word. No agent may have heard of a process that failed before it joined.
  bool restarted = false;
  bool has_launcher = false;  ///< Which replaces an agent that dies.
  // The opening of an endpoint fills in these three, as the library's own threads attach again
  // later and must not read the environment.
  Rank launched_as = no_rank;
  bool mpi_has_only_self = false;  ///< Whether Open MPI is told to use no transport of its own.
  ipc::CoreSet home;  ///< The cores that the launcher has given this rank for itself, if any.
};

/// This process's place as a rank: from `orrery run`, from a PMIx launcher, or as a job of one.
/// Starts the agent where no launcher has.
Outcome<Placement> place_rank();
/// For a rank whose join has failed. Ranks that meet through PMIx would wait for it, so it meets
/// them if it hasn't yet, and gives them the reason. It then can't try again.
void withdraw_rank(std::string_view reason);

/// A place for an endpoint that is not a rank, at the same agent as this process's others.
/// Starts the agent if there is none. An agent that nobody owns exits after its last endpoint,
/// so a caller that meets one on its way out asks again.
Outcome<Placement> place_endpoint();
/// The same at the agent of `first`. It reads the environment only if that agent has gone, and no
/// launcher will replace it.
Outcome<Placement> place_beside(const Placement& first);

/// Every rank of the job must call it, once. Each machine's first rank publishes a notice of its
/// agent, and after one fence starts that agent. PMIx is finalized before this returns, because
/// Slurm ends a whole step when a rank dies while connected.
Outcome<Placement> place_through_pmix();
/// Meets the other ranks only to tell them that this one can't join. Returns that failure.
Outcome<Placement> withdraw_through_pmix(std::string_view reason);

}  // namespace orrery::bootstrap
