// Finds the holds: the times in which a thread was running or ready to run on a core that the host
// had stalled. A thread that sleeps is not held, even if its timer is overdue.
#pragma once

#include <map>
#include <unordered_map>
#include <vector>

#include "faults/record.hpp"

namespace orrery::faults {

/// What the kernel's scheduler did with a thread.
struct Scheduling {
  enum class What : std::uint8_t { woken, moved, runs, preempted, sleeps };

  Time time = 0;
  What what{};
  int thread = 0;
  /// Where the thread is from then on.
  int core = 0;
  /// Given only as the thread leaves its core, and otherwise 0.
  int process = 0;
};

struct Hold {
  int process = 0;
  Span span;
};

class HoldFinder {
 public:
  /// Each core's stalls come in order.
  void add_stall(int core, Span stall);
  /// Ignores an event that is older than its thread's last.
  void add(const Scheduling& event);
  /// Events were lost, so no thread is known to be ready any longer.
  void forget_threads();
  /// All of that core's stalls before `known_until` have been added. A core is watched from the
  /// first such call.
  std::vector<Hold> take(int core, Time known_until);

 private:
  struct Thread {
    int process = 0;
    int core = 0;
    Time last_event = 0;
    /// Running or waiting for `core`, since the last event.
    bool ready = false;
  };
  /// A time for which a thread was ready on one core.
  struct Stay {
    int thread;
    Span span;
  };
  struct Core {
    std::vector<Span> stalls;
    /// Those that have yet to be compared with the stalls.
    std::vector<Stay> stays;
  };

  std::unordered_map<int, Thread> threads_;
  std::map<int, Core> cores_;
};

}  // namespace orrery::faults
