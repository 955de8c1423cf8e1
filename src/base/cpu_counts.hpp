// What the kernel has counted for the host's cores, and for whole processes.
#pragma once

#include <sys/types.h>

#include <vector>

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
std::vector<CoreCounts> read_core_counts();

/// Of all the threads of a process. Zero if it is gone.
Duration process_cpu_time(pid_t process);

}  // namespace orrery
