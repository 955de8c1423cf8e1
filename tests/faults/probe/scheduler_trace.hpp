#pragma once

#include <linux/perf_event.h>

#include <span>
#include <vector>

#include "faults/probe/holds.hpp"

namespace orrery::faults {

/// The scheduler's tracepoints on some cores, through `perf_event_open`. They are this process's
/// own, and end with it.
class SchedulerTrace {
 public:
  /// Moves the calling thread into a mount namespace of its own. Throws if the kernel refuses.
  explicit SchedulerTrace(const std::vector<int>& cores);

  /// Gives `finder` what has happened since the last call, in order and on the wall clock.
  void read_into(HoldFinder& finder);

 private:
  struct Ring {
    int core;
    perf_event_mmap_page* page;
  };
  /// A tracepoint's number, and the offsets of the fields that name a thread and its core.
  struct Tracepoint {
    int id;
    int thread;
    int core;
  };

  /// Returns false if the ring has overflowed.
  bool drain(const Ring& ring);
  void decode(int core, std::span<const char> sample);

  Tracepoint waking_{};
  Tracepoint migrating_{};
  /// Its `thread` is the one that leaves the core.
  Tracepoint switching_{};
  int previous_state_ = 0;
  int next_thread_ = 0;
  std::vector<Ring> rings_;
  /// On the steady clock. The latest wait for the next call, as another core may add earlier ones.
  std::vector<Scheduling> events_;
};

}  // namespace orrery::faults
