#pragma once

#include <atomic>
#include <thread>

#include "base/time.hpp"

namespace orrery::rank {

/// For sections of some nanoseconds. Unlocking is a plain store, which halves what a mutex costs.
/// Nobody is woken, so a waiter backs off: it spins, then yields, then naps, which lets a holder
/// of lower priority run.
class SpinLock {
 public:
  bool try_lock() { return !held_.exchange(true, std::memory_order_acquire); }
  void lock() {
    if (!try_lock()) [[unlikely]] {
      contend();
    }
  }
  void unlock() { held_.store(false, std::memory_order_release); }
  /// By any thread.
  [[nodiscard]] bool is_held() const { return held_.load(std::memory_order_relaxed); }

 private:
  [[gnu::noinline]] void contend() {
    for (unsigned attempt = 0; held_.load(std::memory_order_relaxed) || !try_lock(); ++attempt) {
      if (attempt < 8) {
        // Ever longer, so that a thread in a burst of posts keeps the lock's data in its cache.
        for (unsigned pause = 0; pause < 4U << attempt; ++pause) spin_pause();
      } else if (attempt < 28) {
        std::this_thread::yield();
      } else {
        std::this_thread::sleep_for(20us);
      }
    }
  }

  std::atomic<bool> held_ = false;
};

}  // namespace orrery::rank
