// Finds the processes that a daemon has started for a rank. They are not below the launcher, but
// one whose output goes into a pipe that the rank holds is tied to it by that.
#pragma once

#include <sys/types.h>

#include <map>

namespace orrery::launch {

/// Maps each process to the launcher's child that it belongs to.
using Owners = std::map<pid_t, pid_t>;

/// This looks at every process of the host. `members` are those below the launcher.
Owners find_outsiders(pid_t launcher, const Owners& members);

}  // namespace orrery::launch
