// The launcher's threads, which do what must not wait for an event loop, or hold one up.
#pragma once

#include <csignal>
#include <thread>

#include "base/outcome.hpp"

namespace orrery::launch {

/// The thread takes no signals, not even those that its own writes raise.
template <typename Body>
Outcome<std::thread> start_thread(Body body) {
  sigset_t all;
  sigset_t previous;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_BLOCK, &all, &previous);
  Outcome<std::thread> thread;
  try {
    thread = std::thread(std::move(body));
  } catch (const std::system_error& error) {
    thread = system_failure("start a thread", error.code().value());
  }
  ::pthread_sigmask(SIG_SETMASK, &previous, nullptr);
  return thread;
}

}  // namespace orrery::launch
