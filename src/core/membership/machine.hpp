// All that this agent knows of one machine, itself included.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include "base/error_deadline.hpp"
#include "core/link/black_hole_watch.hpp"
#include "core/link/byte_progress.hpp"
#include "core/link/collections.hpp"
#include "core/link/damage_watch.hpp"
#include "core/link/evictions.hpp"
#include "core/link/idleness.hpp"
#include "core/link/intake.hpp"
#include "core/link/knocks.hpp"
#include "core/link/lease.hpp"
#include "core/link/probe.hpp"
#include "core/link/stream.hpp"
#include "core/link/unfinished_frame.hpp"
#include "core/membership/departures.hpp"
#include "core/membership/failure_list.hpp"
#include "core/membership/member.hpp"
#include "core/membership/peer_clock.hpp"
#include "wire/direct_protocol.hpp"

namespace orrery::core {

///   dormant --> opening --> open
///      |         |   ^       |
///      +<------> lost <------+      each step into `lost` starts a new epoch
enum class LinkState : std::uint8_t {
  dormant,  ///< There has been no business, so there is no stream.
  opening,  ///< Waiting for the machine's roster.
  open,
  lost,
};

enum class ConnectionState : std::uint8_t {
  none,
  dialling,
  up,
  parked,  ///< One end has needed the descriptor. There is none until either has a use for it.
};

enum class Urgency : std::uint8_t {
  none,
  idle,  ///< Nobody waits for it, so it rides with the next frame, or the next tick.
  soon,  ///< It frees a buffer-only send's copy. The host may give a reply more time to carry it.
  awaited,  ///< A sender waits for it.
};

/// Time without progress, counted in ticks so that this machine's own pause is left out.
struct Stall {
  static constexpr TimeLimit first_redial = at_most(1s);
  static constexpr TimeLimit longest_redial_interval = at_most(2500ms);
  static constexpr TimeLimit quick_try_after = at_most(300ms);
  /// A cut that swallows more than these also leaves pings unanswered, which puts the next one off.
  static constexpr int quick_tries = 2;
  /// So long a lull between two silences is enough for a new connection, also on a long link.
  static constexpr TimeLimit long_lull = at_most(2500ms);

  Duration length{};
  Duration missed{};                 ///< What those pauses add to it.
  Instant began_at{Instant::min()};  ///< If between two ticks. `missed` has all that came before.
  Duration next_redial = first_redial;
  Duration dialled_at{};  ///< What `length` was at the latest dial.
  Duration silent_at{};   ///< What it was at the latest silence.
  Duration long_lulls{};  ///< The sum of those before that silence.
  int quick_tries_left = 0;
  bool had_silence = false;

  [[nodiscard]] Duration age() const { return length + missed; }
  /// For a tick, whose gap has `elapsed` in which the agent ran and `paused` in which it didn't.
  void lengthen(Instant now, Duration elapsed, Duration paused) {
    const Duration gap = now - std::max(began_at, now - elapsed - paused);
    length += std::min(elapsed, gap);
    missed += gap - std::min(elapsed, gap);
  }
  /// True each time that the stall has grown long enough to try a fresh connection.
  bool calls_for_redial() {
    if (length < next_redial) return false;
    put_off_redial();
    return true;
  }
  void put_off_redial() {
    next_redial = std::clamp<Duration>(2 * length, first_redial, length + longest_redial_interval);
  }
  /// Either machine has been silent, so the usual redial might come too late.
  void note_silence() {
    quick_tries_left = quick_tries;
    had_silence = true;
    if (length - silent_at >= long_lull) long_lulls += length - silent_at;
    silent_at = length;
  }
  /// The part of the stall that no silence explains.
  [[nodiscard]] Duration unexplained() const { return long_lulls + length - silent_at; }
  /// For an unanswered dial, which a cut too brief to be noticed may have swallowed. These tries
  /// are few, so that a host that is only slow still gets its time. A sound dial takes three trips.
  bool calls_for_quick_try(Duration round_trip) {
    const Duration patience = std::max<Duration>(quick_try_after, 4 * round_trip);
    if (quick_tries_left == 0 || length - dialled_at < patience) return false;
    --quick_tries_left;
    return true;
  }
};

/// The pair of control streams between two agents.
struct Link {
  LinkState state = LinkState::dormant;
  ConnectionState connection = ConnectionState::none;
  bool was_wanted = false;    ///< In any epoch.
  bool has_had_post = false;  ///< Of this machine, in any epoch.
  bool greeted = false;       ///< In this epoch.
  bool listed = false;        ///< As having something to send.
  bool deferred = false;      ///< All that it has to send is waiting for a turn.
  bool unawaited = false;     ///< For the next acknowledgement.
  Urgency acknowledgement = Urgency::none;
  std::uint8_t prompt_redials_left = 0;
  std::uint32_t epoch = 0;
  std::uint32_t connection_number = 0;
  std::uint32_t voided_in = 0;  ///< As in the hello.
  std::uint64_t received = 0;
  std::uint64_t reported = 0;  ///< How much of that has been acknowledged.
  UnfinishedFrame unfinished;  ///< It follows `received`.
  Stream stream;
  /// Until it has read so far, the machine may think that nobody is here, so no leave waits for us.
  std::uint64_t introduced_at = 0;
  Evictions evictions;
  wire::DirectNumber next_number;  ///< Of the next envelope that is read, if it has one.

