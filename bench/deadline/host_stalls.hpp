// Measures the only time that the contract lets a transfer off: when the host ran nothing on a
// core.
#pragma once

#include <span>
#include <thread>
#include <vector>

#include "base/time.hpp"

namespace orrery::bench {

/// A time for which one core ran nothing, not even a real-time thread that was due.
struct Stall {
  Instant start;
  Instant end;
};
using StallsByCore = std::vector<std::vector<Stall>>;

/// The most time that any one core lost between `start` and `end`.
Duration stalled_between(const StallsByCore& stalls, Instant start, Instant end);

/// Keeps a real-time thread asleep on each of the cores, and records when one wakes late. Such a
/// thread runs ahead of all ranks and agents, so a core that is merely busy shows no stall.
class Sleepers {
 public:
  explicit Sleepers(std::span<const int> cores);

  /// False if the system refused a thread its core or its priority. Nothing is recorded then.
  [[nodiscard]] bool real_time() const { return real_time_; }
  /// Ends the threads, and returns what they recorded.
  StallsByCore finish();

 private:
  bool real_time_ = true;
  StallsByCore stalls_;
  std::vector<std::jthread> threads_;
};

}  // namespace orrery::bench
