#pragma once

#include "base/quiet_thread.hpp"
#include "ipc/channel.hpp"

namespace orrery::rank {

/// Runs a session's matcher and takes in its reports while the application makes no call, so that
/// payloads reach their buffers, tasks advance and a full ring gets room. It sleeps until the agent
/// calls it. A slow page can keep it for any time, which is why it is not the watchdog.
class ProgressThread {
 public:
  /// A task may run a reduction operator of the application's.
  static constexpr std::size_t stack_bytes = mebibyte;

  /// About one tick of the pair rings from now. All ranks of a host get the same times, so that a
  /// step which waits for the slowest of them is interrupted once, and not once for each.
  static Instant next_tick(Instant now);

  explicit ProgressThread(ipc::Channel& channel) : channel_(channel) {}
  ProgressThread(const ProgressThread&) = delete;
  ProgressThread& operator=(const ProgressThread&) = delete;
  ~ProgressThread() { stop(); }

  /// `work` is run once for each call, and returns the time after which it is to run without one.
  Outcome<> start(std::function<Duration(bool was_called)> work);
  /// Returns once the thread has ended, and so can touch no buffer any more.
  void stop();

 private:
  ipc::Channel& channel_;
  std::atomic<bool> stopping_ = false;
  QuietThread thread_;
};

}  // namespace orrery::rank
