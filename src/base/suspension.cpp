#include "base/suspension.hpp"

#include <algorithm>
#include <array>
#include <climits>

#include "base/proc_files.hpp"

namespace orrery {
namespace {

/// The number after `label` in a file of /proc, or 0. A long list of groups may come before it.
std::uint64_t read_field(const Descriptor& file, std::string_view label, int base) {
  constexpr std::size_t longest_line = 64;
  std::array<char, page_bytes> buffer;
  for (off_t offset = 0;; offset += buffer.size() - longest_line) {
    const ssize_t length = ::pread(file.get(), buffer.data(), buffer.size(), offset);
    if (length <= 0) return 0;
    const std::string_view text(buffer.data(), static_cast<std::size_t>(length));
    const std::size_t start = text.find(label);
    if (start == std::string_view::npos || text.find('\n', start + 1) == std::string_view::npos)
      continue;
    return proc::number_after<std::uint64_t>(label, text, base).value_or(0);
  }
}

Descriptor status_of(const Descriptor& process) {
  const Descriptor handle = proc::open("/proc/thread-self/fdinfo/{}", process.get());
  return proc::open("/proc/{}/status", read_field(handle, "\nPid:\t", 10));
}

/// These queue up, and no later stop discards them, as it would a SIGCONT.
sigset_t news_signal() {
  sigset_t set;
  ::sigemptyset(&set);
  ::sigaddset(&set, SIGRTMIN);
  return set;
}

}  // namespace

void end_suspension(pid_t agent, Duration length) {
  // The signal would kill an agent that has only just been started.
  if (length >= least_suspension &&
      (read_field(proc::open("/proc/{}/status", agent), "\nSigBlk:\t", 16) >> (SIGRTMIN - 1) & 1) !=
          0)
    ::sigqueue(agent, SIGRTMIN,
               {.sival_int = static_cast<int>(std::min<std::int64_t>(length / 1ms, INT_MAX))});
  ::kill(agent, SIGCONT);
}

void keep_news_of_suspensions() {
  sigset_t set = news_signal();
  ::sigaddset(&set, suspension_mark);
  ::pthread_sigmask(SIG_BLOCK, &set, nullptr);
}

Duration take_suspension() {
  Duration sum{};
  const sigset_t set = news_signal();
  const timespec at_once{};
  for (siginfo_t news{}; ::sigtimedwait(&set, &news, &at_once) > 0;) {
    if (news.si_code == SI_QUEUE) sum += news.si_value.sival_int * 1ms;
  }
  return sum;
}

bool is_suspended(const Descriptor& agent) {
  return (read_field(status_of(agent), "\nShdPnd:\t", 16) >> (suspension_mark - 1) & 1) != 0;
}

bool is_exiting(const Descriptor& agent) {
  const Descriptor status = status_of(agent);
  return read_field(status, "\nThreads:\t", 10) > 0 && read_field(status, "\nFDSize:\t", 10) == 0;
}

}  // namespace orrery
