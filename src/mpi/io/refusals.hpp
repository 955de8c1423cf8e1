// Tells the other members of a collective call on a file that fails before it has reached them.
#pragma once

namespace orrery::mpi::io {

/// Returns whether that worked.
bool watch_refusals();

/// For a file's error handler that is about to run, and may never return.
void note_refusal();

}  // namespace orrery::mpi::io
