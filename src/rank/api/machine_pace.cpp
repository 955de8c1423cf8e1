#include "rank/api/machine_pace.hpp"

#include "base/threads.hpp"
#include "bootstrap/environment.hpp"
#include "ipc/cores.hpp"
#include "rank/collective/group_state.hpp"

namespace orrery::rank {

wire::Pace pace_of_machine(const Group& group) {
  return Handles::group_state(group).session().pace_of_machine();
}

bool shares_its_cores(std::size_t ranks) {
  return bootstrap::own_cores().none() && ranks > ipc::cores_of(0).count();
}

wire::Share try_core(Duration longest) {
  const Duration length = std::min<Duration>(60ms, longest);
  const Instant start = Clock::now();
  const Duration ran_before = thread_cpu_time();
  while (Clock::now() - start < length) {
  }
  const Duration ran = thread_cpu_time() - ran_before;
  return 1000 - std::min<std::int64_t>(1000 * ran / (Clock::now() - start), 1000);
}

wire::Share try_core_at_start() {
  constexpr int most_trials = 8;
  constexpr wire::Share calm = 100;
  if (bootstrap::own_cores().none()) return 0;
  wire::Share least = try_core();
  for (int trials = 1; trials < most_trials && least > calm; ++trials) {
    least = std::min(least, try_core());
  }
  return least;
}

}  // namespace orrery::rank
