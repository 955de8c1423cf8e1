#pragma once

#include <mutex>

#include "base/quiet_thread.hpp"
#include "rank/session/progress_engine.hpp"

namespace orrery::rank {

/// Advances the tasks whose steps may take long in place of the progress thread, which has messages
/// to match meanwhile. It is started for the first of those, so most sessions have none.
class StepThread : SessionParts {
 public:
  StepThread(const SessionParts& parts, ProgressEngine& progress)
      : SessionParts(parts), progress_(progress) {}
  StepThread(const StepThread&) = delete;
  StepThread& operator=(const StepThread&) = delete;
  ~StepThread() { stop(); }

  /// For the thread that posts such a task, without the lock. The progress thread must not do this,
  /// since making a thread waits for any `dlopen`.
  void start();
  /// For the progress thread, with a task that is running. It may put the lock down meanwhile.
  /// False if this one has another task, or the system has refused it.
  bool try_to_take(Lock& held, Task& task);
  /// Once the progress thread has ended. Returns when no task is left with this one.
  void stop();

 private:
  void run();
  void call();

  ProgressEngine& progress_;
  std::atomic<std::uint32_t> calls_ = 0;
  std::atomic<bool> stopping_ = false;
  std::atomic<bool> is_running_ = false;
  bool is_busy_ = false;  ///< Under the session's lock.
  std::mutex life_;       ///< It guards `thread_`.
  QuietThread thread_;
};

}  // namespace orrery::rank
