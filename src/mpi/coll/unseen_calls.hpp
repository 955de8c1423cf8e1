// The collective calls from which Open MPI returns without asking any component, because they have
// nothing to move or because it refuses them. The other members must hear of those too.
#pragma once

#include "mpi/pml/messenger.hpp"

namespace orrery::mpi::coll {

/// Returns whether that worked.
bool watch_unseen_calls();

/// Makes a call that is collective on `comm`, which may be any handle. If it returns before it
/// has begun any collective there, it counts as one all the same, or as skipped if it has failed.
int count_call(MPI_Comm comm, bool is_landmark, const auto& call) {
  if (pml::Messenger::instance == nullptr || ompi_comm_invalid(comm)) return call();
  const std::uint64_t calls = pml::Communicator::of(comm)->skipped_calls.calls();
  const int error = call();
  if (error != MPI_SUCCESS) {
    if (pml::Messenger::instance != nullptr)
      pml::Messenger::instance->skip_collective(comm, is_landmark, calls);
  } else if (pml::Communicator::of(comm)->skipped_calls.calls() == calls) {
    pml::Messenger::instance->enter_collective(comm, false, is_landmark);
  }
  return error;
}

}  // namespace orrery::mpi::coll
