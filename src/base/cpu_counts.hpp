// What the kernel has counted for the host's cores, and for whole processes.
#pragma once

#include <sched.h>
#include <sys/types.h>
#include <unistd.h>

#include <array>
#include <cstdio>
#include <memory>
#include <vector>

#include "base/threads.hpp"
#include "base/time.hpp"

namespace orrery {

/// Seconds since the host started. The kernel gives them in steps of 10 ms.
struct CoreCounts {
  double idle = 0;  ///< Without `disk`.
  double disk = 0;  ///< Idle, while a thread that ran there waited for a disk.
  double interrupts = 0;
  double stolen = 0;  ///< By a hypervisor.
  double work = 0;    ///< The rest.
};

/// By the kernel's number for the core. Empty if /proc doesn't show them.
/// The file's first line is the sum of the cores' lines, which follow it.
inline std::vector<CoreCounts> read_core_counts() {
  const std::unique_ptr<FILE, int (*)(FILE*)> file(::fopen64("/proc/stat", "re"), std::fclose);
  std::array<char, 256> line{};
  const auto read_line = [&] {
    return std::fgets(line.data(), line.size(), file.get()) != nullptr;
  };
  if (!file || !read_line()) return {};
  const double tick = 1.0 / static_cast<double>(::sysconf(_SC_CLK_TCK));
  std::vector<CoreCounts> cores;
  unsigned core = 0;
  unsigned long user = 0, nice = 0, system = 0, idle = 0, disk = 0, hard = 0, soft = 0, stolen = 0;
  while (read_line() &&
         std::sscanf(line.data(), "cpu%u %lu %lu %lu %lu %lu %lu %lu %lu", &core, &user, &nice,
                     &system, &idle, &disk, &hard, &soft, &stolen) == 9 &&
         core < CPU_SETSIZE) {
    cores.resize(core + 1);
    cores[core] = {idle * tick, disk * tick, (hard + soft) * tick, stolen * tick,
                   (user + nice + system) * tick};
  }
  return cores;
}

/// Of all the threads of a process. Zero if it is gone.
inline Duration process_cpu_time(pid_t process) {
  clockid_t clock{};
  return ::clock_getcpuclockid(process, &clock) == 0 ? time_on(clock) : Duration{};
}

}  // namespace orrery
