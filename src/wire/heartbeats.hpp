// The datagram that keeps leases and spreads news: a Heartbeat, any Failures, and any Notices.
// Or else it is a Heartbeat and a part of the sender's liveness table.
// It may be lost, repeated or replayed, and says nothing that is harmful when it is old.
#pragma once

#include <algorithm>

#include "base/error_deadline.hpp"
#include "wire/frames.hpp"

namespace orrery::wire {

/// The `wanted` of a heartbeat that is multicast, which only makes its sender known.
inline constexpr Incarnation anybody{UINT64_MAX};

/// Set in the `stamp` of a ping whose pong is to renew no lease, and only shows that the ping has
/// arrived. An agent that has just woken answers such a ping before its timers have run.
inline constexpr std::uint64_t leaseless_stamp = 1ULL << 63;

inline constexpr TimeLimit waiting_unit = in_proportion(50ms);

enum class GossipKind : std::uint8_t {
  none,
  request,  ///< Asks for the receiver's liveness table. It is a ping, but keeps no lease.
  table,    ///< Answers that with the part numbered `part`: a byte for each machine, in order.
};

struct Heartbeat {
  AgentId sender;
  Incarnation wanted;       ///< Whom the sender takes the receiver for.
  std::uint64_t stamp = 0;  ///< If not 0, a ping: the sender's own clock, to be echoed.
  std::uint64_t pong = 0;
  Duration job_age{};            ///< As in the JobTable. The receiver adopts it if its own is less.
  std::uint32_t epoch = 0;       ///< Of the link between the two.
  std::uint32_t connection = 0;  ///< The last that the sender had.
  std::uint8_t roster_changed = 0;  ///< Not 0 once one of the sender's ranks has failed.
  std::uint8_t failures = 0;        ///< How many Failures follow. Only a pong has any.
  std::uint16_t silence_ms = 0;     ///< The longest of any endpoint that is not among them.
  /// How many machines in a row, starting with the sender, have finished or are lost.
  std::uint16_t finished = 0;
  /// If it does, 1 and the time for which it has waited, in `waiting_unit`.
  std::uint8_t wants_connection = 0;
  /// Not 0 if a count of `finished` may pass over a machine that still runs.
  std::uint8_t roll_call = 0;
  /// Not 0 if it, and any answer, can wait for the receiver's next tick.
  std::uint8_t unhurried = 0;
  /// A pong with more than `failures_per_heartbeat` is sent in parts, which are numbered from 0.
  std::uint8_t more_parts = 0;
  std::uint16_t part = 0;
  /// The sender's own clock, which wraps. It shows a receiver that its clock has stood still.
  std::uint32_t uptime_ms = 0;
  /// Not 0 if the epoch before `epoch` ended because the path drops large packets.
  std::uint8_t black_hole = 0;
  /// The exit status of a rank that the sender knows to have failed for good, or 0.
  std::uint8_t job_status = 0;
  /// Not 0 once the sender knows how the job has ended, and so needs no other machine.
  std::uint8_t farewell : 1 = 0;
  /// Only with a farewell: the sender knows that every machine has finished, lost since or not.
  std::uint8_t misses_nobody : 1 = 0;
  /// These three are as in wire/team_news.hpp. The second comes only with a farewell.
  std::uint8_t does_last_work : 1 = 0;
  std::uint8_t last_work_is_lost : 1 = 0;
  std::uint8_t team_fate : 3 = 0;
  /// The sender has lately been late with its own work, so its streams may be waiting for it.
  std::uint8_t is_behind : 1 = 0;
  /// Not 0 once the job must stop, with this exit status.
  std::uint8_t stop_status = 0;
  /// Not 0 if the epoch before `epoch` ended because no connection got anything through.
  std::uint8_t stalled = 0;
  /// Not 0 in a ping that a busy receiver may leave unanswered, if it turns gossip on instead.
  std::uint8_t optional = 0;
  GossipKind gossip{};
  /// Not 0 if the sender has not used the link for a while, so that its lease may lapse.
  std::uint8_t may_become_idle = 0;
  Duration seated_over{};  ///< As in the sender's JobTable.
  /// How much the sender has had to move its job age forward. Its seat may be that much too early.
  Duration adopted_age{};
  Duration gossip_until{};  ///< The job's age at which gossip ends, for all the sender knows.
};

/// An endpoint of the sender that has died or stopped lately, or that is overdue: it has been
/// silent for longer than is harmless. If the control stream doesn't bring that news in time, the
/// receiver evicts the endpoint.
struct Failure {
  Slot slot;
  std::uint16_t generation = 0;
  Life life;                 ///< The one that has ended, or is about to.
  std::uint16_t age_ms = 0;  ///< Since its last sign of life.
  MemberState state{};       ///< `present` while it is only overdue.
  std::uint8_t unused = 0;
};
static_assert(Plain<Failure>);

/// News only ever asks a machine to look for itself. Nobody is given up on another's word.
enum class NoticeKind : std::uint8_t {
  look,              ///< Ping `subject`, and pass this on while hops are left. A zombie is sent one
                     ///< about its own place.
  introduce,         ///< Send `subject` an `introduction` of the sender, who can't reach it.
  ask_for_agent_id,  ///< Answer with a `look` if you know a successor of `subject`.
  /// The low half of `version` has a bit for each slot of `subject` whose first rank has left, and
  /// the high half for each that is filled again. `overdue` numbers the group of slots.
  departures,
  warning,  ///< A `look` at a machine that has a silent rank. Gossip makes it needless.
  /// The further endpoints of `subject` have left from the slot in the low half of `version` up to
  /// that in the high half, in the tenure that begins with the generation `overdue`, and before.
  ended_tenures,
  /// A `look`. Its `version` is the job's age in ms at the first post between the two, which wraps.
  introduction,
};
inline constexpr std::size_t departures_per_notice = 16;

struct Notice {
  NoticeKind kind{};
  std::uint8_t hops_left = 0;
  std::uint16_t overdue = 0;  ///< Not 0 if it, or a rank of it, has been silent for two seconds.
  std::uint32_t version = 0;  ///< Tells the subject's fresh news from a repeat. 0 for a suspicion.
  AgentId subject;
};

/// These keep a datagram within the smallest IPv6 packet. Both kinds share the room.
inline constexpr std::size_t notices_per_heartbeat = 19;
inline constexpr std::size_t failures_per_heartbeat = 100;
inline constexpr std::size_t heartbeat_limit =
    sizeof(Heartbeat) +
    std::max(notices_per_heartbeat * sizeof(Notice), failures_per_heartbeat * sizeof(Failure));

/// An entry of a liveness table is the time since that machine last answered anybody, in these
/// units.
inline constexpr TimeLimit liveness_unit = at_most(20ms);
inline constexpr std::uint8_t unknown_liveness = UINT8_MAX;
inline constexpr std::size_t liveness_per_heartbeat = heartbeat_limit - sizeof(Heartbeat);

}  // namespace orrery::wire
