// What one rank measures of one step. All times are milliseconds.
#pragma once

#include <array>
#include <cstdint>

namespace orrery::bench {

/// In the order in which a rank gets through them.
struct Phase {
  enum : std::uint8_t { barrier, posts, compute, reads, halos, blocks, allreduce, count };
};

/// Of the operations of one kind, that for which a rank waited longest.
struct Awaited {
  double waited_ms = 0;
  int peer = -1;
  bool posted_late = false;
};

/// What the kernel has counted for a core.
struct CoreTimes {
  double interrupts_ms = 0;
  double stolen_ms = 0;
  double disk_ms = 0;
};

struct RankStep {
  /// When each phase ended, on the common clock.
  std::array<double, Phase::count> ended{};
  std::array<Awaited, Phase::count> awaited{};

  // These are from the barrier to the end of the compute.
  double compute_ms = 0;
  /// The rest of the thread's CPU time.
  double library_ms = 0;
  /// How long the thread was ready, while another had its core.
  double queued_ms = 0;
  /// The CPU time of the rank's other threads, and for a machine's first rank that of the agent.
  double helpers_ms = 0;

  /// The mean of the cores that the rank may use, over the whole step.
  CoreTimes core;
  /// Of the messages to and from other machines.
  double sent_bytes = 0;
  double received_bytes = 0;
  double round_trip_ms = 0;
  double clock_error_ms = 0;
};

}  // namespace orrery::bench
