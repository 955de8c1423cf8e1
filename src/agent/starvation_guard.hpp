// Keeps the agent its share of a core beside ranks that compute in thousands of threads.
//
// The kernel shares a core out by threads, and an idle agent needs about a five-hundredth of one
// for its heartbeats. It can't raise its own priority without a privilege. So once its ticks come
// late among that many running threads, it gives the ranks that have them the lowest priority.
#pragma once

#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/types.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "base/proc_files.hpp"
#include "base/time.hpp"
#include "core/timing.hpp"

namespace orrery::agent {

class StarvationGuard {
 public:
  /// At each tick. It makes no system call unless the tick is late.
  [[nodiscard]] bool is_starved(Instant now) {
    const Duration gap = now - std::exchange(last_tick_, now).value_or(now);
    return gap >= late_gap && runnable_threads() >= starving_crowd;
  }

  /// For each rank of a starved agent. One that has few threads is left alone.
  /// A call for each thread would take a starved agent longer than a lease, so this needs a process
  /// group. That must be the rank's own, or one that the launcher of both has made for it.
  static void make_give_way(pid_t rank) {
    if (threads_of(rank) < many_threads) return;
    const pid_t group = ::getpgid(rank);
    if (group > 0 && group != ::getpgrp() && (group == rank || ::getsid(rank) == ::getsid(0)))
      ::setpriority(PRIO_PGRP, static_cast<id_t>(group), lowest_priority);
  }

 private:
  static constexpr TimeLimit late_gap = 3 * core::tick_interval;
  /// Beside fewer threads on a core, the agent's equal share is enough.
  static constexpr std::size_t starving_crowd = 400;
  static constexpr std::size_t many_threads = 200;
  static constexpr int lowest_priority = 19;

  /// Of the whole host. The file reads "LOAD LOAD LOAD RUNNABLE/ALL LAST_ID".
  static std::size_t runnable_threads() {
    std::array<char, 128> room;
    std::string_view text = proc::start_of(proc::open("/proc/loadavg"), room);
    text = text.substr(0, text.find('/'));
    return proc::number_after("", text.substr(text.rfind(' ') + 1)).value_or(0);
  }

  /// About so many, by the links of their folder. The files that count them visit each of them.
  static std::size_t threads_of(pid_t process) {
    struct stat status {};
    return ::stat(fmt::format("/proc/{}/task", process).c_str(), &status) == 0 ? status.st_nlink
                                                                               : 0;
  }

  std::optional<Instant> last_tick_;
};

}  // namespace orrery::agent
