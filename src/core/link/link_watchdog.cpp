#include "core/link/link_watchdog.hpp"

#include "core/membership/absence.hpp"

namespace orrery::core {
namespace {

/// A machine that answers datagrams, but that no stream gets through to, is given up after this.
constexpr TimeLimit stall_limit = timing::last_resort;
/// Where this machine's own pause makes up the rest of that, the stream still gets this long.
constexpr TimeLimit least_stall = at_most(300ms);
/// The network answers a dial within a round trip, however busy the agent there is.
constexpr TimeLimit dial_patience = at_most(100ms);
constexpr std::uint32_t ticks_before_trim = 40;
/// With many links, an acknowledgement that nobody waits for gets this long to find a frame.
constexpr std::uint32_t ticks_before_idle_acknowledgement = 3;
/// With many links, the paths of those that have stalled are tried this often.
constexpr TimeLimit turn_interval = at_most(500ms);
/// A sign of delay excuses a stall for so long, as an answer to a knock of that age would.
constexpr TimeLimit memory_of_delay = 3 * turn_interval;
/// On a longer link, a harmless cut needs all the time that a stall may last.
constexpr TimeLimit longest_trip_for_rare_probes = at_most(100ms);
/// On a shorter link, several sets of lanes can be tried within the deadline.
constexpr TimeLimit shortest_trip_for_padding = at_most(40ms);
/// So much takes a packet of full size, also with jumbo frames.
constexpr std::size_t padding_bytes = 9000;
/// A lane gets at most this, and four round trips, to mend a loss by itself.
constexpr TimeLimit stuck_before_padding = at_most(250ms);
/// On a shorter link, a pong and a new connection fit into any lull between two cuts.
constexpr TimeLimit shortest_trip_to_knock_in_silence = at_most(30ms);

/// True at one tick of a lane's stall, before the other end would replace the lane.
bool calls_for_padding(const Machine& machine, Duration stuck_for, Duration elapsed) {
  const Duration round_trip = machine.lease.round_trip();
  const Duration patience =
      std::clamp<Duration>(at_most(1s) - 3 * round_trip, 1ms, stuck_before_padding);
  return round_trip >= shortest_trip_for_padding && stuck_for >= patience &&
         stuck_for - elapsed < patience;
}

/// The stream then shows whether large packets pass, also on its next connection, which needs no
/// lanes for that. Its stall counts from `since` ago.
void pad_stream(Link& link, Duration since) {
  for (const std::uint64_t end = link.stream.end() + padding_bytes; link.stream.end() < end;) {
    link.acknowledgement = Urgency::awaited;
    Links::write_acknowledgement(link);
  }
  // This frame is waited for, and does no harm.
  link.stream.append(wire::ResumeFrame{.resume = wire::Resume::retries});
  link.stall.length = std::max(link.stall.length, since);
}

/// On a long link, the receiver replaces the lanes before they count as stuck here. And a fault may
/// be two round trips old when a lane meets it, as far as a harmless one leaves time for a knock.
bool pad_early(Machine& machine, Duration silent_for, Duration elapsed) {
  const Duration two_trips = 2 * machine.lease.round_trip();
  const Duration patience = two_trips + stuck_before_padding;
  if (silent_for < patience || silent_for - elapsed >= patience) return false;
  const Duration slack = stall_limit - timing::harmless_silence - two_trips - 4 * tick_interval;
  pad_stream(machine.link, silent_for + std::clamp(slack, Duration{}, two_trips));
  return true;
}

/// A stall doesn't cut short the time to answer, in which the lease shows whose fault the loss is.
bool has_stalled_too_long(const Machine& machine, const Directory& directory,
                          const Environment& environment) {
  const Stall& stall = machine.link.stall;
  return stall.length >= std::max(stall_limit - stall.missed, least_stall) &&
         !(machine.lease.expired(environment.now) &&
           has_time_to_answer(machine, directory, environment));
}

/// Whether the present dial or connection has had the round trips to show what it can do, whichever
/// end asked for it. After a silence there is no time for that, and the stream has backed off.
bool has_had_its_time(const Machine& machine, Instant now) {
  const Link& link = machine.link;
  const Duration age = now - std::max(link.dialled_at, link.connected_at);
  return (link.stall.had_silence && !machine.has_long_link()) ||
         std::min(age, link.stall.length) >= machine.time_to_mend();
}

/// The two ways of a connection back off by themselves. So after a silence, an acknowledgement from
/// before it doesn't show that what has been sent since will come in time.
Duration patience_after_progress(const Machine& machine, Instant now) {
  const Link& link = machine.link;
  const bool is_in_doubt =
      link.stall.had_silence && link.is_timed() && now - link.connected_at > link.stall.length;
  if (!is_in_doubt) return Stall::first_redial;
  return std::min<Duration>(at_most(100ms) + 2 * machine.lease.round_trip(), Stall::first_redial);
}

/// The stream has gone on backing off in this machine's pause, so the redial can't wait as long
/// after it.
void make_up_for_pause(Machine& machine, Duration pause) {
  Stall& stall = machine.link.stall;
  if (pause < least_stall || stall.missed < least_stall || machine.has_long_link()) return;
  const Duration earliest = stall.length + least_stall + 2 * machine.lease.round_trip();
  stall.next_redial = std::min(stall.next_redial, std::max(stall.next_redial - pause, earliest));
}

/// True each time that the stall calls for a fresh connection.
bool is_due_for_redial(Machine& machine, Instant now) {
  Stall& stall = machine.link.stall;
  if (machine.has_long_link()) return has_had_its_time(machine, now) && stall.calls_for_redial();
  const bool dialling = machine.link.connection == ConnectionState::dialling;
  return machine.lease.fresh(now) &&
         ((has_had_its_time(machine, now) && stall.calls_for_redial()) ||
          (dialling && stall.calls_for_quick_try(machine.lease.round_trip())));
}

}  // namespace

void LinkWatchdog::tick(Duration elapsed, Duration missed) {
  links_.give_turns();
  is_turn_ = environment_.now - turn_at_ >= turn_interval;
  if (is_turn_) turn_at_ = environment_.now;
  for (std::size_t index = 0; index < directory_.met().size(); ++index) {
    Machine& machine = *directory_.met()[index];
    Link& link = machine.link;
    if (!link.wanted() || directory_.is_self(machine)) continue;
    machine.lease.is_one_of_many = links_.spares_peers() && !machine.neighbour;
    const bool may_wait = links_.are_many() && link.acknowledgement == Urgency::idle &&
                          link.quiet_ticks < ticks_before_idle_acknowledgement;
    if (link.acknowledgement != Urgency::none && !may_wait) links_.list(machine);
    if (++link.quiet_ticks == ticks_before_trim) link.stream.trim();
    time_idleness(machine, elapsed, missed);
    if (link.idleness.is_idle()) continue;
    const bool may_connect = !links_.spares_peers() || links_.dials(machine) ||
                             machine.lease.allows_extra_ping(environment_.now);
    if (link.connection == ConnectionState::none && may_connect) links_.connect(machine);
    knock_if_in_doubt(machine);
    watch_progress(machine, elapsed, missed);
    if (link.backs_off()) watch_damage(machine);
    if (link.connection == ConnectionState::up) watch_for_black_hole(machine, elapsed);
    if (link.connection == ConnectionState::up) watch_lanes(machine, elapsed);
    if (link.is_connected_or_parked()) probe_if_idle(machine, elapsed + missed);
  }
}

/// The Detector lets the lease of an idle link lapse. It starts again here, from the last tick.
/// After a post it never lapses, since promise 4 then times wildcards from any cut of the pair.
void LinkWatchdog::time_idleness(Machine& machine, Duration elapsed, Duration missed) {
  if (!directory_.is_large_job() || !directory_.in_job(machine.id) || machine.neighbour) return;
  Link& link = machine.link;
  const bool is_needed = link.has_had_post || link.is_timed() || link.probe.is_under_way ||
                         !machine.failures.entries().empty() || observer_.is_awaited(machine) ||
                         observer_.is_used_in_silence(machine);
  link.idleness.note_tick(link.stream.end() + link.received, is_needed, elapsed);
  if (link.is_in_use() && !machine.lease.held())
    machine.lease.start(environment_.now, environment_.now - elapsed - missed);
}

void LinkWatchdog::knock_if_in_doubt(Machine& machine) {
  Link& link = machine.link;
  const Instant now = environment_.now;
  if (const auto knocked_at = environment_.network.take_answered_knock(machine.id))
    link.knocks.note_answer(*knocked_at);
  if (links_.spares_peers() && link.stall.age() >= turn_interval && !may_be_behind(machine))
    ask_for_pong(machine);
  // A redial is heard also on a path that drops large packets, so a fresh one proves nothing.
  const bool is_first_try = !link.greeted && link.stall.dialled_at < turn_interval;
  const bool is_ripe = is_first_try || now - link.dialled_at >= turn_interval;
  if (is_ripe && (is_turn_ || !link.greeted) && waits_only_for_agent(machine)) {
    // The other kernel's acknowledgements take the place of knocks, so it is given more to answer.
    link.knocks.note_answer(now - memory_of_delay);
    link.knocks.note_caller(now - memory_of_delay);
    return links_.owe_acknowledgement(machine, Urgency::awaited);
  }
  const bool is_silent = machine.lease.suspect(now);
  // The other end may have a stall, and can't say so in time for the lull.
  const bool is_in_doubt = link.stall.age() >= Knocks::interval ||
                           link.black_hole.waited() >= Knocks::interval / 2 ||
                           (is_silent && links_.dials(machine));
  if (!is_in_doubt || !link.knocks.are_due(now)) return;
  if (links_.spares_peers() && (is_silent || !is_turn_)) return;
  const Duration round_trip = likely_round_trip(machine, directory_);
  if (is_silent && round_trip < shortest_trip_to_knock_in_silence) return;
  const Duration usual_wait = std::max(round_trip, machine.lease.round_trip_with_queues());
  environment_.network.knock(machine.id,
                             {.address = machine.agent_id.address,
                              .greeting = links_.greeting_for(machine, wire::Purpose::knock),
                              .at = now,
                              .patience = at_most(300ms) + 3 * usual_wait / 2});
}

/// Errors may be waiting for a roster that has changed, unless they have come without it, or will
/// by an eviction. And a path that passes nothing but knocks must not hang the stream, unless cuts
/// explain that.
bool LinkWatchdog::is_excused_by_knocks(const Machine& machine) const {
  const Link& link = machine.link;
  const auto is_lost = [](const Member& member) { return member.lost != Cause::none; };
  const bool knows_of_losses = links_.spares_peers() && (!machine.failures.entries().empty() ||
                                                         machine.members.any_of(is_lost));
  return link.knocks.since_proof(environment_.now, links_.dials(machine)) < stall_limit &&
         !link.knocks.are_overruled(environment_.now) &&
         !(link.state == LinkState::opening && machine.gossip.roster_changed && !knows_of_losses) &&
         link.stall.unexplained() < timing::longest_lane_stall;
}

void LinkWatchdog::watch_damage(Machine& machine) {
  const Link& link = machine.link;
  if (!link.stream_damage.is_a_cut() && !link.lane_damage.is_a_cut())
    return links_.reconnect(machine);
  links_.give_up(machine, Evidence::no_connection);
  observer_.link_needs_ping(machine);
}

void LinkWatchdog::watch_for_black_hole(Machine& machine, Duration elapsed) {
  Link& link = machine.link;
  if (!link.black_hole.is_watching()) return;
  const Instant answered_for = machine.gossip.answered_for;
  const bool is_new = std::exchange(link.answered_at_tick, answered_for) != answered_for;
  link.black_hole.sample(environment_.network.large_packets_are_stuck(machine.id), elapsed,
                         is_new && link.black_hole.wants_pongs(), machine.lease.round_trip());
  if (link.black_hole.has_found_one() &&
      link.knocks.since_answer(environment_.now) >= timing::longest_path_fault) {
    links_.give_up(machine, Evidence::black_hole);
    observer_.link_needs_ping(machine);
  } else if (link.black_hole.wants_pongs()) {
    ask_for_pong(machine);
  }
}

/// Only the sender can tell that one lane is dead while the others go on.
void LinkWatchdog::watch_lanes(Machine& machine, Duration elapsed) {
  const Duration stuck_for = environment_.network.time_stuck_lanes(machine.id, elapsed);
  machine.link.black_hole.note_stall(std::max(stuck_for, machine.link.stall.length));
  if (calls_for_padding(machine, stuck_for, elapsed)) {
    pad_stream(machine.link,
               stuck_for + std::min<Duration>(5 * machine.lease.round_trip(), at_most(2s)));
    links_.list(machine);
  }
  if (machine.has_long_link() &&
      pad_early(machine, environment_.network.lanes_silent_for(machine.id), elapsed))
    links_.list(machine);
  if (stuck_for >= Stall::first_redial && machine.lease.fresh(environment_.now))
    links_.replace_stuck_lanes(machine);
}

void LinkWatchdog::ask_for_pong(Machine& machine) {
  if (machine.lease.allows_extra_ping(environment_.now)) observer_.link_needs_ping(machine);
}

/// True once a pong shows that the path has been open since a dial went unheard. Tries at fixed
/// times, the network's own among them, could all fall into cuts.
bool LinkWatchdog::dial_was_swallowed(Machine& machine) {
  const Instant overdue_at =
      machine.link.dialled_at + dial_patience + 2 * machine.lease.round_trip();
  if (environment_.now < overdue_at || !environment_.network.dial_is_unheard(machine.id))
    return false;
  if (machine.gossip.answered_for >= overdue_at) return true;
  ask_for_pong(machine);
  return false;
}

void LinkWatchdog::probe_if_idle(Machine& machine, Duration gap) {
  Link& link = machine.link;
  const bool rarely = directory_.met().size() > few_machines &&
                      machine.lease.round_trip() <= longest_trip_for_rare_probes;
  const auto overdue =
      link.probe.falls_due(link.received, gap, rarely ? Probe::long_interval : Probe::interval);
  if (!overdue || link.probe.is_under_way || link.is_timed() || !observer_.is_awaited(machine))
    return;
  link.probe.is_under_way = true;
  link.probe.start_over();
  link.stall = {.missed = *overdue, .began_at = environment_.now};
  links_.owe_acknowledgement(machine, Urgency::awaited);
}

/// Acknowledgements may follow it so closely that one of them is always under way.
bool LinkWatchdog::probe_is_undelivered(Machine& machine) {
  Link& link = machine.link;
  if (link.connection != ConnectionState::up) return true;
  const Carried carried = environment_.network.carried_in_stream(machine.id);
  return !link.probe.sees_delivery(carried.delivered) &&
         (carried.has_undelivered || !link.stream.unsent().empty());
}

/// Whether part of a frame has been delivered, or of one that the acknowledgement may be behind.
/// Once all has been delivered, only the way back matters, which may be backing off by
/// itself.
bool LinkWatchdog::stream_crawls(Machine& machine) {
  Link& link = machine.link;
  if (link.connection != ConnectionState::up) return false;
  const Carried carried = environment_.network.carried_in_stream(machine.id);
  const bool has_received = link.inward.rises_to(carried.received);
  const bool has_delivered = link.outward.rises_to(carried.delivered);
  // On a new connection, a few bytes may only be waiting for their first round trip.
  const bool just_sent =
      environment_.now - link.connected_at < machine.time_to_mend() &&
      link.stream.end() - link.stream.acknowledged() <= ByteProgress::handshake_bytes;
  if (!carried.has_undelivered || (just_sent && has_received)) return has_received;
  // Behind a full queue, an end that sends a little now and then always has some of it undelivered.
  return has_delivered || (has_received && link.outward.trickles());
}

void LinkWatchdog::time_stall(Machine& machine, Duration elapsed, Duration missed) {
  Link& link = machine.link;
  const std::uint64_t acknowledged = link.stream.acknowledged();
  const bool advanced = std::exchange(link.acknowledged_at_tick, acknowledged) != acknowledged;
  if (link.probe.is_under_way && (advanced || !probe_is_undelivered(machine))) {
    // What has been sent behind the probe does not share its early start.
    link.probe.is_under_way = false;
    link.stall.missed = {};
  }
  if (advanced || !(link.is_timed() || link.probe.is_under_way)) {
    link.stall = {.next_redial = patience_after_progress(machine, environment_.now)};
    link.unacknowledged_for = {};
    link.outward.note_success();
    link.inward.note_success();
    return;
  }
  // The first look compares with an old count, which must not shorten a stall that is carried over.
  if (stream_crawls(machine) && link.unacknowledged_for > 0ns) link.stall = {};
  link.unacknowledged_for += elapsed;
  link.stall.lengthen(environment_.now, elapsed, missed);
  make_up_for_pause(machine, missed);
}

/// An agent that keeps up and answers pings at once would answer its stream too. So its path is
/// tried as in a small job, which finds a filter that leaves this end's connection looking sound.
bool LinkWatchdog::may_be_behind(const Machine& machine) const {
  return links_.spares_peers() && !machine.lease.has_been_prompt(environment_.now, memory_of_delay);
}

/// Among many machines, neither a knock nor a new connection is tried then, as both would wait too.
bool LinkWatchdog::waits_only_for_agent(const Machine& machine) {
  const Link& link = machine.link;
  if (link.stall.age() < turn_interval || !links_.spares_peers()) return false;
  // A dialler that has been asked for a first connection times it from the same moment as this end.
  // It times a later one from when it hears of the need.
  if (link.connection != ConnectionState::up && link.connection != ConnectionState::dialling) {
    return (!link.greeted || may_be_behind(machine)) && !links_.dials(machine) &&
           environment_.now - machine.gossip.answered_for <= link.stall.age();
  }
  if (!may_be_behind(machine)) return false;
  if (link.connection == ConnectionState::up)
    return !environment_.network.carried_in_stream(machine.id).has_undelivered;
  return !environment_.network.dial_is_unheard(machine.id) &&
         !environment_.network.carried_in_stream(machine.id).backs_off;
}

/// After a cut, a stream backs off for longer than a lease. A fresh connection doesn't.
void LinkWatchdog::watch_progress(Machine& machine, Duration elapsed, Duration missed) {
  Link& link = machine.link;
  time_stall(machine, elapsed, missed);
  // The next cut may follow in half a second, so each lull has to be used. A dial that was made in
  // the silence has backed off, and the other side may have waited for much longer than this one.
  const bool dialling = link.connection == ConnectionState::dialling;
  if (machine.lease.suspect(environment_.now)) {
    Duration& next = link.stall.next_redial;
    const bool is_brought_forward = next > 0ns && next < Stall::first_redial;
    if (dialling || !is_brought_forward) next = dialling ? 0ns : Stall::first_redial.get();
    link.stall.note_silence();
  }
  const auto is_spared = [&] {
    if (link.stall.age() < turn_interval || link.stall.length >= 2 * stall_limit) return false;
    if (link.connection != ConnectionState::up) return waits_only_for_agent(machine);
    return may_be_behind(machine) && !environment_.network.carried_in_stream(machine.id).backs_off;
  };
  if (has_stalled_too_long(machine, directory_, environment_) && !is_excused_by_knocks(machine)) {
    links_.give_up(machine, Evidence::no_connection);
    // The other end may have no stall of its own, and then its errors wait for this heartbeat.
    observer_.link_needs_ping(machine);
  } else if (link.stream.overflows()) {
    links_.give_up(machine);
  } else if ((!is_spared() && is_due_for_redial(machine, environment_.now)) ||
             (dialling && dial_was_swallowed(machine))) {
    links_.disconnect(machine);
    links_.connect(machine);
  }
}

}  // namespace orrery::core
