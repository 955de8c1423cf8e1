// What the kernel says that threads and processes have used.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string_view>

#include "base/cpu_counts.hpp"
#include "base/threads.hpp"

namespace orrery::bench {

/// A line of /proc/PID/status, such as "VmHWM" or "VmRSS", in bytes. Zero if there is none.
std::uint64_t process_memory(pid_t process, std::string_view field);
/// Another child of this process's parent, by the name of its program.
std::optional<pid_t> find_sibling(std::string_view name);

}  // namespace orrery::bench
