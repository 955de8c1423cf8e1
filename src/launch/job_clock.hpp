// The time for which a job has run. It stands still from Ctrl-Z until the job goes on.
#pragma once

#include <optional>
#include <utility>

#include "launch/event_loop.hpp"

namespace orrery::launch {

class JobClock {
 public:
  explicit JobClock(EventLoop& loop) : loop_(loop) {}

  void suspend() {
    if (!suspended_at_) suspended_at_ = Clock::now();
  }

  /// Returns the length of the suspension, if there was one.
  std::optional<Duration> resume() {
    const auto since = std::exchange(suspended_at_, std::nullopt);
    if (!since) return std::nullopt;
    const Duration length = Clock::now() - *since;
    left_out_ += length;
    for (auto& [due, action] : std::exchange(postponed_, {})) at(due, std::move(action));
    return length;
  }

  [[nodiscard]] bool is_suspended() const { return suspended_at_.has_value(); }

  /// For the time that is granted to processes which a suspension stops.
  void after(Duration delay, EventLoop::Action action) { at(now() + delay, std::move(action)); }

 private:
  [[nodiscard]] Instant now() const { return suspended_at_.value_or(Clock::now()) - left_out_; }

  void at(Instant due, EventLoop::Action action) {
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

  EventLoop& loop_;
  std::optional<Instant> suspended_at_;
  Duration left_out_{};
  /// Those that would have been due by now, but for the suspension.
  std::vector<std::pair<Instant, EventLoop::Action>> postponed_;
};

}  // namespace orrery::launch
