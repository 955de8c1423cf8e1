// The team protocol's time-outs and limits. Safety depends on none of them.
#pragma once

#include <cstddef>

#include "base/error_deadline.hpp"

namespace orrery::team {

inline constexpr Instant never = Instant::max();

/// A relay holds an answer back for at most this long, to pass it on together with others.
inline constexpr Duration relay_wait = 30ms;
/// A leader repeats a request for those who haven't answered, at intervals that double.
inline constexpr Duration first_retry = 100ms;
inline constexpr Duration slowest_retry = 1s;
/// How long a leader waits for ranks that it can't reach, which may yet answer through a relay.
/// Between these limits, it grows with the time that the others have taken to answer.
inline constexpr Duration shortest_wait_for_suspects = 60ms;
inline constexpr Duration wait_for_suspects = 250ms;
/// How long a phase waits for anybody. By then the contract has every silent peer reported lost.
inline constexpr TimeLimit phase_limit = error_deadline;
/// How long a member leaves the field to a leader that it has heard and doesn't suspect.
inline constexpr TimeLimit leader_lease = phase_limit + 1500ms;
/// How long a spare that leaves waits for such a leader's next ballot, which follows a back-off.
inline constexpr TimeLimit leavers_wait_for_ballot = leader_lease + 2s;
/// Members stand for leader in order. The number that may doubles at intervals that grow from this.
inline constexpr Duration candidate_interval = 500ms;
/// The interval at which `Ready` and `Ended` are repeated until they are answered.
inline constexpr Duration repeat_interval = 500ms;
inline constexpr Duration hello_interval = 1s;
/// A peer that is lost again within `flap_memory` of the last hold's end is avoided for a time.
inline constexpr TimeLimit flap_memory = at_least(60s);
inline constexpr Duration first_flap_hold = 5s;
inline constexpr Duration longest_flap_hold = 1h;
/// A peer that works for this long after a hold starts from the first hold again.
inline constexpr TimeLimit flap_probation = at_least(10s);
/// It counts as cut off after this many losses, over the user's patience, with no new checkpoint.
inline constexpr int hopeless_flap_count = 10;
/// The same for a path that passes probes between its losses, which may well be separate outages.
inline constexpr int hopeless_outage_count = 20;
/// A path that is avoided is probed at intervals that double. A probe may break it for a lease.
inline constexpr Duration first_probe_interval = 100ms;
inline constexpr Duration longest_probe_interval = 20s;
inline constexpr std::size_t probe_bytes = 20'000;
/// How long a leader keeps asking again before it settles for a view that lacks copies, or room for
/// them. Just after an outage, promises still tell of cuts that have healed.
inline constexpr Duration wait_for_copies = 1500ms;
/// For the same reason, a process's wish for a repair stays urgent for this many views.
inline constexpr std::uint32_t urgent_repairs = 3;

/// Machines report their pace at this interval. A report, a trial or an alert counts for its life.
inline constexpr Duration report_interval = 900ms;
inline constexpr Duration report_life = 5s;
/// A machine is replaced once it has lost this much more of its time than the typical one, for as
/// long as a `lasting_fault`, while an idle one has lost less by that factor.
inline constexpr double loss_worth_a_change = 0.25;
inline constexpr Duration lasting_fault = 5s;
inline constexpr double better_by_factor = 3;
/// Each strike doubles the `lasting_fault`, the `rest` of an idle machine, and its own memory.
inline constexpr Duration rest = 30s;
inline constexpr Duration strike_memory = 5min;
/// A pause fails after half of the user's patience. No other is tried for this many times that
/// patience.
inline constexpr int waits_after_failed_pause = 10;

/// How many processes a leaver tells.
inline constexpr std::size_t leavers_audience = 32;
/// The most suspects in one promise. Those that the present view depends on come first.
inline constexpr std::size_t suspect_limit = 32;
/// The team stops after this many views in a row with neither a fault nor a new checkpoint.
inline constexpr std::uint32_t futile_view_limit = 5;
/// It also stops when the processes of one slot have crashed this many times with no new
/// checkpoint.
inline constexpr std::uint32_t crash_limit = 10;
/// Or when they have been killed in this many views in a row, as for lack of memory. A kill says
/// little about the program, so this is far more.
inline constexpr std::uint32_t kill_limit = 100;
/// After this many crashes on a machine, a team would rather shrink than give it another slot.
inline constexpr std::uint32_t machine_crash_limit = 3;

static_assert(relay_wait < shortest_wait_for_suspects);
static_assert(first_retry + 2 * relay_wait < wait_for_suspects);

}  // namespace orrery::team
