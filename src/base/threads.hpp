// Where a thread runs, and for how long it has.
#pragma once

#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <ctime>

#include "base/time.hpp"

namespace orrery {

/// `thread` is the kernel's id, or 0 for the caller. False if there is no such core to be had.
inline bool confine(pid_t thread, int core) {
  if (core < 0 || core >= CPU_SETSIZE) return false;
  cpu_set_t one;
  CPU_ZERO(&one);
  CPU_SET(core, &one);
  return ::sched_setaffinity(thread, sizeof(one), &one) == 0;
}

/// All that the host has, whether or not this process may use them.
inline std::size_t cores_of_host() {
  return static_cast<std::size_t>(::sysconf(_SC_NPROCESSORS_CONF));
}

/// The time slice of a thread that copies large transfers. It is long enough for one turn, and
/// shorter than the kernel's usual one.
inline constexpr Duration copying_time_slice = 1200us;

/// From Linux 6.12, a thread with short time slices runs ahead of a computing one when it wakes.
/// It gets no larger share for that, so this needs no privilege. The C library has no wrapper.
inline void ask_for_short_time_slices(Duration slice) {
  struct {
    std::uint32_t size;
    std::uint32_t policy;
    std::uint64_t flags;
    std::int32_t nice;
    std::uint32_t priority;
    std::int64_t runtime;
    std::array<std::uint64_t, 2> for_deadline_policy;
  } wish{sizeof(wish), SCHED_OTHER, 0, ::getpriority(PRIO_PROCESS, 0), 0, slice / 1ns};
  if (::sched_getscheduler(0) == SCHED_OTHER) ::syscall(SYS_sched_setattr, 0, &wish, 0);
}

/// Zero if there is no such clock.
inline Duration time_on(clockid_t clock) {
  timespec used{};
  ::clock_gettime(clock, &used);
  return used.tv_sec * 1s + used.tv_nsec * 1ns;
}

inline Duration thread_cpu_time() {
  return time_on(CLOCK_THREAD_CPUTIME_ID);
}

}  // namespace orrery
