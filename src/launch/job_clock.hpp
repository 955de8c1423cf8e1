// The time for which a job has run. It stands still from Ctrl-Z until the job goes on.
#pragma once

#include <optional>

#include "launch/event_loop.hpp"

namespace orrery::launch {

class JobClock {
 public:
  explicit JobClock(EventLoop& loop) : loop_(loop) {}

  void suspend();
  /// Returns the length of the suspension, if there was one.
  std::optional<Duration> resume();
  [[nodiscard]] bool is_suspended() const { return suspended_at_.has_value(); }

  /// For the time that is granted to processes which a suspension stops.
  void after(Duration delay, EventLoop::Action action) { at(now() + delay, std::move(action)); }

 private:
  [[nodiscard]] Instant now() const { return suspended_at_.value_or(Clock::now()) - left_out_; }
  void at(Instant due, EventLoop::Action action);

  EventLoop& loop_;
  std::optional<Instant> suspended_at_;
  Duration left_out_{};
  /// Those that would have been due by now, but for the suspension.
  std::vector<std::pair<Instant, EventLoop::Action>> postponed_;
};

}  // namespace orrery::launch
