// Stops a job in which a wrapper has cut an MPI program off from the launcher, as `env -i` does.
//
// A singleton can be found only while it runs. So the search has a process of its own, the watcher,
// which goes on while the launcher is paused or busy. The launcher wakes a watcher that is stopped,
// and does the search itself if the watcher is killed or can't be started.
#pragma once

#include <set>

#include "launch/children.hpp"
#include "launch/job_plan.hpp"
#include "launch/mpi/singleton_search.hpp"

namespace orrery::launch {

/// The launcher's handle on the watcher. It is empty if there is none.
struct SingletonWatcher {
  /// Forks the watcher, if the job needs one. The caller must have no other threads yet.
  static SingletonWatcher start(const JobPlan& plan, wire::MachineId machine);

  pid_t process = 0;
  Descriptor orders;    ///< Takes the job's name, then exempt groups. Closing it ends the watcher.
  Descriptor findings;  ///< Gives an explanation for each singleton.
};

class SingletonWatch {
 public:
  /// Whether the job's program may be a wrapper, and a job of one rank would be wrong.
  static bool is_needed(const JobPlan& plan);

  /// `job` is the PMIx namespace that this launcher gives its ranks. `abort` stops the whole job,
  /// and `suspected` is as for the search.
  SingletonWatch(EventLoop& loop, const JobPlan& plan, wire::MachineId machine, std::string job,
                 SingletonWatcher watcher, std::function<void(const Failure&)> abort,
                 std::function<void(const std::string&, pid_t)> suspected);
  SingletonWatch(const SingletonWatch&) = delete;

  /// Leaves the rank that leads this process group out of the search.
  void exempt(pid_t group);
  /// Call this before reaping a rank that has failed, as the watcher may have caused that.
  void take_findings();
  void on_pause(const Pause& pause) const;
  /// Ends the watch, once no rank can call MPI_Init for the first time.
  void finish();
  /// After `finish`, waits briefly for what the watcher has to say of ranks that have just ended.
  void await_last_findings();

 private:
  EventLoop& loop_;
  SingletonWatcher watcher_;
  std::set<pid_t> exempt_;
  SingletonSearch::Host host_;
  std::optional<SingletonSearch> own_search_;
  bool finished_ = false;
};

}  // namespace orrery::launch
