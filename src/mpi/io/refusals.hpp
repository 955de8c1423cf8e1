// Tells the other members of a collective call on a file that fails before it has reached them.
#pragma once

namespace orrery::mpi::io {

/// Returns whether that worked.
bool watch_refusals();

}  // namespace orrery::mpi::io
