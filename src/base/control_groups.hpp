// What the control groups of this process allow, in either version of them.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace orrery {

/// Each is the tightest among the process's own groups and all above them that it can see.
struct GroupLimits {
  /// Only tests give a `root`.
  static GroupLimits of_this_process(const std::filesystem::path& root = "/");

  std::optional<double> core_quota;  ///< Processor time, in cores.
  std::uint64_t memory_bytes = UINT64_MAX;
  std::uint64_t tasks = UINT64_MAX;  ///< Processes and threads.
};

/// The least of the host's memory and that of the control groups.
std::uint64_t usable_memory(const std::filesystem::path& root = "/");

}  // namespace orrery
