#pragma once

#include "ipc/channel.hpp"
#include "rank/session/quiet_thread.hpp"

namespace orrery::rank {

/// Takes in a session's reports while the application makes no call, so that payloads reach their
/// buffers and a full ring gets room. It sleeps until the agent calls it. A slow page can keep it
/// for any time, which is why it is not the watchdog.
class ProgressThread {
 public:
  explicit ProgressThread(ipc::Channel& channel) : channel_(channel) {}
  ProgressThread(const ProgressThread&) = delete;
  ProgressThread& operator=(const ProgressThread&) = delete;
  ~ProgressThread() { stop(); }

  /// `take_reports` is run once for each call, and is to take all that there are.
  Outcome<> start(std::function<void()> take_reports);
  /// Returns once the thread has ended, and so can touch no buffer any more.
  void stop();

 private:
  ipc::Channel& channel_;
  std::atomic<bool> stopping_ = false;
  QuietThread thread_;
};

}  // namespace orrery::rank
