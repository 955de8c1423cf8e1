#include "rank/session/wait_tracer.hpp"

#include <unistd.h>

namespace orrery::rank {
namespace {

/// A shorter wait has found its request finished, or nearly so, and would only fill the trace.
constexpr Duration shortest_wait = 10us;

}  // namespace

void WaitTracer::record_wait(Instant start, bool has_timed_out) {
  const Instant end = Clock::now();
  if (end - start < shortest_wait) return;
  record(wire::Milestone::waited, end, end - start, has_timed_out ? Cause::timed_out : Cause::none);
}

void WaitTracer::record(wire::Milestone milestone, Instant time, Duration length, Cause cause) {
  const wire::TraceCommand command{.event = {.time = time.time_since_epoch() / 1ns,
                                             .milestone = milestone,
                                             .cause = cause,
                                             .request = {static_cast<std::uint32_t>(::gettid())},
                                             .length = static_cast<std::uint64_t>(length / 1ns)}};
  const std::scoped_lock held(lock_);
  // Without memory the event is left out, which is better than failing a wait that has succeeded.
  if (reports_.traces())
    std::ignore = found_memory_for([&] { commands_.write(bytes_of(command)); });
}

}  // namespace orrery::rank