  Stall stall;
  Knocks knocks;
  Probe probe;
  Idleness idleness;
  Duration unacknowledged_for{};  ///< Unlike the stall, this goes on while a long frame crawls.
  ByteProgress outward;
  ByteProgress inward;
  Instant dialled_at;
  Instant connected_at;
  Instant answered_at_tick;  ///< The machine's `Gossip::answered_for`, as the last tick saw it.
  Intake intake;
  BlackHoleWatch black_hole;
  DamageWatch stream_damage;
  DamageWatch lane_damage;
  std::uint64_t slices_landed = 0;  ///< Not counting probes, which fit into a small packet.
  std::optional<std::uint32_t> epoch_after_black_hole;
  std::optional<std::uint32_t> epoch_after_stall;
  std::uint64_t acknowledged_at_tick = 0;
  std::uint32_t quiet_ticks = 0;

  /// Where the next connection is to resume the other agent's stream.
  [[nodiscard]] std::uint64_t resumes_at() const { return received + unfinished.size(); }
  /// Names the connection in a frame. It is never 0.
  [[nodiscard]] std::uint16_t connection_mark() const {
    return static_cast<std::uint16_t>(1 + connection_number % UINT16_MAX);
  }
  /// Whether the last epoch ended because the path drops large packets.
  [[nodiscard]] bool ended_in_black_hole() const { return epoch_after_black_hole == epoch; }
  /// Whether it ended because no connection got anything through, for that or another reason.
  [[nodiscard]] bool ended_in_stall() const { return epoch_after_stall == epoch; }
  [[nodiscard]] bool wanted() const {
    return state == LinkState::opening || state == LinkState::open;
  }
  [[nodiscard]] bool is_connected_or_parked() const {
    return connection == ConnectionState::up || connection == ConnectionState::parked;
  }
  /// Whether the stream waits for the other agent.
  [[nodiscard]] bool is_timed() const {
    return state == LinkState::opening || !is_connected_or_parked() || evictions.awaits_peer() ||
           (stream.awaits_acknowledgement() && !deferred);
  }
  /// Whether damage has broken so many connections in a row that the next waits for a tick.
  [[nodiscard]] bool backs_off() const {
    return stream_damage.backs_off() || lane_damage.backs_off();
  }
  /// Whether it needs a lease.
  [[nodiscard]] bool is_in_use() const { return wanted() && !idleness.is_idle(); }
  /// Whether it is dormant or idle, so that only news makes the agent look at its machine.
  [[nodiscard]] bool is_unused() const { return state != LinkState::lost && !is_in_use(); }
};

/// What is needed to spread news about a machine without repeating it.
struct Gossip {
  Instant forwarded_at{-1h};
  std::uint32_t forwarded_version = 0;
  Instant raised_at{-1h};
  Instant expired_at{-1h};
  Instant found_deaf_at{-1h};  ///< When it was given up for a later epoch, having answered nothing.
  Instant answered_for{-1h};   ///< When the latest ping that it has echoed was sent.
  Instant heard_at{-1h};       ///< Any datagram, which shows only one way to be open.
  /// Of the first post between the two, at either end. A cut of the pair is timed from that.
  Instant first_contact_at = Instant::max();
  Instant doubted_us_at{-1h};   ///< When it last showed that it had been missing this machine.
  bool counted_silent = false;  ///< In the Neighbourhood.
  /// This agent has been asked something about it that only its own pong can settle.
  bool needs_own_pong = false;
  bool roster_changed = false;  ///< As its heartbeats say. No liveness table vouches for it then.
};

/// Pings that are over the limit wait apart, by whether hearsay can take their place.
enum class PingQueue : std::uint8_t { none, essential, optional };

/// Tells apart, and orders, the unrelated endpoints that have had one slot.
struct Tenure {
  Duration seated_at{};  ///< Of the launcher, since a machine that rejoins knows no slot as used.
  std::uint16_t first_generation = 0;
  friend auto operator<=>(const Tenure&, const Tenure&) = default;
};

/// To a rank, a name means one endpoint for good. So from a slot's second tenure on, the name has
/// an alias in place of the machine. The rest of the core knows a slot's present tenant by its
/// machine, and those that are gone as members of their alias's record, which is never linked.
struct Alias {
  wire::MachineId machine;
  Tenure tenure;
  friend auto operator<=>(const Alias&, const Alias&) = default;
};

struct Machine {
  wire::MachineId id;
  wire::AgentId agent_id;
  Members members;
  /// What `Directory::alike_from` has last found. Whoever changes a Member resets it.
  std::optional<SlotRange> alike;
  SlotRuns<wire::MachineId> aliases;  ///< Of the slots that are past their first tenure.
  std::optional<Alias> alias;         ///< If this record is one.
  Link link;
  Lease lease;
  Gossip gossip;
  FailureList failures;
  Departures departures;
  Collections collections;
  PeerClock clock;
  bool neighbour = false;          ///< Watched even without business.
  bool has_silent_member = false;  ///< By its last pong.
  PingQueue queued_for_ping = PingQueue::none;
  std::uint16_t finished = 0;
  bool said_farewell = false;
  /// Its name may be kept where the Sweeper can't see it, so it is never used again.
  bool named_for_good = false;
  bool knows_of_stop = false;

