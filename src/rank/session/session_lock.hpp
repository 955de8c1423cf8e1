// The lock of a session, whose holder can call the progress thread.
#pragma once

#include <utility>

#include "base/spin_lock.hpp"
#include "ipc/channel.hpp"

namespace orrery::rank {

class SessionLock {
 public:
  explicit SessionLock(std::atomic<std::uint32_t>& progress_wanted)
      : progress_wanted_(progress_wanted) {}

  [[nodiscard]] bool is_held() const { return lock_.is_held(); }
  bool try_lock() { return lock_.try_lock(); }
  void lock() { lock_.lock(); }
  /// For the progress thread. It has usually taken the holder's core, and a holder that polls has
  /// the lock most of the time. So it sleeps until the next `unlock` wakes it.
  void lock_in_background() {
    constexpr int most_naps = 4;
    // The request to be woken may be lost in a race with `unlock`.
    constexpr Duration longest_nap = 100us;
    for (int naps = 0; !try_lock(); ++naps) {
      if (naps == most_naps) return lock();
      to_wake_.store(&progress_wanted_, std::memory_order_relaxed);
      ipc::sleep_on(progress_wanted_, progress_wanted_.load(), longest_nap);
    }
  }
  /// Another thread may destroy the session as soon as the lock is free. A wake-up uses only the
  /// word's address, so that does no harm.
  void unlock() {
    const std::atomic<std::uint32_t>* word = to_wake_.load(std::memory_order_relaxed);
    if (word == nullptr) [[likely]] {
      return lock_.unlock();
    }
    to_wake_.store(nullptr, std::memory_order_relaxed);
    lock_.unlock();
    ipc::wake_all_on(*word);
  }

  /// The thread is woken only after `unlock`. It usually shares the holder's core, and would take
  /// that just to spin on the lock.
  void call_progress_thread() {
    progress_wanted_.store(1);
    to_wake_.store(&progress_wanted_, std::memory_order_relaxed);
  }

 private:
  SpinLock lock_;
  std::atomic<const std::atomic<std::uint32_t>*> to_wake_ = nullptr;
  std::atomic<std::uint32_t>& progress_wanted_;
};

}  // namespace orrery::rank
