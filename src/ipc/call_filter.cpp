#include "ipc/call_filter.hpp"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <fstream>
#include <string>

namespace orrery::ipc {
namespace {

/// The lines of a status that give the mode, and from Linux 5.9 the number of filters.
std::string filters_in(const std::string& path) {
  std::ifstream status(path);
  std::string found;
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("Seccomp")) found += line;
  }
  return found;
}

/// The child is made by a raw call and sends no signal at its end, so that neither the
/// application's handlers nor its waits notice it.
bool child_survives() {
  sigset_t all;
  sigset_t before;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, &before);
  const auto child = static_cast<pid_t>(::syscall(SYS_clone, 0L, 0L, 0L, 0L, 0L));
  if (child == 0) {
    ::syscall(SYS_prctl, long{PR_SET_DUMPABLE}, 0L, 0L, 0L, 0L);
    ::syscall(SYS_splice, -1L, 0L, -1L, 0L, 0L, 0L);
    ::syscall(SYS_vmsplice, -1L, 0L, 0L, 0L);
    ::syscall(SYS_exit_group, 0L);
  }
  int status = 0;
  const bool has_ended =
      child > 0 && TEMP_FAILURE_RETRY(::waitpid(child, &status, __WALL)) == child;
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return has_ended && WIFEXITED(status);
}

}  // namespace

bool survives_splicing(std::optional<pid_t> survivor) {
  const std::string own = filters_in("/proc/thread-self/status");
  if (own.starts_with("Seccomp:\t0")) return true;
  if (survivor) return own == filters_in(fmt::format("/proc/{}/status", *survivor));
  return child_survives();
}

bool has_call_filter() {
  return ::prctl(PR_GET_SECCOMP) > 0;
}

}  // namespace orrery::ipc
