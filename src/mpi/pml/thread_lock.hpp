// A lock that costs nothing in a program that has asked MPI for no thread support.
//
// Threads that poll only try it, and would have it nearly all the time. So they stand back while
// another thread needs it, and that one spins for a moment, since a wake-up takes far longer.
#pragma once

#include <algorithm>
#include <atomic>
#include <mutex>
#include <thread>

#include "base/bytes.hpp"
#include "base/time.hpp"
#include "mpi/open_mpi.hpp"

namespace orrery::mpi::pml {

/// It must be made after MPI_Init has settled the level of thread support.
class ThreadLock {
 public:
  bool try_lock() {
    if (!is_needed_ || (waiters_.load(relaxed) == 0 && try_to_take())) return true;
    if (!was_contended()) was_contended_.store(true, relaxed);
    return false;
  }
  void lock() {
    if (!try_lock()) contend();
  }
  void unlock() {
    if (is_needed_) is_held_.store(false, std::memory_order_release);
  }

  /// Whether two threads have ever wanted it at once.
  [[nodiscard]] bool was_contended() const { return was_contended_.load(relaxed); }

 private:
  static constexpr auto relaxed = std::memory_order_relaxed;
  /// A holder that takes longer has lost its core, or is waiting.
  static constexpr Duration longest_spin = 100us;

  bool try_to_take() {
    return !is_held_.load(relaxed) && !is_held_.exchange(true, std::memory_order_acquire);
  }
  [[gnu::noinline]] void contend() {
    waiters_.fetch_add(1, relaxed);
    const Instant end = Clock::now() + longest_spin;
    for (unsigned pauses = 4; !try_to_take(); pauses = std::min(2 * pauses, 64U)) {
      if (Clock::now() >= end) std::this_thread::sleep_for(longest_spin);
      // Ever longer, so that a thread in a burst of posts keeps the data in its cache.
      for (unsigned pause = 0; pause < pauses; ++pause) spin_pause();
    }
    waiters_.fetch_sub(1, relaxed);
  }

  const bool is_needed_ = opal_using_threads();
  std::atomic<bool> was_contended_ = false;
  alignas(cache_line_bytes) std::atomic<bool> is_held_ = false;
  std::atomic<unsigned> waiters_ = 0;
};

}  // namespace orrery::mpi::pml
