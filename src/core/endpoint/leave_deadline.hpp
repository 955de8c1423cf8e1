// How long a leave that has met a failure goes on waiting for the other machines.
//
//   unlimited --a peer is lost, or its answer is overdue--> limited --time is up--> passed
//
// A leave that has met no failure has no time limit, as a harmless outage must not fail it. After a
// failure, promise 4 wants the error within 5 s, whatever happens to other peers. The leave still
// uses that time, because this machine may be switched off as soon as the call returns, and a
// machine that has not heard of the leave by then would drop the leaver's messages.
#pragma once

#include <algorithm>

#include "core/timing.hpp"

namespace orrery::core {

class LeaveDeadline {
 public:
  LeaveDeadline() = default;
  /// The library gave the command at `posted_at`, after a flush, and the agent takes it at `now`.
  LeaveDeadline(Duration flush_time, Instant posted_at, Instant now)
      : answers_due_(posted_at + time_limit),
        end_(std::max(answers_due_ - flush_time, now + least_wait)) {}

  /// Whether a machine that was told at once has had longer to answer than harmless outages
  /// explain.
  [[nodiscard]] bool answers_are_overdue(Instant now) const { return now >= answers_due_; }
  void note_failure() { limited_ = true; }

  /// Whether a machine that has not been told yet must be told at once. Even a leave that has met
  /// no failure can get that far, if the agent was paused.
  [[nodiscard]] bool is_near(Instant now) const {
    return now >= (limited_ ? std::min(end_, answers_due_) : answers_due_) - last_stretch;
  }
  [[nodiscard]] bool has_passed(Instant now) const { return limited_ && now >= end_; }

 private:
  static constexpr TimeLimit time_limit = timing::leave_time_limit;
  /// A flush may have used up all the time. Machines that are well answer within this.
  static constexpr TimeLimit least_wait = at_most(200ms);
  static constexpr TimeLimit last_stretch = at_most(1s);

  Instant answers_due_ = Instant::max();
  Instant end_ = Instant::max();
  bool limited_ = false;
};

}  // namespace orrery::core
