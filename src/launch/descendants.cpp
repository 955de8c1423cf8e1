#include "launch/descendants.hpp"

#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "base/proc_files.hpp"
#include "base/time.hpp"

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
