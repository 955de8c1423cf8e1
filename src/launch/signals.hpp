// The signals that the launcher's processes take as events and pass down towards the ranks.
#pragma once

#include <csignal>
#include <functional>
#include <string>

#include "launch/event_loop.hpp"

namespace orrery::launch {

/// Those that are forwarded, and SIGCHLD. Every process of the launcher keeps them blocked.
sigset_t handled_signals();

/// Whether the signal asks for the end of the job.
bool ends_job(int number);

/// What the guard passes down for a second signal that ends the job. Only the guard can tell a
/// second from a copy of the first, which may have been sent to every process.
inline int no_more_grace() {
  return SIGRTMIN;
}

/// Such as "SIGSEGV (Segmentation fault)".
std::string describe_signal(int number);

class SignalWatcher {
 public:
  SignalWatcher(EventLoop& loop, std::function<void(int)> on_signal);
  ~SignalWatcher() { loop_.forget(signals_); }

 private:
  EventLoop& loop_;
  Descriptor signals_;
};

/// How the guard takes its signals. It leaves SIGTSTP pending and is stopped by that very signal,
/// which a SIGCONT in between cancels. A stop that it raised itself would discard the SIGCONT.
class GuardSignals {
 public:
  GuardSignals();

  /// Negative if the signal has gone again. After SIGTSTP, `suspend` must follow.
  [[nodiscard]] int await() const;
  /// Like any program, the guard runs on if its process group has no shell to continue it.
  static void suspend();

 private:
  Descriptor pending_;
};

/// While it lives, a signal that ends the job ends this process. For waits during start-up,
/// when there is nothing to clean up yet.
class Interruptible {
 public:
  Interruptible();
  Interruptible(const Interruptible&) = delete;
  ~Interruptible();

 private:
  sigset_t previous_{};
};

}  // namespace orrery::launch
