// What the progress thread does each time that it wakes, and when it has to wake next.
#pragma once

#include "rank/session/step_thread.hpp"
#include "rank/session/waits.hpp"

namespace orrery::rank {

class BackgroundWork : SessionParts {
 public:
  BackgroundWork(const SessionParts& parts, ProgressEngine& progress, const Waits& waits)
      : SessionParts(parts), progress_(progress), waits_(waits), step_thread_(parts, progress) {}

  /// For the progress thread, without the lock. Returns how long that may sleep.
  Duration run(bool was_called);
  /// Without the lock, before a task that may take long is opened.
  void expect_long_steps() { step_thread_.start(); }
  /// Once that thread has ended. No task is advanced in the background afterwards.
  void stop() { step_thread_.stop(); }
  /// Under the lock.
  void note_started_task() { has_started_task_ = true; }

 private:
  void drain(Lock& held);
  // These three return how long the thread may sleep.
  Duration tend_tasks(Lock& held);
  Duration tend_pair_rings(bool serves_tasks);
  Duration tend_sockets(bool serves_tasks);

  ProgressEngine& progress_;
  const Waits& waits_;
  StepThread step_thread_;
  bool has_started_task_ = false;  ///< Since the last run.
  std::size_t ticks_owed_ = 0;
  Instant next_task_tick_;
  Instant next_pair_tick_;
  Instant next_socket_tick_;
};

}  // namespace orrery::rank
