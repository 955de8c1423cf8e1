#include "launch/children.hpp"

#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "base/proc_files.hpp"
#include "base/time.hpp"
#include "launch/job_plan.hpp"
#include "launch/signals.hpp"

namespace orrery::launch {
namespace {

/// For all parents together. One that is deep in the kernel may take any time to stop.
constexpr Duration patience = 1s;

char state_of(pid_t process) {
  return proc::state_in(proc::open("/proc/{}/stat", process));
}

bool runs(pid_t process) {
  const char state = state_of(process);
  return state == 'R' || state == 'S' || state == 'D';
}

bool is_traced(pid_t process) {
  return proc::number_after("\nTracerPid:\t",
                            proc::text_of(proc::open("/proc/{}/status", process))) != 0;
}

void suspend_children(pid_t parent, Instant deadline) {
  for (const pid_t child : proc::children_of(parent)) {
    if (is_traced(child)) continue;
    if (::getpgid(child) != ::getpgid(parent)) {
      while (runs(parent) && Clock::now() < deadline) std::this_thread::sleep_for(1ms);
    }
    signal_descendant(::getpid(), child, SIGSTOP);
    suspend_children(child, deadline);
  }
}

void resume_children(pid_t parent, bool (*is_chosen)(pid_t)) {
  for (const pid_t child : proc::children_of(parent)) {
    resume_children(child, is_chosen);
    if (is_chosen(child) && !is_traced(child)) signal_descendant(::getpid(), child, SIGCONT);
  }
}

bool descends_from(pid_t process, pid_t ancestor) {
  do process = proc::status_of(process).parent;
  while (process != 0 && process != ancestor);
  return process != 0;
}

}  // namespace

int Ending::status() const {
  return signal != 0 ? exit_status::of_signal(signal) : code;
}

std::string Ending::describe() const {
  if (signal != 0) return "was killed by " + describe_signal(signal);
  return fmt::format("exited with status {}", code);
}

Outcome<pid_t> fork_process(const char* name, int orphan_signal, const std::function<int()>& body) {
  const pid_t parent = ::getpid();
  const pid_t child = ::fork();
  if (child < 0) return system_failure("start a process");
  if (child > 0) return child;
  ::prctl(PR_SET_NAME, name);
  set_orphan_signal(orphan_signal);
  ::_exit(::getppid() == parent ? body() : exit_status::failed);
}

void set_orphan_signal(int number) {
  ::prctl(PR_SET_PDEATHSIG, number);
}

std::optional<Ending> reap(pid_t child, const std::function<bool(const Ending&)>& spares_group) {
  siginfo_t ended{};
  ::waitid(child == 0 ? P_ALL : P_PID, child, &ended, WEXITED | WNOHANG | WNOWAIT);
  if (ended.si_pid == 0) return std::nullopt;
  Ending ending{.process = ended.si_pid};
  (ended.si_code == CLD_EXITED ? ending.code : ending.signal) = ended.si_status;
  if (!ending.clean() && !(spares_group && spares_group(ending))) ::kill(-ending.process, SIGKILL);
  ::waitpid(ending.process, nullptr, 0);
  return ending;
}

bool is_ending(pid_t child) {
  // The kernel's PF_EXITING and PF_SIGNALED. A process that dumps its core has only the second.
  constexpr unsigned ending_flags = 0x4 | 0x400;
  return (proc::status_of(child).flags & ending_flags) != 0;
}

bool has_child_in(pid_t group) {
  siginfo_t unused{};
  return ::waitid(P_PGID, group, &unused, WEXITED | WNOHANG | WNOWAIT) == 0;
}

std::optional<Pause> next_pause() {
  siginfo_t changed{};
  ::waitid(P_ALL, 0, &changed, WSTOPPED | WCONTINUED | WNOHANG);
  if (changed.si_pid == 0) return std::nullopt;
  return Pause{changed.si_pid, changed.si_code != CLD_CONTINUED};
}

void adopt_orphans() {
  ::prctl(PR_SET_CHILD_SUBREAPER, 1);
}

std::vector<pid_t> list_children() {
  siginfo_t unused{};
  const bool has_children = ::waitid(P_ALL, 0, &unused, WEXITED | WNOHANG | WNOWAIT) == 0;
  if (!has_children) return {};
  std::vector<pid_t> children = proc::numbers_in("/proc");
  std::erase_if(children,
                [](pid_t process) { return proc::status_of(process).parent != ::getpid(); });
  return children;
}

void kill_descendants(const std::vector<pid_t>& spared) {
  while (true) {
    std::vector<pid_t> killed;
    // A child's id can't be reused before it is reaped, so these signals hit no stranger.
    for (const pid_t child : list_children()) {
      if (std::ranges::count(spared, child) == 0 && ::kill(child, SIGKILL) == 0) {
        killed.push_back(child);
      }
    }
    if (killed.empty()) return;
    for (const pid_t child : killed) ::waitpid(child, nullptr, 0);
  }
}

bool is_stopped(pid_t process) {
  const char state = state_of(process);
  return state == 'T' || state == 't';
}

void signal_descendant(pid_t ancestor, pid_t process, int number) {
  // The handle comes first. If the id changes hands after that, the signal reaches nobody.
  const auto handle = open_process(process);
  if (handle && descends_from(process, ancestor))
    ::syscall(SYS_pidfd_send_signal, handle->get(), number, nullptr, 0);
}

void wake_if_stopped(pid_t process) {
  if (is_stopped(process) && !is_traced(process)) ::kill(process, SIGCONT);
}

void suspend_descendants() {
  const Instant deadline = Clock::now() + patience;
  for (const pid_t child : proc::children_of(::getpid())) {
    if (!is_traced(child)) ::kill(child, SIGSTOP);
    suspend_children(child, deadline);
  }
}

void resume_descendants() {
  resume_children(::getpid(), [](pid_t /*process*/) { return true; });
}

void wake_stopped_descendants() {
  resume_children(::getpid(), [](pid_t process) { return !runs(process); });
}

}  // namespace orrery::launch
