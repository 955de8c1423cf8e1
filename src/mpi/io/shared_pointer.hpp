// The calls in which one rank uses a file's shared pointer, in place of Open MPI's own.
//
// Those wait for ever for a lock that a lost rank holds. These keep the pointer where Open MPI
// does, so its collective calls go on working. Their root takes the lock once it has heard from
// every member, when nobody else has it.
#pragma once

#include <string>

#include "mpi/io/checks.hpp"

namespace orrery::mpi::io {

/// Whether one of Open MPI's usual components keeps the pointer.
bool has_shared_pointer(MPI_File file);

/// An opening of a file that is under way. It is for both paths.
class Opening {
 public:
  explicit Opening(MPI_File file);
  Opening(const Opening&) = delete;
  Opening& operator=(const Opening&) = delete;
  ~Opening();

  /// Open MPI would give the same side file, and so the same pointer and lock, to the next handle
  /// of that name and root. This renames it, once all members have it open.
  void keep_pointer_apart();

 private:
  /// Under the lock of the list of openings.
  void leave();

  MPI_File file_;
  std::string name_;  ///< Empty unless this is in that list, as only a root's are.
};

/// In each opening, Open MPI tries out a lock on a file named after this rank's number. A rank that
/// had that number may have been stopped with the lock, so this makes way for a new file.
void remove_old_lock_test(MPI_File file);

/// It leaves the calls alone if the program has chosen components that keep no such pointer.
void take_over_shared_pointer(MPI_File file);

/// A barrier among the members, if the file has such a pointer.
int await_users_of_pointer(MPI_File file);

}  // namespace orrery::mpi::io
