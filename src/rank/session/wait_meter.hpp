// Keeps the account of the main thread's waits, from which `orrery status` tells who waits for
// whom.
#pragma once

#include "ipc/wait_account.hpp"

namespace orrery::rank {

/// Any thread may call it, without the session's lock. It ignores all but the process's main
/// thread, since others may wait for good while the program computes.
class WaitMeter {
 public:
  explicit WaitMeter(ipc::WaitAccount& account) : account_(account) {}

  void begin();
  /// `now` is zero if the caller hasn't read the clock, here and below.
  void end(bool has_held, Instant now = {});
  /// A thread that tests again as soon as a test has failed is waiting too. Returns `now`.
  Instant begin_test() {
    return may_be_polling_.load(std::memory_order_relaxed) ? resume() : Instant{};
  }
  void end_test(bool has_held, Instant now = {}) {
    if (!has_held || may_be_polling_.load(std::memory_order_relaxed)) note_test(has_held, now);
  }

 private:
  void begin_at(Instant now);
  Instant resume();
  void note_test(bool has_held, Instant now);

  ipc::WaitAccount& account_;
  bool is_waiting_ = false;
  Instant next_sample_at_;
  Instant sampled_since_;  ///< Zero unless the present wait is sampled.
  Duration cpu_before_{};
  unsigned failed_tests_ = 0;
  std::atomic<bool> may_be_polling_ = false;
  Instant ended_at_;
};

}  // namespace orrery::rank
