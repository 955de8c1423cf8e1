#include "bench/deadline/host_stalls.hpp"

#include <algorithm>
#include <future>

#include "base/threads.hpp"

namespace orrery::bench {
namespace {

/// Every wake-up makes the scheduler choose again, which could help an agent that waits for a core.
/// So wake-ups are rarer than the scheduler's own ticks, and up to this much of a stall is missed.
constexpr Duration sleep_time = 5ms;
/// A wake-up that is late by less than this is the ordinary cost of a timer.
constexpr Duration least_stall = 1ms;

bool become_real_time_on(int core) {
  const sched_param lowest{.sched_priority = ::sched_get_priority_min(SCHED_FIFO)};
  return confine(0, core) && ::sched_setscheduler(0, SCHED_FIFO, &lowest) == 0;
}

void record_stalls(const std::stop_token& stop, std::vector<Stall>& stalls) {
  for (Instant woke = Clock::now(); !stop.stop_requested();) {
    const Instant due = woke + sleep_time;
    std::this_thread::sleep_until(due);
    woke = Clock::now();
    if (woke - due >= least_stall) stalls.push_back({due, woke});
  }
}

}  // namespace

Duration stalled_between(const StallsByCore& stalls, Instant start, Instant end) {
  Duration most{};
  for (const std::vector<Stall>& of_core : stalls) {
    Duration lost{};
    for (const Stall& stall : of_core) {
      lost += std::max(std::min(stall.end, end) - std::max(stall.start, start), Duration{});
    }
    most = std::max(most, lost);
  }
  return most;
}

Sleepers::Sleepers(std::span<const int> cores) : stalls_(cores.size()) {
  for (std::size_t index = 0; index < cores.size() && real_time_; ++index) {
    std::promise<bool> granted;
    std::future<bool> answer = granted.get_future();
    threads_.emplace_back([granted = std::move(granted), core = cores[index],
                           &stalls = stalls_[index]](const std::stop_token& stop) mutable {
      const bool real_time = become_real_time_on(core);
      granted.set_value(real_time);
      if (real_time) record_stalls(stop, stalls);
    });
    real_time_ = answer.get();
  }
  if (!real_time_) finish();
}

StallsByCore Sleepers::finish() {
  for (std::jthread& thread : threads_) thread.request_stop();
  threads_.clear();
  if (!real_time_) stalls_.clear();
  return std::move(stalls_);
}

}  // namespace orrery::bench
