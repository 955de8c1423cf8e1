#include "launch/descendants.hpp"

#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <thread>
#include <vector>

#include "base/descriptor.hpp"
#include "base/time.hpp"
#include "launch/children.hpp"

namespace orrery::launch {
namespace {

/// For all parents together. One that is deep in the kernel may take any time to stop.
constexpr Duration patience = 1s;

/// The first character of that field's value, or 0 if the process is gone.
char status_of(pid_t process, std::string_view field) {
  std::ifstream status(fmt::format("/proc/{}/status", process));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(field)) return line[field.size()];
  }
  return 0;
}

bool runs(pid_t process) {
  const char state = status_of(process, "State:\t");
  return state == 'R' || state == 'S' || state == 'D';
}

bool is_traced(pid_t process) {
  return status_of(process, "TracerPid:\t") != '0';
}

void suspend_children(pid_t parent, Instant deadline) {
  for (const pid_t child : children_of(parent)) {
    if (is_traced(child)) continue;
    if (::getpgid(child) != ::getpgid(parent)) {
      while (runs(parent) && Clock::now() < deadline) std::this_thread::sleep_for(1ms);
    }
    signal_descendant(::getpid(), child, SIGSTOP);
    suspend_children(child, deadline);
  }
}

void resume_children(pid_t parent, bool (*is_chosen)(pid_t)) {
  for (const pid_t child : children_of(parent)) {
    resume_children(child, is_chosen);
    if (is_chosen(child) && !is_traced(child)) signal_descendant(::getpid(), child, SIGCONT);
  }
}

bool descends_from(pid_t process, pid_t ancestor) {
  for (pid_t parent = parent_of(process); parent != 0; parent = parent_of(parent)) {
    if (parent == ancestor) return true;
  }
  return false;
}

}  // namespace

std::vector<pid_t> children_of(pid_t parent) {
  std::vector<pid_t> children;
  std::error_code error;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", parent), error), end;
       thread != end; thread.increment(error)) {
    std::ifstream list(thread->path() / "children");
    for (pid_t child = 0; list >> child;) children.push_back(child);
  }
  return children;
}

bool is_stopped(pid_t process) {
  const char state = status_of(process, "State:\t");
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
  for (const pid_t child : children_of(::getpid())) {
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
