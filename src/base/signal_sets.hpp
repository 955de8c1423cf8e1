#pragma once

#include <csignal>

namespace orrery {

/// What a thread blocks that Orrery starts in an application's process. The library's fault guard
/// needs SIGSEGV and SIGBUS, since the kernel kills a process that faults while it blocks them.
inline sigset_t all_signals_but_faults() {
  sigset_t signals;
  ::sigfillset(&signals);
  ::sigdelset(&signals, SIGSEGV);
  ::sigdelset(&signals, SIGBUS);
  return signals;
}

}  // namespace orrery
