// How long a process's main thread has waited at one endpoint. That thread alone writes it.
#pragma once

#include <atomic>

#include "base/bytes.hpp"
#include "base/time.hpp"

namespace orrery::ipc {

/// Times are in nanoseconds. The agent trusts none of them, and only shows them.
struct alignas(2 * cache_line_bytes) WaitAccount {
  static std::uint64_t ticks_of(Instant time) { return time.time_since_epoch().count(); }
  static void add(std::atomic<std::uint64_t>& sum, std::uint64_t more) {
    sum.store(sum.load(std::memory_order_relaxed) + more, std::memory_order_relaxed);
  }

  void begin(Instant now) { add(waited, 1 - 2 * ticks_of(now)); }
  void end(Instant now) { add(waited, 2 * ticks_of(now) - 1); }
  /// With the wait that is under way.
  [[nodiscard]] std::int64_t waited_until(Instant now) const {
    const std::uint64_t word = waited.load(std::memory_order_relaxed);
    return static_cast<std::int64_t>(word % 2 == 0 ? word : word - 1 + 2 * ticks_of(now)) / 2;
  }

  /// Twice the sum. During a wait it is odd and lacks that wait's end, so one load tells all.
  std::atomic<std::uint64_t> waited;
  /// The waits that got what they wanted.
  std::atomic<std::uint64_t> waits;
  /// The length of a sample of the waits, and the thread's CPU time in them.
  std::atomic<std::uint64_t> sampled;
  std::atomic<std::uint64_t> sampled_cpu;
};

}  // namespace orrery::ipc
