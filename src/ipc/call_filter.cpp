#include "ipc/call_filter.hpp"

#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <fstream>
#include <string>

#include "base/proc_files.hpp"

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

bool has_any_filter() {
  return ::prctl(PR_GET_SECCOMP) > 0;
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

FilterWatch::FilterWatch()
    : status_(proc::open("/proc/self/status")),
      first_count_(count_filters()),
      had_filter_(has_any_filter()) {}

bool FilterWatch::has_new_filter() {
  if (has_new_filter_) return true;
  const std::optional<int> count = first_count_ ? count_filters() : std::nullopt;
  has_new_filter_ = count ? count != first_count_ : !had_filter_ && has_any_filter();
  return has_new_filter_;
}

std::optional<int> FilterWatch::count_filters() const {
  std::array<char, 4096> room;
  const std::string_view text = proc::start_of(status_, room);
  if (text.find("\nState:\tZ") != std::string_view::npos) return std::nullopt;
  const std::optional<int> count = proc::number_after<int>("\nSeccomp_filters:\t", text);
  return count ? count : proc::number_after<int>("\nSeccomp:\t", text);
}

}  // namespace orrery::ipc
