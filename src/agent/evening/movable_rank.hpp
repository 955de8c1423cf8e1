// One rank's process, as far as the agent measures and moves it.
#pragma once

#include <memory>
#include <vector>

#include "agent/core_clock.hpp"
#include "agent/evening/move_policy.hpp"
#include "ipc/channel.hpp"
#include "ipc/cores.hpp"

namespace orrery::agent {

/// Only one thread may use it. All calls are harmless once the process is gone.
class MovableRank {
 public:
  using Channels = std::vector<std::shared_ptr<ipc::Channel>>;

  MovableRank(pid_t process, const ipc::CoreSet& home)
      : process_(process), threads_(process), home_(home) {
    ::clock_getcpuclockid(process, &process_clock_);
  }

  /// Those of all its endpoints.
  void set_channels(Channels channels);

  [[nodiscard]] const ipc::CoreSet& home() const { return home_; }
  [[nodiscard]] const ipc::CoreSet& core() const { return core_; }
  [[nodiscard]] bool has_moved() const { return has_moved_; }

  /// What it has done since the last call, if that is known. Without `is_urgent`, a rank that has
  /// waited costs no system call, and its next span goes unmeasured.
  std::optional<MovePolicy::Span> measure(const ipc::Cores& cores, bool is_urgent);

  /// Lists the threads. If the program has pinned one, it returns to which cores. They are none if
  /// the rank can't be moved for another reason.
  std::optional<ipc::CoreSet> survey();
  /// A move follows a survey. The thread that computes goes first, so that its core is soon free.
  void begin_move(const ipc::CoreSet& to);
  void end_move(const ipc::Cores& cores);
  /// It keeps its core from now on, even if the agent dies.
  void settle();

  bool is_pinned = false;

 private:
  struct Reading {
    CoreTimes thread;
    Duration process_ran;
    Duration agent_used;
  };

  [[nodiscard]] bool is_courier(pid_t thread) const;
  void watch_running_thread();

  const pid_t process_;
  const ipc::ProcessThreads threads_;
  const ipc::CoreSet home_;
  ipc::CoreSet core_ = home_;
  ipc::CoreSet left_;
  bool has_moved_ = false;
  Channels channels_;
  std::vector<pid_t> listed_;
  clockid_t process_clock_ = 0;
  pid_t watched_ = process_;
  CoreClock clock_{process_, watched_};
  std::optional<Reading> last_;
  Instant measured_at_ = Clock::now();
  std::uint64_t waited_ = 0;
};

}  // namespace orrery::agent
