// Makes the calls on a file tell of a loss, and of a read or a write that has failed.
//
// Open MPI ignores the failures of the messages that its collectives are made of, and reports
// success.
#pragma once

#include "mpi/pml/messenger.hpp"

namespace orrery::mpi::io {

/// Makes a collective call, unless the communicator is broken. If it breaks during the call, so
/// that one of the call's messages may have failed, the call fails too. Open MPI's own transports
/// see no losses. `is_settled` says whether the call's outcome holds all the same.
int unless_harmed(MPI_Comm comm, const auto& call, const auto& is_settled) {
  if (pml::Messenger::instance == nullptr) return call();
  pml::Messenger& messenger = *pml::Messenger::instance;
  const auto is_broken = [&] {
    return messenger.refuses(comm, MPI_PROC_NULL, pml::some_collective_tag);
  };
  if (is_broken()) return pml::error_of_loss;
  const std::uint64_t failures = messenger.failures();
  const int error = call();
  return messenger.failures() != failures && !is_settled() && is_broken() ? pml::error_of_loss
                                                                          : error;
}

int unless_harmed(MPI_Comm comm, const auto& call) {
  return unless_harmed(comm, call, [] { return false; });
}

/// Puts a check around each collective, read and write of the component that has opened the file.
void check_calls(MPI_File file);

/// In place of Open MPI's own, which doesn't pass on what the component's close has returned.
int close_file(MPI_File* file);

/// Tells the other members of a collective call on a file that fails before it has reached them.
/// Returns whether that worked.
bool watch_refusals();

/// For a file's error handler that is about to run, and may never return.
void note_refusal();

}  // namespace orrery::mpi::io
