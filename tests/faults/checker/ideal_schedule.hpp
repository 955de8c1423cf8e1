// Promise 5's ideal schedule: a fluid model in which transfers share links max-min fairly.
//
// Each machine has three links: one out, one in, and one for copies within the machine.
#pragma once

#include <span>

#include "faults/checker/host_log.hpp"

namespace orrery::faults {

struct Flow {
  Time start = 0;
  std::uint32_t bytes = 0;
  int from_machine = 0;
  int to_machine = 0;
  /// The result: its time in the schedule, its latency, and 1 us for each flow that overlaps it on
  /// its busier link.
  Time wire_time = 0;
};

/// Sets each flow's `wire_time`. The flows may be in any order.
void schedule_ideally(std::span<Flow> flows, int machines, const HostLog& host);

}  // namespace orrery::faults
