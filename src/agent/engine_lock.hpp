// The right to run the engine. Nobody ever sleeps on this lock.
//
// Its holder puts it down for whatever may take long, and says how soon somebody else must have
// taken it. A timer then wakes a thread that stands by. While the lock is down only because nobody
// has a core to spare, a datagram does that too.
#pragma once

#include <atomic>
#include <optional>

#include "base/lock_holder.hpp"
#include "os/alarm.hpp"
#include "os/poller.hpp"

namespace orrery::agent {

/// Whoever creates it holds it.
class EngineLock {
 public:
  /// Names one time for which the lock is down.
  enum class Mark : std::uint64_t {};

  static constexpr Duration endless = Duration::max();

  /// False if the system had no timer to give.
  [[nodiscard]] bool works() const { return timer_.works(); }

  /// The lock is overdue after `patience`, and the timer ends within three times that. It is pushed
  /// back only when less than `patience` is left. So it never ends while the lock keeps being
  /// taken, most calls don't touch it, and an idle agent has none.
  Mark put_down(Duration patience);
  /// The same, for a holder that may not come back. A wake-up then makes the lock overdue at once.
  Mark leave(Duration patience);
  /// Makes each arrival at `socket` a wake-up. It must come before any thread awaits the timer.
  void wake_up_on(const Descriptor& socket);
  /// Nothing while the lock is held.
  [[nodiscard]] std::optional<Mark> look() const {
    const std::uint64_t count = count_.load();
    return count % 2 == 1 ? std::optional{Mark{count}} : std::nullopt;
  }
  /// False if anybody has taken it since.
  [[nodiscard]] bool take(Mark mark) {
    auto count = static_cast<std::uint64_t>(mark);
    if (!count_.compare_exchange_strong(count, count + 1)) return false;
    holder_.note_taken();
    return true;
  }
  [[nodiscard]] const LockHolder& holder() const { return holder_; }

  // For the one thread that watches the timer.

  /// If it returns false, the timer is set as far as that is needed.
  [[nodiscard]] bool take_if_overdue();
  void await_timer();
  /// Any thread may end that wait.
  void end_timer() { set_timer(Clock::now()); }

 private:
  void set_timer(Instant end);

  const os::Alarm timer_;
  /// Odd while the lock is down. It rises with each change, so a thread that is back late can't
  /// take the lock from a later holder.
  std::atomic<std::uint64_t> count_ = 0;
  LockHolder holder_;
  std::atomic<Instant> overdue_at_{};
  std::atomic<Instant> timer_ends_at_{};
  std::atomic<std::uint64_t> left_at_ = 0;  ///< The count after the last `leave`.
  std::optional<os::Poller> wake_ups_;
  std::atomic<bool> is_woken_ = false;
};

}  // namespace orrery::agent
