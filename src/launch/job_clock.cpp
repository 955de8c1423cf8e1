#include "launch/job_clock.hpp"

#include <utility>

namespace orrery::launch {

void JobClock::suspend() {
  if (!suspended_at_) suspended_at_ = Clock::now();
}

std::optional<Duration> JobClock::resume() {
  const auto since = std::exchange(suspended_at_, std::nullopt);
  if (!since) return std::nullopt;
  const Duration length = Clock::now() - *since;
  left_out_ += length;
  for (auto& [due, action] : std::exchange(postponed_, {})) at(due, std::move(action));
  return length;
}

void JobClock::at(Instant due, EventLoop::Action action) {
  loop_.after(due - now(), [this, due, action = std::move(action)] {
    if (suspended_at_) {
      postponed_.emplace_back(due, action);
    } else if (now() < due) {
      at(due, action);
    } else {
      action();
    }
  });
}

}  // namespace orrery::launch
