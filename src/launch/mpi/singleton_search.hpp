// Searches the processes below a machine's launcher for MPI singletons, and kills them.
//
// Every MPI library reads the processors' topology early in MPI_Init, so inotify on those files
// tells when to search. It doesn't tell who has read them. A timer that backs off follows the rest
// of that MPI_Init, and also covers a process that sees another /sys.
#pragma once

#include <sys/types.h>

#include <map>
#include <vector>

#include "launch/event_loop.hpp"
#include "launch/mpi/other_users.hpp"

namespace orrery::launch {

// Finds the processes that a daemon has started for a rank. They are not below the launcher, but
// one whose output goes into a pipe that the rank holds is tied to it by that, also through
// the other steps of a pipeline.

/// Maps each process to the launcher's child that it belongs to.
using Owners = std::map<pid_t, pid_t>;

struct Outsider {
  pid_t process = 0;
  pid_t owner = 0;
  /// Only the rank can have handed over a pipe that has no name. What feeds a named one, or a
  /// relay, may be a tool of the user's.
  bool is_doubtful = false;
};

/// This looks at every process of the host. `members` are those below the launcher.
std::vector<Outsider> find_outsiders(pid_t launcher, const Owners& members);

class SingletonSearch {
 public:
  struct Host {
    pid_t launcher = 0;
    std::string job;  ///< The PMIx namespace that the launcher gives its ranks.
    bool may_use_inotify = true;
    /// Whether to leave out a child of the launcher, and all below it.
    std::function<bool(pid_t)> is_exempt;
    /// Gets the explanation of each singleton, before that is killed.
    std::function<void(const std::string&)> found;
    /// Gets one that counts only if another machine has a copy of its own, with its process.
    std::function<void(const std::string&, pid_t)> suspected;
  };

  SingletonSearch(EventLoop& loop, Host host);
  SingletonSearch(const SingletonSearch&) = delete;

  /// Reports the singletons that only the end of their rank gives away.
  void conclude();
  void stop();

 private:
  void on_inotify();
  void search_after(Duration pause);
  void search();
  void search_below(pid_t child, Owners& members);
  void search_outside(const Owners& members);
  std::optional<std::string> explain(const ProcessView& process);
  void judge_ended();

  EventLoop& loop_;
  Host host_;
  Descriptor inotify_;
  StaticMpi static_mpi_;
  TopologyReaders topology_readers_{inotify_};
  OtherUsers other_users_{topology_readers_, static_mpi_};
  std::vector<Outsider> outsiders_;
  /// By the launcher's child. Each was a mere tool if that rank calls MPI_Init after all.
  std::map<pid_t, std::pair<Outsider, std::string>> outside_singletons_;
  Instant latest_event_ = Clock::now();
  Instant next_look_outside_;
  Duration least_pause_;     ///< It keeps the searches to a third of one core.
  Duration pause_{};         ///< What the timer was last set to.
  std::uint64_t timer_ = 0;  ///< The number of the only timer that counts.
};

}  // namespace orrery::launch
