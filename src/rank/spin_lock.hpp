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

  /// For a holder that takes the lock again and again, and whose short pauses a napping waiter
  /// would never hit. It lets in those that have waited for a millisecond or so.
  void give_way() {
    if (starving_.load(std::memory_order_relaxed) == 0) return;
    unlock();
    const Instant end = Clock::now() + longest_pause;
    while (starving_.load(std::memory_order_relaxed) != 0 && Clock::now() < end)
      std::this_thread::yield();
    lock();
  }

 private:
  static constexpr unsigned attempts_before_starving = 40;
  /// A waiter may have lost its core, and the holder's work must go on.
  static constexpr Duration longest_pause = 200us;

  [[gnu::noinline]] void contend() {
    unsigned attempt = 0;
    for (; held_.load(std::memory_order_relaxed) || !try_lock(); ++attempt) {
      if (attempt == attempts_before_starving) ++starving_;
      if (attempt < 8) {
        // Ever longer, so that a thread in a burst of posts keeps the lock's data in its cache.
        for (unsigned pause = 0; pause < 4U << attempt; ++pause) spin_pause();
      } else if (attempt < 28) {
        std::this_thread::yield();
      } else {
        std::this_thread::sleep_for(20us);
      }
    }
    if (attempt > attempts_before_starving) --starving_;
  }

  std::atomic<bool> held_ = false;
  std::atomic<std::uint32_t> starving_ = 0;
};

}  // namespace orrery::rank
