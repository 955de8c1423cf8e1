// Keeps the agent its share of a core beside ranks that compute in thousands of threads.
//
// The kernel shares a core out by threads, and an idle agent needs about a five-hundredth of one
// for its heartbeats. It can't raise its own priority without a privilege. So once its ticks come
// late among that many running threads, it gives the ranks that have them the lowest priority.
#pragma once

#include <sys/types.h>

#include <optional>

#include "base/time.hpp"

namespace orrery::agent {

class StarvationGuard {
 public:
  /// At each tick. It makes no system call unless the tick is late.
  [[nodiscard]] bool is_starved(Instant now);
  /// For each rank of a starved agent. One that has few threads is left alone.
  static void make_give_way(pid_t rank);

 private:
  std::optional<Instant> last_tick_;
};

}  // namespace orrery::agent
