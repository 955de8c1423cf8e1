// Running a job, or one machine of it.
//
//   orrery ── orrery-job ─┬─ orrery-machine ─┬─ orrery-agent
//   (guard)  (coordinator)└─ ...             ├─ ranks
//                                          └─ singleton-watch, if the program may be a wrapper
//
// The guard and the coordinator each adopt orphans and watch the other, so whichever is killed,
// the other is left to remove every process and file.
#pragma once

#include "launch/options.hpp"

namespace orrery::launch {

/// Returns the exit status, having explained any failure on standard error. The calling process
/// becomes the guard, and must have no other threads.
int run(const Options& options);

}  // namespace orrery::launch
