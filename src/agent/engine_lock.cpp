#include "agent/engine_lock.hpp"

namespace orrery::agent {

EngineLock::Mark EngineLock::put_down(Duration patience) {
  holder_.note_release();
  if (patience == endless) {
    is_woken_.store(false, std::memory_order_relaxed);  // The holder watches the sockets itself.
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

EngineLock::Mark EngineLock::leave(Duration patience) {
  left_at_.store(count_.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  const Mark mark = put_down(patience);
  if (is_woken_.load()) end_timer();
  return mark;
}

void EngineLock::wake_up_on(const Descriptor& socket) {
  if (!wake_ups_) wake_ups_.emplace();
  wake_ups_->watch(socket, EPOLLIN | EPOLLET, {os::Source::datagrams});
  wake_ups_->watch(timer_.descriptor(), EPOLLIN | EPOLLET, {os::Source::doorbell});
}

void EngineLock::await_timer() {
  if (!wake_ups_) return timer_.await();
  std::array<epoll_event, 2> events;
  for (const epoll_event& event : wake_ups_->wait(events, 1h)) {
    if (os::Token::of(event).source == os::Source::datagrams) is_woken_.store(true);
  }
}

bool EngineLock::take_if_overdue() {
  timer_ends_at_.store({});
  const auto mark = look();
  if (!mark) return false;
  const Instant overdue_at = overdue_at_.load(std::memory_order_relaxed);
  if (Mark{left_at_.load(std::memory_order_relaxed)} == *mark && is_woken_.exchange(false))
    return take(*mark);
  if (Clock::now() >= overdue_at) return take(*mark);
  if (overdue_at != Instant::max()) set_timer(overdue_at);
  return false;
}

void EngineLock::set_timer(Instant end) {
  timer_ends_at_.store(end);
  timer_.set(end);
}

}  // namespace orrery::agent
