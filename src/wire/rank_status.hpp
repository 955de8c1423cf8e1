// A page that a rank writes, and that its agent and the ranks of its machine only read. It tells
// them whether the rank is alive, and when they must ring its doorbell.
#pragma once

#include <atomic>

#include "base/bytes.hpp"

namespace orrery::wire {

struct RankStatus {
  /// The low bits of `sleep`. The rest of it counts the changes.
  static constexpr std::uint32_t progress_thread_asleep = 1;  ///< It waits for the doorbell alone.
  static constexpr std::uint32_t waiter_asleep = 2;  ///< A thread of the application sleeps.
  static constexpr std::uint32_t sleep_step = 4;
  static constexpr std::uint32_t thread_id_mask = (std::uint32_t{1} << 30) - 1;

  /// The kernel's id of the rank's progress thread, or 0 if the rank is dead.
  [[nodiscard]] std::uint32_t live_thread() const {
    return thread.load(std::memory_order_acquire) & thread_id_mask;
  }

  /// Unlike `live_thread`, this tells a thread that has ended from one that has yet to start.
  [[nodiscard]] bool thread_has_ended() const {
    return thread.load(std::memory_order_relaxed) > thread_id_mask;
  }

  /// A robust futex, from which the kernel removes the id before the process loses its memory.
  std::atomic<std::uint32_t> thread;
  /// To sleep, the rank sets a bit here, fences, and looks at its rings once more. A writer
  /// publishes, fences, and reads this.
  std::atomic<std::uint32_t> sleep;
  /// A random number, and where the rank has this field. Reading it from there shows that the
  /// kernel lets the reader in, and that the thread's id means the same to both.
  std::uint64_t nonce;
  std::uint64_t nonce_address;

  /// How many threads of the application wait in the library. It changes often, so it lies apart.
  alignas(2 * cache_line_bytes) std::atomic<std::uint32_t> waiters;
};

/// Decides for one writer when to ring one rank. It rings at most once for each change of `sleep`,
/// so a rank that is slow to wake costs it a single system call.
class WakeUpFilter {
 public:
  /// `sleepers` has the bits of `RankStatus::sleep` that call for a ring. What is not `urgent` can
  /// wait for the progress thread's timer.
  bool should_ring(const RankStatus& status, std::uint32_t sleepers, bool urgent) {
    const std::uint32_t sleep = status.sleep.load();
    const bool wanted =
        (sleep & sleepers) != 0 || (urgent && status.waiters.load(std::memory_order_relaxed) == 0);
    if (!wanted || sleep == rung_for_) return false;
    rung_for_ = sleep;
    return true;
  }

 private:
  std::uint64_t rung_for_ = UINT64_MAX;
};

}  // namespace orrery::wire
