// The system's locks on files, taken without waiting for ever for a lost rank.
//
// Such a lock can't be broken, as a stopped holder would go on writing when it is woken. Nor can
// its holder be named across machines. It doesn't keep a process's threads apart.
#pragma once

#include <fcntl.h>

#include "mpi/open_mpi.hpp"

namespace orrery::mpi::io {

/// Returns one of MPI's errors. `members` are the ranks that may hold the lock.
int take_lock(int descriptor, struct flock lock, MPI_Comm members);
bool release_lock(int descriptor, struct flock lock);

}  // namespace orrery::mpi::io
