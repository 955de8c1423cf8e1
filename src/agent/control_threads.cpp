#include "agent/control_threads.hpp"

#include <pthread.h>

#include <system_error>
#include <utility>

#include "base/invariant.hpp"

namespace orrery::agent {

bool ControlThreads::run() {
  if (timer_.works()) replenish();
  if (!may_call()) return false;
  duties_.control();
  ++standing_by_;
  serve();
  return true;
}

void ControlThreads::replenish() {
  try {
    for (; standing_by_.load() < reserve; ++standing_by_) {
      threads_.emplace_back([this] {
        ::pthread_setname_np(::pthread_self(), "orrery-control");
        serve();
      });
    }
  } catch (const std::system_error&) {
    return;  // The caller tries again later.
  }
}

bool ControlThreads::run_without_lock(absl::FunctionRef<void()> job, bool is_slow) {
  ORRERY_INVARIANT(may_call());
  const Instant now = Clock::now();
  overdue_at_.store(is_slow ? now : now + patience, std::memory_order_relaxed);
  // In this order, a thread whose timer has just ended either sees the lock down, or has been seen
  // to need a new timer.
  std::uint64_t down = ++lock_;
  if (is_slow) {
    set_timer(now);
  } else if (timer_ends_at_.load() < now + patience) {
    set_timer(now + timer_lead);
  }
  job();
  return lock_.compare_exchange_strong(down, down + 1);
}

void ControlThreads::leave_sequel(std::function<void()> sequel) {
  const std::lock_guard lock(late_mutex_);
  late_sequels_.push_back(std::move(sequel));
  has_late_sequels_ = true;
}

bool ControlThreads::run_late_sequels() {
  if (!has_late_sequels_) return false;
  std::unique_lock lock(late_mutex_);
  has_late_sequels_ = false;
  const auto sequels = std::exchange(late_sequels_, {});
  lock.unlock();
  for (const auto& sequel : sequels) sequel();
  return true;
}

void ControlThreads::stop() {
  stopped_ = true;
  set_timer(Clock::now());
}

/// The caller has been counted as standing by.
void ControlThreads::serve() {
  while (await_lock()) {
    --standing_by_;
    replenish();
    duties_.control();
    ++standing_by_;
  }
}

/// False after `stop`.
bool ControlThreads::await_lock() {
  duties_.stand_by();
  const std::lock_guard only_one(watching_);
  while (!stopped_) {
    if (take_lock_if_overdue()) return true;
    timer_.await();
  }
  return false;
}

/// If the lock is down and it returns false, the timer is set.
bool ControlThreads::take_lock_if_overdue() {
  timer_ends_at_.store({});
  std::uint64_t seen = lock_.load();
  if (seen % 2 == 0) return false;
  const Instant overdue_at = overdue_at_.load(std::memory_order_relaxed);
  if (Clock::now() >= overdue_at) return lock_.compare_exchange_strong(seen, seen + 1);
  set_timer(overdue_at);
  return false;
}

void ControlThreads::set_timer(Instant end) {
  timer_ends_at_.store(end);
  timer_.set(end);
}

}  // namespace orrery::agent
