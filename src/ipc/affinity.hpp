// The cores that a rank's threads are confined to, which its agent may exchange for another rank's.
#pragma once

#include <absl/functional/function_ref.h>
#include <sys/types.h>

#include "base/descriptor.hpp"
#include "ipc/core_set.hpp"

namespace orrery::ipc {

/// The threads of one process. It never comes to mean another, and it doesn't allocate once made.
class ProcessThreads {
 public:
  explicit ProcessThreads(pid_t process);

  void for_each(absl::FunctionRef<void(pid_t)> visit) const;
  /// Confines the thread to `to`, if it belongs to the process and is confined to just `from`.
  void move(pid_t thread, const CoreSet& from, const CoreSet& to) const;

 private:
  Descriptor folder_;
};

/// A part of the Channel.
struct Affinity {
  /// For a rank whose agent is gone. The next would not know that it is away from its home, and the
  /// launcher starts a rank's successor there, whoever has the place.
  void go_home() const;

  SharedCoreSet home;  ///< The rank writes what its launcher gave it, before it attaches.
  std::atomic<std::uint32_t> is_pinned;  ///< Not 0 once the program has pinned a thread.
  /// The agent writes these before each move, so that they hold even if it dies in the middle.
  SharedCoreSet left;
  SharedCoreSet taken;
};

}  // namespace orrery::ipc
