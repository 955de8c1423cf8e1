// The system's locks on files, taken without waiting for ever for a lost rank.
//
// Such a lock can't be broken, as a stopped holder would go on writing when it is woken. Nor can
// its holder be named across machines. It doesn't keep a process's threads apart.
#pragma once

#include <fcntl.h>

#include <limits>

#include "mpi/open_mpi.hpp"

namespace orrery::mpi::io {

/// Which lost ranks may hold a lock.
struct Suspects {
  MPI_Comm members = MPI_COMM_NULL;
  /// Any other rank may too, once there are more losses of the living than this.
  std::size_t harmless_losses = std::numeric_limits<std::size_t>::max();
};

/// The losses of the living so far if nobody has a lock on the file, and otherwise 0.
std::size_t count_harmless_losses(int descriptor);

/// Returns one of MPI's errors.
int take_lock(int descriptor, struct flock lock, Suspects suspects);
bool release_lock(int descriptor, struct flock lock);

}  // namespace orrery::mpi::io
