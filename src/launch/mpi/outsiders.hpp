// Finds the processes that a daemon has started for a rank. They are not below the launcher, but
// one whose output goes into a pipe that the rank holds is tied to it by that, also through
// the other steps of a pipeline.
#pragma once

#include <sys/types.h>

#include <map>
#include <vector>

namespace orrery::launch {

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

}  // namespace orrery::launch
