// How a launcher tells a stopped agent for how long the whole job has been suspended. The length
// rides on the SIGCONT that wakes the agent, so it is there before any timer can run. And how a
// rank that runs on meanwhile, as under a debugger, tells that agent from one that is frozen.
#pragma once

#include <algorithm>
#include <climits>
#include <csignal>

#include "base/descriptor.hpp"
#include "base/time.hpp"

namespace orrery {

inline sigset_t waking_signal() {
  sigset_t set;
  ::sigemptyset(&set);
  ::sigaddset(&set, SIGCONT);
  return set;
}

/// The agent blocks this signal, so it stays pending until any SIGCONT discards it. Nobody else
/// sends it, as an agent has a process group of its own and reads no terminal.
inline constexpr int suspension_mark = SIGTTIN;

/// The mark comes first, as any time may pass between the two.
inline void begin_suspension(pid_t agent) {
  ::kill(agent, suspension_mark);
  ::kill(agent, SIGSTOP);
}

/// Whether the process with that handle bears the mark. It takes no memory from the heap.
bool is_suspended(const Descriptor& agent);

inline void end_suspension(pid_t agent, Duration length) {
  ::sigqueue(agent, SIGCONT,
             {.sival_int = static_cast<int>(std::min<std::int64_t>(length / 1ms, INT_MAX))});
}

/// Before the agent starts any thread. A blocked SIGCONT still wakes it.
inline void keep_news_of_suspensions() {
  sigset_t set = waking_signal();
  ::sigaddset(&set, suspension_mark);
  ::pthread_sigmask(SIG_BLOCK, &set, nullptr);
}

/// Zero unless the agent was last woken by `end_suspension`, and has not asked since.
inline Duration take_suspension() {
  const sigset_t set = waking_signal();
  const timespec at_once{};
  siginfo_t news{};
  const bool told = ::sigtimedwait(&set, &news, &at_once) == SIGCONT && news.si_code == SI_QUEUE;
  return told ? std::max(news.si_value.sival_int, 0) * 1ms : 0ms;
}

}  // namespace orrery
