// The lock of a session, whose holder can call the progress thread.
//
// It has lesser locks, among which the contexts are striped. Their holders run side by side, and
// may read all that the session's lock guards, but change only their own stripe. Taking the
// session's lock shuts the stripes that have been used since it was last taken, so the others cost
// nothing.
#pragma once

#include <bit>
#include <mutex>
#include <utility>

#include "base/spin_lock.hpp"
#include "core/bypass/pair_receiver.hpp"
#include "ipc/channel.hpp"

namespace orrery::rank {

class SessionLock {
 public:
  explicit SessionLock(std::atomic<std::uint32_t>& progress_wanted)
      : progress_wanted_(progress_wanted) {}

  [[nodiscard]] bool is_held() const { return lock_.is_held(); }
  bool try_lock() {
    if (!lock_.try_lock()) return false;
    if (open_stripes_ == 0 || shut_stripes(false)) return true;
    unlock();
    return false;
  }
  void lock() {
    lock_.lock();
    if (open_stripes_ != 0) shut_stripes(true);
  }
  /// The caller holds no lock, and takes no other before it has put this one down.
  std::unique_lock<SpinLock> lock_stripe(std::size_t index) {
    Stripe& stripe = stripes_[index];
    std::unique_lock held(stripe.lock);
    if (stripe.is_open.load(std::memory_order_relaxed)) return held;
    held.unlock();
    lock_.lock();
    held.lock();
    stripe.is_open.store(true, std::memory_order_relaxed);
    open_stripes_ |= 1U << index;
    unlock();
    return held;
  }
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
  struct alignas(2 * cache_line_bytes) Stripe {
    SpinLock lock;
    std::atomic<bool> is_open = false;
  };

  /// A holder that takes longer than a moment may be waiting for a page.
  [[gnu::noinline]] bool shut_stripes(bool may_wait) {
    for (; open_stripes_ != 0; open_stripes_ &= open_stripes_ - 1) {
      Stripe& stripe = stripes_[std::countr_zero(open_stripes_)];
      stripe.is_open.store(false, std::memory_order_relaxed);
      for (int looks = 0; looks < 256 && stripe.lock.is_held(); ++looks) spin_pause();
      std::unique_lock held(stripe.lock, std::try_to_lock);
      if (!held && !may_wait) return false;
      if (!held) held.lock();
    }
    return true;
  }

  SpinLock lock_;
  std::uint32_t open_stripes_ = 0;
  std::atomic<const std::atomic<std::uint32_t>*> to_wake_ = nullptr;
  std::atomic<std::uint32_t>& progress_wanted_;
  std::array<Stripe, core::PairReceiver::stripe_count> stripes_;
};

}  // namespace orrery::rank
