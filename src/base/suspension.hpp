// How a launcher tells a stopped agent for how long the whole job has been suspended. The length
// rides on a signal ahead of the SIGCONT that wakes the agent, so it is there before any timer can
// run. And how a rank that runs on meanwhile, as under a debugger, tells that agent from one that
// is frozen.
#pragma once

#include <csignal>

#include "base/descriptor.hpp"
#include "base/time.hpp"

namespace orrery {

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
/// Whether the kernel has begun to close its files. This takes no such memory either.
bool is_exiting(const Descriptor& agent);

/// The agent asks only after a gap this long, so it is told of no shorter suspension.
inline constexpr Duration least_suspension = 250ms;

void end_suspension(pid_t agent, Duration length);

/// Before the agent starts any thread.
void keep_news_of_suspensions();

/// The sum of those that have ended since the agent last asked.
Duration take_suspension();

}  // namespace orrery
