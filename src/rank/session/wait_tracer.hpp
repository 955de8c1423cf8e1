// Times the application's waits for a trace, which can then tell waiting from computing.
#pragma once

#include "rank/session/progress_engine.hpp"
#include "wire/trace.hpp"

namespace orrery::rank {

/// Any thread may call it, without the session's lock. With no trace, a call is one test of a flag.
class WaitTracer : SessionParts {
 public:
  explicit WaitTracer(const SessionParts& parts) : SessionParts(parts) {}

  /// It is zero without a trace.
  [[nodiscard]] Instant begin_wait() const { return reports_.traces() ? Clock::now() : Instant{}; }
  /// Returns `has_held`.
  bool end_wait(Instant start, bool has_held) {
    if (start != Instant{}) record_wait(start, !has_held);
    return has_held;
  }
  void mark_step() {
    if (reports_.traces()) record(wire::Milestone::step, Clock::now(), {}, Cause::none);
  }

 private:
  void record_wait(Instant start, bool has_timed_out);
  void record(wire::Milestone milestone, Instant time, Duration length, Cause cause);
};

}  // namespace orrery::rank
