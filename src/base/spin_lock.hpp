#pragma once

#include <atomic>
#include <thread>

#include "base/time.hpp"

namespace orrery {

/// For sections of some nanoseconds. Unlocking is a plain store, which halves what a mutex costs.
/// Nobody is woken, so a waiter backs off: it spins, then yields, then naps, which lets a holder
/// of lower priority run. Threads that poll only try it, and would have it nearly all the time, so
/// they stand back for a waiter.
class SpinLock {
 public:
  bool try_lock() { return !is_wanted_.load(std::memory_order_relaxed) && !is_held() && take(); }
  void lock() {
    if (!take()) [[unlikely]] {
      contend();
    }
  }
  void unlock() { held_.store(false, std::memory_order_release); }
  /// By any thread.
  [[nodiscard]] bool is_held() const { return held_.load(std::memory_order_relaxed); }

 private:
  bool take() { return !held_.exchange(true, std::memory_order_acquire); }
  [[gnu::noinline]] void contend() {
    for (unsigned attempt = 0; is_held() || !take(); ++attempt) {
      if (!is_wanted_.load(std::memory_order_relaxed))
        is_wanted_.store(true, std::memory_order_relaxed);
      if (attempt < 8) {
        // Ever longer, so that a thread in a burst of posts keeps the lock's data in its cache.
        for (unsigned pause = 0; pause < 4U << attempt; ++pause) spin_pause();
      } else if (attempt < 28) {
        std::this_thread::yield();
      } else {
        std::this_thread::sleep_for(20us);
      }
    }
    is_wanted_.store(false, std::memory_order_relaxed);
  }

  std::atomic<bool> held_ = false;
  std::atomic<bool> is_wanted_ = false;
};

}  // namespace orrery
