// Moves the control thread between the ranks' cores, so that no one rank pays for all its work.
#pragma once

#include <sched.h>

#include "ipc/cores.hpp"

namespace orrery::agent {

/// Only the control thread may use it, but for `stand_by`. It moves only if a rank computes on
/// every core.
class ControlPlacement {
 public:
  explicit ControlPlacement(ipc::Cores& cores);

  /// Lets the calling thread wake on any of the agent's cores, and ahead of what runs there.
  void stand_by() const;
  /// For a thread that has just taken control. Puts it on its first core.
  void begin();
  /// For the thread to call between its rounds. Charges its core, and may move it to a cheaper one.
  /// A saturated engine stays for longer, and leaves even a waiting rank's core in turn.
  void review(Instant now, bool is_saturated);

 private:
  ipc::Cores& cores_;
  cpu_set_t all_cores_{};
  ipc::Cores::Index here_ = 0;
  Instant reviewed_at_;
  Duration charged_cpu_{};
  Duration cpu_at_arrival_{};
  Instant span_start_;
  Duration cpu_at_span_start_{};
};

}  // namespace orrery::agent
