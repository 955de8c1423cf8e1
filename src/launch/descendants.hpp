// Suspending and resuming the processes that a signal to a rank's process group doesn't
// reach, such as a program under `timeout`.
#pragma once

#include <sys/types.h>

namespace orrery::launch {

/// By a signal, or by a debugger.
bool is_stopped(pid_t process);

/// For any process but an unreaped child of this one, since its id may pass to a stranger at any
/// time. Does nothing if the id is that of no descendant of `ancestor`.
void signal_descendant(pid_t ancestor, pid_t process, int number);

// A shell with job control takes its child's stop for that child's end. So it must be stopped
// before the child is, and go on only after the child has. A debugger would see the stop in any
// order, so what it traces is left alone.

/// For after this process's children and their groups have been sent SIGSTOP.
void suspend_descendants();
/// For before they are sent SIGCONT.
void resume_descendants();
/// The same, but those that run get no signal.
void wake_stopped_descendants();
void wake_if_stopped(pid_t process);

}  // namespace orrery::launch
