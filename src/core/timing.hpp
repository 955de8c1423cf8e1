// The time-outs that decide a failure, derived from the figures of the contract's fourth promise.
//
// Each must outlast a harmless silence, and end before the deadline with time left to report. The
// assertions walk through the slowest ways in which an error comes about. Intervals that only pace
// retries, and decide nothing, stay with the code that uses them.
#pragma once

#include "base/error_deadline.hpp"

namespace orrery::core {

/// Timers are looked at this often.
inline constexpr TimeLimit tick_interval = at_most(50ms);

namespace timing {

using orrery::error_deadline;
using orrery::harmless_silence;
/// An agent that was paused when the deadline ended reports within this after waking.
inline constexpr TimeLimit waking_deadline = at_most(500ms);

// Leases. Ranks watch their agent by the same one, so its length is defined below this layer.

/// A lease is renewed at this age, so it may be that old when a silence begins.
inline constexpr TimeLimit renewal_interval = at_most(500ms);
/// At this age, the machine's neighbours tell the job to look at it.
inline constexpr TimeLimit suspicion_age = 2 * renewal_interval;
/// From this age on pings come quickly, since a harmless silence is about to end.
inline constexpr TimeLimit last_chance_age =
    renewal_interval + harmless_silence - 2 * tick_interval;
/// The least that is left of a lease when a harmless silence has ended.
inline constexpr TimeLimit time_to_renew = lease_duration - renewal_interval - harmless_silence;
static_assert(is_shorter(at_most(1s) - 1ns, time_to_renew));
/// In a large job, the lease of a link lapses when nothing has used or awaited it for this long.
inline constexpr TimeLimit idle_link_age = error_deadline + at_most(1s);

// News.

/// News is repeated this often, for as long as it matters.
inline constexpr TimeLimit news_interval = suspicion_age + 2 * tick_interval;
/// The lease of a machine that hears the news late.
inline constexpr TimeLimit hurried_lease = lease_duration - suspicion_age;
/// Whoever first hears of a silence this old has less than a usual lease left before the deadline.
inline constexpr TimeLimit overdue_age = error_deadline - (lease_duration - renewal_interval);
static_assert(is_shorter(harmless_silence, hurried_lease));
static_assert(is_shorter(suspicion_age + news_interval + hurried_lease + 3 * tick_interval,
                         error_deadline),
              "a machine that misses the first news of a death still reports it in time");

// Ranks that stop.

/// The last moment for a verdict leaves this much for late ticks, and for the report to reach a
/// rank.
inline constexpr TimeLimit time_to_report = in_proportion(250ms);
/// An endpoint that is silent for this long is unusual, and its machine stays watched.
inline constexpr TimeLimit notable_silence = at_most(500ms);
/// A running rank shows a sign of life within this.
inline constexpr TimeLimit time_to_pulse = at_most(200ms);
/// A rank that is silent for this long has had more than a harmless stop.
inline constexpr TimeLimit overdue_silence = harmless_silence + time_to_pulse;
/// A rank may have been silent for this long without shortening the lease on its machine.
inline constexpr TimeLimit silence_afforded = error_deadline - time_to_report - lease_duration;
static_assert(is_shorter(renewal_interval + harmless_silence,
                         lease_duration - (overdue_silence - silence_afforded)),
              "a shortened lease still outlasts a harmless silence");
/// A machine that first hears of a rank's silence at this age has less than a lease left.
inline constexpr TimeLimit urgent_silence = error_deadline - lease_duration;
/// Pongs list a stop or a death until its deadline has passed at every machine.
inline constexpr TimeLimit failure_lifetime = error_deadline + at_most(1s);

// An agent's own pause.

/// A rank that was silent before the pause gets this long after it to show a sign of life.
inline constexpr TimeLimit rank_time_after_waking = time_to_pulse + 2 * tick_interval;
/// Another machine gets this long to answer.
inline constexpr TimeLimit machine_time_after_waking = waking_deadline - 2 * tick_interval;
static_assert(is_shorter(rank_time_after_waking + 2 * tick_interval, waking_deadline));
/// The job has been suspended if no machine has run for this long. Shorter times count as pauses.
inline constexpr TimeLimit shortest_suspension = at_most(1s);
/// An agent that wakes spends at most this long on finding that out.
inline constexpr TimeLimit time_to_ask_after_waking = at_most(100ms);
static_assert(is_shorter(time_to_ask_after_waking, rank_time_after_waking));

// Calls that wait for another machine.

/// An address whose agent has not been met for this long after its first use is unreachable.
inline constexpr TimeLimit patience_with_address = in_proportion(4s);
/// A leave that has met a failure waits this long in all for the other machines' answers.
inline constexpr TimeLimit leave_time_limit = error_deadline - 2 * time_to_report;
/// Whoever drops a request waits this long for its slices, which then go with their connection.
inline constexpr TimeLimit patience_after_drop = harmless_silence + renewal_interval;
/// The same for a collective that has failed, whose error may have had to wait for a lease already.
inline constexpr TimeLimit patience_of_failed_collective = at_most(750ms);
static_assert(is_shorter(lease_duration, patience_with_address) &&
                  is_shorter(lease_duration, leave_time_limit),
              "no call gives up a machine that the lease would still wait for");
static_assert(is_shorter(patience_after_drop, lease_duration));

// The last resorts.

/// A machine, a stream or a failed rank is given up this long after its last sign of life at the
/// latest. A rank there may have stopped a little before a pong that doesn't say so.
inline constexpr TimeLimit last_resort = in_proportion(4400ms);
/// A rank's own agent declares it stopped by then, which leaves its stream time to tell the others.
inline constexpr TimeLimit longest_rank_silence = last_resort - in_proportion(200ms);
/// A stopped rank's transfers wait for a slow link until this long after its last sign of life. The
/// rest of the deadline is for a new connection, and the answers that it has to bring.
inline constexpr TimeLimit patience_with_link = in_proportion(4s);
/// A path that drops or damages large packets for this long has more than a harmless fault.
inline constexpr TimeLimit lasting_path_fault = in_proportion(2600ms);
/// If heartbeats are lost on that path too, it is given up on less evidence after this long.
inline constexpr TimeLimit longest_path_fault = harmless_silence + time_to_renew;
/// Lanes that bring nothing through several fresh connections end the link, so that nothing hangs.
/// Cuts and black holes are found by the limits above, so this one can be generous.
inline constexpr TimeLimit longest_lane_stall = 3 * error_deadline;
static_assert(is_shorter(lasting_path_fault, longest_path_fault) &&
              is_shorter(longest_path_fault, last_resort));
static_assert(is_shorter(lease_duration + renewal_interval, longest_rank_silence));
static_assert(is_shorter(notable_silence + last_resort + tick_interval, error_deadline));
static_assert(is_shorter(patience_with_link, last_resort) &&
              is_shorter(lasting_path_fault, lease_duration));

// Gossip.

/// An entry of a liveness table outlasts an agent's own lease by this much, as it takes time to
/// travel.
inline constexpr TimeLimit travel_allowance = at_most(700ms);
static_assert(is_shorter(notable_silence + lease_duration + travel_allowance + time_to_report,
                         error_deadline),
              "a lease by hearsay ends within the deadline of a rank's stop");

}  // namespace timing
}  // namespace orrery::core
