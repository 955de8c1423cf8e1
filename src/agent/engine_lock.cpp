#include "agent/engine_lock.hpp"

namespace orrery::agent {

EngineLock::Mark EngineLock::put_down(Duration patience) {
  if (patience == endless) {
    overdue_at_.store(Instant::max(), std::memory_order_relaxed);
    return Mark{++count_};
  }
  const Instant overdue_at = Clock::now() + patience;
  const Instant latest_end = overdue_at + 2 * patience;
  overdue_at_.store(overdue_at, std::memory_order_relaxed);
  // In this order, a thread whose timer has just ended either sees the lock down, or has been seen
  // to need a new timer.
  const Mark mark{++count_};
  if (const Instant end = timer_ends_at_.load(); end < overdue_at || end > latest_end)
    set_timer(latest_end);
  return mark;
}

bool EngineLock::take_if_overdue() {
  timer_ends_at_.store({});
  const auto mark = look();
  if (!mark) return false;
  const Instant overdue_at = overdue_at_.load(std::memory_order_relaxed);
  if (Clock::now() >= overdue_at) return take(*mark);
  if (overdue_at != Instant::max()) set_timer(overdue_at);
  return false;
}

void EngineLock::set_timer(Instant end) {
  timer_ends_at_.store(end);
  timer_.set(end);
}

}  // namespace orrery::agent
