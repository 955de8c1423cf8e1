// Works out when a process was waiting, from the waits of its threads at all of its endpoints.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

namespace orrery::cli {

struct TracedWait {
  std::int64_t start = 0;
  std::int64_t end = 0;
  std::optional<std::size_t> transfer;  ///< The last of its endpoint's to complete during it.
  bool has_timed_out = false;
};

struct TracedThread {
  bool marks_steps = false;
  std::vector<TracedWait> waits;
};

/// In the order of their starts. They are those of the threads that mark steps. If those never
/// wait, they are all that a transfer has ended. One that is taken up again at once after its
/// timeout, as in MPI's calls, counts as one with the next.
std::vector<TracedWait> waits_of_process(const std::map<std::uint32_t, TracedThread>& threads);

}  // namespace orrery::cli
