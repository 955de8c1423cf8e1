// An endpoint that has been away loses every peer, though the others have lost only that endpoint.
#pragma once

#include "base/error_deadline.hpp"
#include "core/environment.hpp"
#include "core/membership/directory.hpp"

namespace orrery::core {

/// Whether the latest pause may have ended leases on this machine, but need not have.
inline bool was_borderline_pause(const AgentClock& clock) {
  const Duration length = clock.woke_at() - clock.paused_at();
  return length > timing::harmless_silence && length < lease_duration;
}

/// The round trip to the machine or, if that has never been measured, the longest to any other.
inline Duration likely_round_trip(const Machine& machine, const Directory& directory) {
  Duration longest = machine.lease.round_trip();
  if (longest > 0ns) return longest;
  for (const Machine* other : directory.met())
    longest = std::max(longest, other->lease.round_trip());
  return longest;
}

/// When an error must be on its way, if the machine has failed during the latest pause or before.
inline Instant last_moment_to_answer(const Machine& machine, const AgentClock& clock) {
  // A clock that stood still skips up to that long after the waking. So the time may be used up,
  // and the error for a machine that was silent before the pause may be due.
  const bool may_be_used_up =
      clock.has_skipped_since(clock.paused_at()) && machine.lease.suspect(clock.paused_at());
  const Instant soonest =
      clock.woke_at() + (may_be_used_up ? 0ms : timing::machine_time_after_waking);
  if (machine.has_silent_member || machine.gossip.answered_for > clock.paused_at()) return soonest;
  return std::max(soonest, machine.gossip.answered_for + timing::last_resort);
}

/// A lease that such a pause has used up ends only once its machine has had time to answer, as far
/// as the deadline allows. Nothing else tells a machine that was cut off meanwhile from a sound
/// one.
inline bool has_time_to_answer(const Machine& machine, const Directory& directory,
                               const Environment& environment) {
  constexpr TimeLimit time_to_answer = at_most(200ms);
  const AgentClock& clock = environment.clock;
  return was_borderline_pause(clock) && !machine.lease.expired(clock.paused_at()) &&
         environment.now < last_moment_to_answer(machine, clock) &&
         environment.now - clock.woke_at() < time_to_answer + likely_round_trip(machine, directory);
}

/// Whether the loss of a peer on that machine, which is found now, comes of a stop of the endpoint
/// or of a pause of its agent. It does not if the lease has run out on unanswered pings, since
/// a paused agent sends none. Nor does a pause that is shorter than a lease make a machine deaf, or
/// use up the time that connections get.
inline bool comes_of_own_absence(Cause loss, const Machine& machine,
                                 const Environment& environment) {
  // By then, those who have given this machine up have said so.
  constexpr TimeLimit aftermath = at_most(1s);
  const AgentClock& clock = environment.clock;
  const bool has_just_woken = clock.woke_at() - clock.paused_at() > timing::harmless_silence &&
                              environment.now - clock.woke_at() < aftermath;
  // A sound machine may owe an answer from just before the pause, and one from the waking.
  // In a large job, the ping of the waking may not have had its turn.
  const bool was_asked =
      machine.lease.unanswered() > 2 ||
      (was_borderline_pause(clock) && machine.queued_for_ping == PingQueue::none);
  const bool fell_silent = machine.gossip.expired_at == environment.now && was_asked;
  const bool was_cut_off =
      was_borderline_pause(clock) &&
      (machine.gossip.found_deaf_at == environment.now || machine.link.ended_in_stall());
  return loss == Cause::self_stopped ||
         (loss == Cause::peer_unreachable && has_just_woken && !fell_silent && !was_cut_off);
}

}  // namespace orrery::core