  /// The machine in the name of the slot's present tenant.
  [[nodiscard]] wire::MachineId alias_in(wire::Slot slot) const {
    const wire::MachineId* found = aliases.find(slot);
    return found != nullptr ? *found : id;
  }
  Member& make_member(wire::Slot slot) { return members.make(slot); }
  /// Only this machine's own errors wait for such a lease, and no news, so it is renewed less
  /// often.
  [[nodiscard]] bool leased_at_leisure() const { return !neighbour && link.is_in_use(); }
  /// Whether its lease only asks if it is alive and in touch with the job, which others can tell.
  [[nodiscard]] bool accepts_hearsay() const {
    return link.is_unused() && !neighbour && !gossip.needs_own_pong && !gossip.roster_changed &&
           agent_id.original() && failures.entries().empty();
  }
  /// How long the network gets to mend a loss by itself. Behind a full queue, a new connection
  /// would only meet the same losses, and add its first flight to them. A dial alone takes
  /// three round trips, however long those are.
  [[nodiscard]] Duration time_to_mend() const {
    const Duration most = std::clamp<Duration>(4 * lease.round_trip(), at_most(2s), at_most(4s));
    return std::min(10 * lease.round_trip_with_queues(), most);
  }
  /// So long that a harmless cut leaves time for only one new connection. That is dialled on time
  /// whether or not the machine is heard, and the network gets it through as soon as the cut ends.
  [[nodiscard]] bool has_long_link() const { return lease.round_trip() >= at_most(280ms); }
  [[nodiscard]] bool is_silent(Instant now) const {
    return link.state == LinkState::lost || lease.suspect(now);
  }
  [[nodiscard]] bool answers_are_held_up() const {
    constexpr TimeLimit long_stall = at_most(300ms);
    return link.wanted() && (lease.ignored() || link.unacknowledged_for >= long_stall);
  }
  /// The Detector has nothing to do about it, as is true of most machines at most ticks.
  [[nodiscard]] bool is_calm(Instant now) const {
    return !lease.due(now) && !lease.ignored() && link.state != LinkState::lost &&
           !gossip.counted_silent && failures.entries().empty();
  }
  /// Whether the failure concerns a member that still counts as present here.
  [[nodiscard]] bool has_yet_to_lose(const wire::Failure& failure) const {
    if (failure.slot.value >= members.size()) return false;
    const Member& member = members[failure.slot];
    const Incarnation failed = wire::incarnation_of(agent_id, failure.slot, failure.generation);
    const bool in_later_life =
        static_cast<std::int16_t>(member.life.value - failure.life.value) > 0;
    return member.can_be_lost() && !wire::is_later(member.incarnation, failed) && !in_later_life;
  }
  /// Adds the members that are `wanted`.
  template <typename Wanted>
  void collect_members(std::vector<wire::PeerRange>& peers, Wanted wanted) const {
    members.for_each_run([&](SlotRange range, const Member& member) {
      if (!std::invoke(wanted, member)) return;
      const wire::PeerId first{id, range.first};
      if (peers.empty() || peers.back().last + 1 != first) peers.emplace_back(first);
      peers.back().last.slot = range.last;
    });
  }
  /// The first member that is not known to have died or left.
  [[nodiscard]] std::optional<wire::PeerId> live_member() const {
    std::optional<wire::PeerId> live;
    members.find_run([&](SlotRange range, const Member& member) {
      if (member.state == wire::MemberState::present || member.state == wire::MemberState::stopped)
        live = {id, range.first};
      return live.has_value();
    });
    return live;
  }
  [[nodiscard]] bool has_live_members() const { return live_member().has_value(); }
  [[nodiscard]] bool all_have_left() const {
    return !members.any_of([](const Member& member) {
      return (member.state != wire::MemberState::left || member.successor_due) &&
             member.state != wire::MemberState::unknown;
    });
  }
};

}  // namespace orrery::core
