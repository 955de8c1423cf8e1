#include "ipc/call_filter.hpp"

#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <string>

#include "base/proc_files.hpp"

namespace orrery::ipc {
namespace {

/// What a status gives as the mode, and from Linux 5.9 as the number of filters.
auto filters_in(const Descriptor& status) {
  const std::string text = proc::text_of(status);
  return std::pair{proc::number_after("\nSeccomp:\t", text),
                   proc::number_after("\nSeccomp_filters:\t", text)};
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
  const auto own = filters_in(proc::open("/proc/thread-self/status"));
  if (own.first == 0) return true;
  if (survivor) return own == filters_in(proc::open("/proc/{}/status", *survivor));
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
