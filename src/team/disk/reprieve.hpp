// Puts off a SIGTERM, or an `exit`, until a checkpoint is on disk. A queue may send that signal
// straight to every process, so a launcher could not do this for them.
//
// Afterwards the signal does what the program has arranged: it ends the process, or calls the
// program's handler. A program that blocks or ignores it is left alone. A process has one of these.
#pragma once

#include "base/quiet_thread.hpp"
#include "base/time.hpp"

namespace orrery::team::disk {

class Reprieve {
 public:
  /// A thread calls `use`, and says whether the program has a handler that will need time too.
  /// It also calls `before_exit`, for which `exit` waits no longer than `limit`.
  Outcome<> start(std::function<void(bool is_handled)> use, std::function<void()> before_exit,
                  Duration limit);
  /// Again from time to time, as the program may have set a handler since.
  void take_signal();
  /// A signal that has been put off is delivered now.
  void stop();

 private:
  QuietThread thread_;
};

}  // namespace orrery::team::disk
