// Times the application's waits for a trace, which can then tell waiting from computing.
#pragma once

#include <atomic>

#include "rank/session/command_writer.hpp"
#include "rank/session/session_lock.hpp"
#include "wire/trace.hpp"

namespace orrery::rank {

/// Any thread may call it, without the session's lock. With no trace, a call is one test of a flag.
class WaitTracer {
 public:
  /// A wait lasts as long as this object.
  class Wait {
   public:
    explicit Wait(WaitTracer& tracer) : tracer_(tracer) {
      if (tracer.is_on()) [[unlikely]] {
        start_ = Clock::now();
      }
    }
    Wait(const Wait&) = delete;
    ~Wait() {
      if (start_ != Instant{}) [[unlikely]] {
        tracer_.end_wait(start_, has_timed_out_);
      }
    }

    void time_out() { has_timed_out_ = true; }

   private:
    WaitTracer& tracer_;
    Instant start_;
    bool has_timed_out_ = false;
  };

  WaitTracer(SessionLock& lock, CommandWriter& commands, const std::atomic<bool>& traces)
      : lock_(lock), commands_(commands), traces_(traces) {}

  void mark_step() {
    if (is_on()) record(wire::Milestone::step, Clock::now(), {}, Cause::none);
  }

 private:
  [[nodiscard]] bool is_on() const { return traces_.load(std::memory_order_relaxed); }
  void end_wait(Instant start, bool has_timed_out);
  void record(wire::Milestone milestone, Instant time, Duration length, Cause cause);

  SessionLock& lock_;
  CommandWriter& commands_;
  const std::atomic<bool>& traces_;  ///< Whether the present agent records a trace.
};

}  // namespace orrery::rank
