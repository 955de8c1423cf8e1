// Tells which processes have loaded the processors' topology, as every MPI library does early in
// MPI_Init, and not before.
//
// hwloc then opens /proc/PID/cpuset, which any user may watch. The kernel makes a file of /proc
// when it is first named, which shows an earlier opening, and inotify shows a later one.
#pragma once

#include <sys/types.h>

#include <map>

#include "base/descriptor.hpp"

namespace orrery::launch {

class TopologyReaders {
 public:
  explicit TopologyReaders(const Descriptor& inotify) : inotify_(inotify) {}

  /// How often it has done so. All the times before the first call count as one.
  int loads_by(pid_t process);
  /// Takes an event of inotify.
  void on_opened(int watch);
  void forget_ended();

 private:
  struct Watched {
    int watch = -1;
    int loads = 0;
  };

  const Descriptor& inotify_;
  std::map<pid_t, Watched> watched_;
};

}  // namespace orrery::launch
