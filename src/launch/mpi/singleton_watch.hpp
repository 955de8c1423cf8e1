// Stops a job in which a wrapper has cut an MPI program off from the launcher, as `env -i` does.
//
// The watch searches the ranks' processes for a singleton. Every MPI library reads the processors'
// topology early in MPI_Init, so inotify on those files tells it when to search. It doesn't tell
// who has read them. A timer that backs off follows the rest of that MPI_Init, and also covers a
// process that sees another /sys.
#pragma once

#include "launch/event_loop.hpp"
#include "launch/job_plan.hpp"

namespace orrery::launch {

class SingletonWatch {
 public:
  struct Host {
    /// Whether any rank may still call MPI_Init for the first time. Once not, the watch ends.
    std::function<bool()> awaits_ranks;
    /// Whether to leave a child of this process, and all below it, out of the search.
    std::function<bool(pid_t)> is_exempt;
    /// Stops the whole job.
    std::function<void(const Failure&)> abort;
  };

  /// Whether the job's program may be a wrapper, and a job of one rank would be wrong.
  static bool is_needed(const JobPlan& plan, const wire::JobTable& table);

  /// `job` is the PMIx namespace that this launcher gives its ranks.
  SingletonWatch(EventLoop& loop, const JobPlan& plan, wire::MachineId machine, std::string job,
                 Host host);
  SingletonWatch(const SingletonWatch&) = delete;

 private:
  void on_topology_read();
  void search_after(Duration pause);
  void search();

  EventLoop& loop_;
  wire::MachineId machine_;
  std::string job_;
  Host host_;
  Descriptor inotify_;
  Duration least_pause_;     ///< It keeps the searches to a third of one core.
  Duration pause_{};         ///< What the timer was last set to.
  std::uint64_t timer_ = 0;  ///< The number of the only timer that counts.
};

}  // namespace orrery::launch
