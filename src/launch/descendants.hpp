// Suspending and resuming the processes that a signal to a rank's process group doesn't reach, such
// as a program under `timeout`.
#pragma once

namespace orrery::launch {

// A shell with job control takes its child's stop for that child's end. So it must be stopped
// before the child is, and go on only after the child has. A debugger would see the stop in any
// order, so what it traces is left alone.

/// For after this process's children and their groups have been sent SIGSTOP.
void suspend_descendants();
/// For before they are sent SIGCONT.
void resume_descendants();

}  // namespace orrery::launch
