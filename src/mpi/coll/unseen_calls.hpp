// The collective calls from which Open MPI returns without asking any component, because they have
// nothing to move or because it refuses them. The other members must hear of those too.
#pragma once

#include "mpi/coll/holds.hpp"
#include "mpi/coll/supervisor.hpp"
#include "mpi/pml/messenger.hpp"

namespace orrery::mpi::coll {

/// Returns whether that worked.
bool watch_unseen_calls();

/// Whether the members compare their collective calls, as they do on Orrery's transport and on
/// `ob1`.
inline bool are_calls_counted() {
  return pml::Messenger::instance != nullptr || Supervisor::instance != nullptr;
}

/// How many this member has entered or skipped there.
inline std::uint64_t calls_on(MPI_Comm comm) {
  return Supervisor::instance != nullptr ? Module::of(comm).standing.skipped_calls.calls()
                                         : pml::Communicator::of(comm)->skipped_calls.calls();
}

/// For a call that has failed. `calls` is what `calls_on` gave before it.
inline void skip_unless_counted(MPI_Comm comm, bool is_landmark, bool is_blocking,
                                std::uint64_t calls) {
  if (pml::Messenger::instance != nullptr)
    pml::Messenger::instance->skip_collective(comm, is_landmark, calls);
  if (Supervisor::instance != nullptr)
    Supervisor::instance->skip(comm, is_landmark, is_blocking, calls);
}

/// Makes a call that is collective on `comm`, which may be any handle. If it returns before it
/// has begun any collective there, it counts as one all the same, or as skipped if it has failed.
int count_call(MPI_Comm comm, bool is_landmark, bool is_blocking, const auto& call) {
  if (!are_calls_counted() || ompi_comm_invalid(comm)) return call();
  const Holds holds(comm);
  const std::uint64_t calls = calls_on(comm);
  const int error = call();
  pml::Messenger* messenger = pml::Messenger::instance;
  Supervisor* supervisor = Supervisor::instance;
  if (error != MPI_SUCCESS) {
    skip_unless_counted(comm, is_landmark, is_blocking, calls);
  } else if (calls_on(comm) == calls) {
    if (messenger != nullptr) messenger->enter_collective(comm, false, is_landmark);
    if (supervisor != nullptr) supervisor->enter(comm, false, is_landmark);
  }
  return error;
}

}  // namespace orrery::mpi::coll
