#pragma once

#include <future>

#include "base/quiet_thread.hpp"
#include "ipc/death_mark.hpp"
#include "rank/session/attachment.hpp"

namespace orrery::rank {

/// A session's thread. It shows the agent that this process runs, however long the application
/// computes, and it sees to it that a lost agent is gone for good before anything is failed.
///
///     watching --(silent for a lease, and not suspended: kill it)--> watching
///     watching --(it has exited, or closed the socket)--> attaching --(a successor)--> watching
class Watchdog {
 public:
  Watchdog(Session& session, bootstrap::Placement placement, SharedMemory memory)
      : session_(session), placement_(std::move(placement)), memory_(memory) {}
  Watchdog(const Watchdog&) = delete;
  Watchdog& operator=(const Watchdog&) = delete;
  ~Watchdog() { stop(); }

  /// Returns once this process's death would show in the channel.
  Outcome<> start(const Attachment& first);
  /// Returns once the thread has ended.
  void stop();
  [[nodiscard]] const bootstrap::Placement& placement() const { return placement_; }

 private:
  void run();
  /// Returns true once the agent can't touch this process any more, and false if stopped.
  bool watch(const Attachment& attachment);
  /// Null if stopped.
  const Attachment* attach_again();

  Session& session_;
  const bootstrap::Placement placement_;
  const SharedMemory memory_;
  const Attachment* attachment_ = nullptr;
  Descriptor stop_event_;
  std::optional<ipc::DeathMark> mark_;  ///< Only the thread uses it.
  std::promise<void> has_marked_;
  QuietThread thread_;
};

}  // namespace orrery::rank
