// Finds singletons among the processes that a wrapper such as `sudo` has given to another user.
//
// Their memory and environment can't be read. But the launcher serves no other user, so any
// MPI_Init there is cut off from the job. The public sign of that call is that the process
// loads the topology. Other programs do so too, so either its file must have an MPI, or it must
// have UCX's thread. That gives away an interpreter, and a program whose file can't be read.
//
// A setgid program is as unreadable, but keeps the user and may join the job. It is known for a
// singleton only once it has ended without doing so.
#pragma once

#include <map>

#include "launch/mpi/singleton.hpp"
#include "launch/mpi/topology_readers.hpp"

namespace orrery::launch {

class OtherUsers {
 public:
  /// What the processes between the launcher and a descendant say about that descendant.
  struct Ancestry {
    pid_t group = 0;             ///< That of the launcher's child.
    pid_t last_inspectable = 0;  ///< A relative path is taken from this one's working folder.
    bool has_inner_launcher = false;

    /// The ancestry of this process's children.
    [[nodiscard]] Ancestry with(const ProcessView& process) const;
  };

  OtherUsers(TopologyReaders& topology_readers, StaticMpi& static_mpi)
      : topology_readers_(topology_readers), static_mpi_(static_mpi) {}

  /// Says why the process can't reach the launcher, if it is a singleton.
  std::optional<std::string> explain_singleton(const ProcessView& process,
                                               const Ancestry& ancestry);

  /// A process of the job's user that has begun MPI_Init. It ran alone unless its rank has called.
  struct Doubt {
    pid_t group = 0;
    std::string reason;
  };
  /// Forgets the processes that have ended, and returns the doubts about them.
  std::vector<Doubt> take_ended();

 private:
  struct Suspect {
    int loads = 0;  ///< Of the topology, when its program was last looked at.
    bool has_mpi = false;
    std::optional<Doubt> doubt;
  };

  bool has_mpi(const std::filesystem::path& program);

  TopologyReaders& topology_readers_;
  StaticMpi& static_mpi_;
  std::map<pid_t, Suspect> suspects_;
};

}  // namespace orrery::launch
