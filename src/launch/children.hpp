// Forking, reaping, suspending and ending the processes below this one.
#pragma once

#include <sys/types.h>

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/outcome.hpp"

namespace orrery::launch {

/// How a child ended.
struct Ending {
  pid_t process = 0;
  int code = 0;
  int signal = 0;  ///< 0 if it exited by itself.

  [[nodiscard]] bool clean() const { return code == 0 && signal == 0; }
  /// As a shell would give it.
  [[nodiscard]] int status() const;
  /// Such as "exited with status 3".
  [[nodiscard]] std::string describe() const;
};

/// Runs `body` in a copy of this process, which has `name` in process lists, gets
/// `orphan_signal` if this one dies, and exits with what `body` returns.
Outcome<pid_t> fork_process(const char* name, int orphan_signal, const std::function<int()>& body);

/// Changes the signal that this process gets if its parent dies.
void set_orphan_signal(int number);

/// Reaps `child`, or any child if it is 0, without waiting. If a child that led a process group
/// has failed, the rest of its group is killed first, while the id can mean no other, unless
/// `spares_group` says otherwise.
std::optional<Ending> reap(pid_t child = 0,
                           const std::function<bool(const Ending&)>& spares_group = {});

struct Pause {
  pid_t process = 0;
  bool stopped = false;  ///< If not, it runs again.
};

/// Of any child that has been stopped or continued since it was last asked about, without waiting.
std::optional<Pause> next_pause();

/// Whether the child has begun to end. Its sockets close after that, and before it can be reaped.
bool is_ending(pid_t child);

/// Whether a child that has not been reaped is in the group, whose id then can't have been reused.
bool has_child_in(pid_t group);

/// Makes this process the parent of every descendant that loses its own.
void adopt_orphans();

std::vector<pid_t> list_children();

/// Kills and reaps all children but the `spared`, generation after generation as they are adopted.
void kill_descendants(const std::vector<pid_t>& spared = {});

// Suspending and resuming the processes that a signal to a rank's process group doesn't
// reach, such as a program under `timeout`.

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
