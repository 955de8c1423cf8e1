// Runs a session's protocol while the application is away from the library.
//
//             a whole interval without traffic
//   ticking ----------------------------------> asleep
//      ^----------------- the doorbell ------------+
//
// While it ticks, a small message waits for up to an interval and costs its sender no system call.
// Whatever can't wait that long rings the doorbell in either state.
#pragma once

#include <atomic>

#include "base/time.hpp"
#include "rank/quiet_thread.hpp"
#include "rank/status_page.hpp"

namespace orrery::rank {

class ProgressThread {
 public:
  static constexpr Duration interval = 10ms;

  /// Is told whether the doorbell has rung, and returns whether the thread may fall asleep.
  using Work = std::function<bool(bool rung)>;

  explicit ProgressThread(StatusPage& page) : page_(page) {}
  ProgressThread(const ProgressThread&) = delete;
  ProgressThread& operator=(const ProgressThread&) = delete;
  ~ProgressThread() { stop(); }

  Outcome<> start(Work work);
  /// Returns once the thread has ended. The other ranks then take this one for gone.
  void stop();

 private:
  void run(const Work& work);

  StatusPage& page_;
  std::atomic<bool> stopping_ = false;
  QuietThread thread_;
};

}  // namespace orrery::rank
