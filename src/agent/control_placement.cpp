#include "agent/control_placement.hpp"

#include <sys/prctl.h>

#include <utility>

#include "base/threads.hpp"

namespace orrery::agent {
namespace {

/// The shortest that the kernel gives, so that no other thread runs ahead of this one.
constexpr Duration control_time_slice = 100us;
/// Reading the CPU clock is a system call, so it is not done in every round.
constexpr Duration review_interval = 100us;
/// A move takes tens of microseconds, so the thread works for this long between two.
constexpr Duration shortest_stay = 200us;
/// The queues of a saturated engine fill a cache, and a move makes it fetch them all again.
constexpr Duration saturated_stay = 8ms;
/// A thread that has used this much CPU time within `busy_span` counts as busy for as long again.
constexpr Duration busy_cpu_time = 4ms;
constexpr Duration busy_span = 20ms;

}  // namespace

ControlPlacement::ControlPlacement(ipc::Cores& cores) : cores_(cores) {
  ::sched_getaffinity(0, sizeof(all_cores_), &all_cores_);
}

void ControlPlacement::stand_by() const {
  ::sched_setaffinity(0, sizeof(all_cores_), &all_cores_);
  ask_for_short_time_slices(control_time_slice);
}

void ControlPlacement::begin() {
  // It stays where the kernel has found room for it.
  if (cores_.layout() == wire::CoreLayout::full) here_ = cores_.index_here().value_or(here_);
  cores_.control = here_;
  cores_.move_to(here_);
  ask_for_short_time_slices(cores_.layout() == wire::CoreLayout::spare ? 0ns : control_time_slice);
  // The usual slack would add 50 us to the time between two batches.
  ::prctl(PR_SET_TIMERSLACK, 1000);
  charged_cpu_ = cpu_at_arrival_ = cpu_at_span_start_ = thread_cpu_time();
}

void ControlPlacement::review(Instant now, bool is_saturated) {
  if (cores_.layout() != wire::CoreLayout::full || now - reviewed_at_ < review_interval) return;
  reviewed_at_ = now;
  const ipc::Cores::Index here = here_;
  const Duration cpu = thread_cpu_time();
  cores_.charge(here, cpu - std::exchange(charged_cpu_, cpu));
  if (cpu - cpu_at_span_start_ >= busy_cpu_time) {
    cpu_at_span_start_ = cpu;
    if (now - std::exchange(span_start_, now) <= busy_span)
      cores_.control_busy_until = now + busy_span;
  }
  if (cpu - cpu_at_arrival_ < (is_saturated ? saturated_stay : shortest_stay)) return;

  // The thread leaves its cache behind, so it stays for longer than a copy worker would.
  ipc::Cores::Index cheapest = here;
  ipc::Cores::Cost least =
      is_saturated ? ipc::Cores::unavailable : cores_.cost_of(here) - 2 * cores_.lead();
  const ipc::Cores::Index first = is_saturated ? here + 1 : 0;
  for (std::size_t offset = 0; offset < cores_.size(); ++offset) {
    const ipc::Cores::Index core = (first + offset) % cores_.size();
    if (const ipc::Cores::Cost cost = cores_.cost_of(core);
        cost < least && !cores_.is_copying(core)) {
      least = cost;
      cheapest = core;
    }
  }
  if (cheapest == here) return;
  cpu_at_arrival_ = cpu;
  cores_.control = here_ = cheapest;
  cores_.move_to(cheapest);
}

}  // namespace orrery::agent
