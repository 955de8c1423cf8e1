// Moves the control thread between the ranks' cores, so that no one rank pays for all its work.
#pragma once

#include "agent/cores.hpp"

namespace orrery::agent {

/// Only the control thread may use it. The thread moves only if a rank computes on every core.
class ControlPlacement {
 public:
  explicit ControlPlacement(Cores& cores) : cores_(cores) {}

  /// Puts the thread on its first core, and sets its time slice and timer slack.
  void begin();
  /// For the thread to call between its rounds. Charges its core, and may move it to a cheaper one.
  void review(Instant now);

 private:
  Cores& cores_;
  Instant reviewed_at_;
  Duration charged_cpu_{};
  Duration cpu_at_arrival_{};
};

}  // namespace orrery::agent
