#include "core/membership/detector.hpp"

#include <algorithm>

#include "core/membership/absence.hpp"
#include "core/membership/failed_members.hpp"

namespace orrery::core {
namespace {

/// A suspicion begins a second into a lease, so it takes two more repeats to last that long.
constexpr TimeLimit news_after_loss = 2 * timing::news_interval;
constexpr std::size_t introducers = 3;
/// Optional pings are answered at this rate, after a burst.
constexpr std::size_t optional_pongs_in_a_tick = 32;
constexpr std::size_t burst_of_optional_pongs = 512;
/// Of more lost machines than this, only so many are asked after in each `news_interval`.
constexpr std::size_t lost_machines_asked_after = 32;
constexpr TimeLimit lost_retry_interval = at_most(250ms);
constexpr TimeLimit restart_retry_interval = at_most(1s);
constexpr std::size_t ticks_in_a_second = 1s / tick_interval.usual();
/// On an idle link.
constexpr std::size_t seconds_between_round_trips = 16;

/// A post may have begun to open the link, but the roster has been due `since` an earlier time.
void backdate_opening(Link& link, Instant now, Instant since) {
  if (link.state != LinkState::opening || since >= now) return;
  Stall& stall = link.stall;
  stall.missed = std::max(stall.missed, now - since - stall.length);
  stall.began_at = now;
  if (stall.missed >= Lease::suspicion_age) stall.note_silence();
}

/// A successor may be met before the news of its predecessor's leavers has come, or has been passed
/// on. So it tells of them itself, in the pong that introduces it.
void add_leavers(std::vector<wire::Notice>& notices, const Machine& self,
                 const std::vector<wire::Notice>& ranks) {
  self.departures.ended_tenures().for_each([&](SlotRange range, std::uint16_t tenure) {
    if (notices.size() < wire::notices_per_heartbeat)
      notices.push_back(notice_of_tenure(range, tenure, self.agent_id));
  });
  for (const wire::Notice& notice : ranks) {
    if (notices.size() < wire::notices_per_heartbeat) notices.push_back(notice);
  }
}

void settle_departures(DepartureNews& news, Machine& machine, const wire::AgentId& successor,
                       ByteView notices) {
  const bool is_next = successor.shares_ledger_with(machine.agent_id) &&
                       successor.replacements == machine.agent_id.replacements + 1;
  while (auto notice = take<wire::Notice>(notices)) {
    const wire::AgentId subject = std::exchange(notice->subject, machine.agent_id);
    if (!is_next || !subject.shares_ledger_with(successor)) continue;
    if (notice->kind == wire::NoticeKind::ended_tenures && subject == successor) {
      news.hear_of_tenures(machine, *notice);
    } else if (notice->kind == wire::NoticeKind::departures &&
               subject.replacements == machine.agent_id.replacements) {
      news.hear(machine, *notice);
    }
  }
  news.tell_neighbours(machine);
}

bool has_overdue_member(const Machine& machine) {
  return std::ranges::any_of(machine.failures.entries(), [](const FailureList::Entry& entry) {
    return entry.failure.state == wire::MemberState::present;
  });
}

/// Visits the other engines of that one's agent.
void for_each_sibling(Directory& directory, wire::MachineId engine, auto visit) {
  const wire::EngineMap engines = directory.engines();
  for (std::size_t index = 0; engines.covers(engine) && index < engines.per_machine(); ++index) {
    const wire::MachineId id = engines.engine(engines.machine_of(engine), index);
    if (id != engine) visit(directory[id]);
  }
}

/// A cut parts whole machines. So if the path to one engine is in doubt, each engine here has to
/// look at each one there. This tells the others, and has this one `look` at the rest.
void share_doubt(Directory& directory, HeartbeatWriter& writer, const Machine& suspect, auto look) {
  if (directory.is_sibling(suspect.id)) return;
  for_each_sibling(directory, directory.self().id, [&](const Machine& sibling) {
    writer.tell(sibling.id,
                {.kind = wire::NoticeKind::look, .overdue = 1, .subject = suspect.agent_id});
  });
  for_each_sibling(directory, suspect.id, look);
}

}  // namespace

Detector::Detector(Environment& environment, Directory& directory, Links& links)
    : environment_(environment),
      directory_(directory),
      links_(links),
      neighbourhood_(directory.job_size()),
      optional_pongs_(burst_of_optional_pongs) {
  neighbourhood_.for_each_neighbour(directory_.self().id, [&](wire::MachineId id) {
    directory_[id].neighbour = true;
    neighbours_.push_back(&directory_[id]);
  });
  // A successor's table is hearsay, and nobody has heard of the successor yet.
  if (!directory_.self().agent_id.original()) directory_.meet_whole_job();
  for (Machine* machine : directory_.met()) {
    if (directory_.is_self(*machine)) continue;
    machine->lease.start(environment_.now);
    machine->gossip.needs_own_pong = true;
  }
}

void Detector::receive(ByteView datagram) {
  const auto heartbeat = take<wire::Heartbeat>(datagram);
  if (!heartbeat) return;
  const std::size_t failure_bytes = heartbeat->failures * sizeof(wire::Failure);
  if (failure_bytes > datagram.size()) return;
  const ByteView failures = datagram.first(failure_bytes);
  datagram = datagram.subspan(failure_bytes);
  const wire::AgentId& own = directory_.self().agent_id;
  if (heartbeat->sender.job != own.job && heartbeat->wanted != own.incarnation &&
      (heartbeat->stamp & wire::leaseless_stamp) != 0) {
    // It has just woken, and would take the start that it knows here for one that is suspended.
    return heartbeat_writer_.send_with(
        heartbeat->sender.address,
        {.sender = own, .wanted = heartbeat->sender.incarnation, .pong = heartbeat->stamp}, {});
  }
  if (heartbeat->sender.job != own.job && (heartbeat->pong & wire::leaseless_stamp) != 0) return;
  if (heartbeat->sender.job != own.job && !directory_.is_of_this_post(heartbeat->wanted)) return;
  if (heartbeat->sender.job != own.job &&
      departure_news_.hear_from_stranger(heartbeat->sender, datagram))
    return;
  if (heartbeat->sender.job == own.job) {
    heartbeat_writer_.hear_job_age(heartbeat->job_age);
    local_health_.note_heartbeat(environment_.now - heartbeat_writer_.sending_time(*heartbeat));
    if (liveness_gossip_.receive(*heartbeat, datagram)) return;
    incarnation_order_.look_for_successor(*heartbeat, datagram);
  }
  Machine* machine = directory_.place_of(heartbeat->sender);
  if (machine == nullptr || directory_.is_self(*machine)) return;
  const bool known = heartbeat->sender == machine->agent_id;
  if (heartbeat->sender.succeeds(machine->agent_id) && directory_.in_job(machine->id))
    settle_departures(departure_news_, *machine, heartbeat->sender, datagram);
  if (!incarnation_order_.settle_identity(*machine, *heartbeat)) return;
  // Its predecessor is lost, which those who can't hear the successor have to find out themselves.
  if (!known && machine->neighbour) news_flood_.announce_suspicion(*machine, false);
  check_own_clock(*machine, *heartbeat);
  hear(*machine, *heartbeat, failures);
  const Instant sent_at = heartbeat_writer_.sending_time(*heartbeat);
  while (const auto notice = take<wire::Notice>(datagram))
    hear(*machine, *notice, sent_at, heartbeat->pong != 0);
  termination_.count_finished();
}

void Detector::tick() {
  ++ticks_;
  local_health_.note_tick();
  heartbeat_writer_.tidings.is_behind = local_health_.is_behind();
  optional_pongs_.refill(optional_pongs_in_a_tick, burst_of_optional_pongs);
  make_up_for_pause();
  tick_gossip();
  give_up_expired();
  std::size_t lost = 0;
  std::size_t essential_leases = 0;
  std::size_t unheard = 0;
  for (std::size_t index = 0; index < directory_.met().size(); ++index) {
    Machine& machine = *directory_.met()[index];
    if (wants_early_renewal(machine)) heartbeat_writer_.ping_unhurriedly(machine);
    if (machine.is_calm(environment_.now)) continue;
    if (machine.lease.held()) watch(machine);
    if (!machine.failures.entries().empty()) {
      evict_failed_members(links_, machine, environment_.now);
      links_.hasten_errors_of_stop(machine, machine.failures.entries());
    }
    if (machine.link.state == LinkState::lost) {
      ++lost;
    } else if (machine.lease.held() && !machine.accepts_hearsay()) {
      ++essential_leases;
    }
    if (!directory_.in_job(machine.id)) continue;
    stand_in_for(machine);
    if (machine.lease.ignored()) ++unheard;
  }
  reunion_turns_.advance(lost, local_health_.is_behind());
  lost_ = lost;
  heartbeat_writer_.send_waiting_pings(essential_leases);

  const bool isolated = may_miss_news(unheard);
  if (isolated && !isolated_) look_at_everyone();
  isolated_ = isolated;

  news_flood_.tick();
  departure_news_.tick();
  incarnation_order_.tick();
  if (unheard > 0) incarnation_order_.search_for_moved_machines();
  termination_.tick();
}

void Detector::flush() {
  for (const auto& [id, ping] : stale_pings_) {
    if (ping.sender == directory_[id].agent_id) answer(directory_[id], ping);
  }
  stale_pings_.clear();
  heartbeat_writer_.flush();
}

void Detector::finish() {
  departure_news_.tell_strangers();
  termination_.finish();
}

void Detector::check_own_clock(const Machine& machine, const wire::Heartbeat& heartbeat) {
  const Duration missed =
      machine.clock.time_missed(environment_.clock, environment_.now, heartbeat.uptime_ms);
  if (missed == 0ns) return;
  environment_.clock.skip(environment_.now, missed);
  environment_.now += missed;
}

void Detector::hear(Machine& machine, const wire::Heartbeat& heartbeat, ByteView failures) {
  Link& link = machine.link;
  machine.gossip.heard_at = environment_.now;
  if (heartbeat.is_behind != 0 || local_health_.is_behind())
    machine.lease.note_delay(environment_.now);
  if (heartbeat.epoch > link.epoch || (heartbeat.stamp != 0 && heartbeat.pong != 0)) {
    machine.gossip.doubted_us_at = environment_.now;
  }
  if (heartbeat.epoch > link.epoch) follow_into_epoch(machine, heartbeat);
  termination_.hear(machine, heartbeat);
  departure_news_.hear_pong(machine, heartbeat.pong);
  machine.gossip.roster_changed |= heartbeat.roster_changed != 0;

  // An agent that answered each ping of a long queue would never get to its end.
  const bool is_stale =
      directory_.is_large_job() && (heartbeat.stamp & wire::leaseless_stamp) == 0 &&
      environment_.now - heartbeat_writer_.sending_time(heartbeat) >= Lease::brisk_interval;
  if (heartbeat.stamp != 0 && is_stale) {
    stale_pings_[machine.id] = heartbeat;
  } else if (heartbeat.stamp != 0) {
    answer(machine, heartbeat);
  }
  if (heartbeat.epoch != link.epoch) return;
  Instant roster_wanted_at = roster_wanted_since(machine);
  // The other end may leave the timing of a first connection to this one.
  if (heartbeat.wants_connection > 1 && !link.greeted && link.state != LinkState::lost) {
    const Duration waited = (heartbeat.wants_connection - 1) * wire::waiting_unit;
    roster_wanted_at = std::min(roster_wanted_at, environment_.now - waited);
  }
  if (const auto pinged_at = heartbeat_writer_.ping_time(heartbeat.pong))
    confirm(machine, *pinged_at, heartbeat, failures);

  // Rosters travel only in streams, which keep them in order with messages.
  if (heartbeat.wants_connection != 0 ||
      (heartbeat.roster_changed != 0 && directory_.in_job(machine.id))) {
    backdate_opening(link, environment_.now, roster_wanted_at);
    links_.want(machine, roster_wanted_at);
  }
  const bool half_open = heartbeat.wants_connection != 0 &&
                         link.connection != ConnectionState::none &&
                         heartbeat.connection == link.connection_number;
  if (!half_open) return;
  links_.reconnect(machine);
  // The machine has dropped the connection, perhaps after waiting through a silence.
  link.stall.note_silence();
}

void Detector::answer(Machine& machine, const wire::Heartbeat& ping) {
  // One table answers for this machine to any number of others.
  if (ping.optional != 0 && liveness_gossip_.vouches_for_self() && !optional_pongs_.take())
    return liveness_gossip_.start();
  wire::Heartbeat pong = heartbeat_writer_.heartbeat_for(machine);
  pong.pong = ping.stamp;
  pong.unhurried = ping.unhurried;
  // A sign of life from a silent machine is the moment to ping it in turn.
  const bool doubted = machine.is_silent(environment_.now);
  // At leisure, one exchange of three datagrams renews the leases at both ends.
  const bool ageing = machine.leased_at_leisure() && machine.lease.ageing(environment_.now);
  if ((doubted || ageing) && ping.pong == 0) pong.stamp = heartbeat_writer_.stamp();
  std::vector<wire::Notice> notices;
  if (machine.neighbour) notices = news_flood_.reminders();
  if (directory_.self().agent_id.replacements > 0 && machine.link.state != LinkState::open)
    add_leavers(notices, directory_.self(), departure_news_.inherited_notices_for(machine));
  heartbeat_writer_.send(machine.agent_id.address, pong, notices);
}

/// The machine has given this one up. If that may be for a pause here, only a pong tells a sound
/// machine from one that hears nothing, so it gets the time for one.
void Detector::follow_into_epoch(Machine& machine, const wire::Heartbeat& heartbeat) {
  if (heartbeat.black_hole != 0)
    return links_.give_up(machine, Evidence::black_hole, heartbeat.epoch);
  if (heartbeat.stalled != 0)
    return links_.give_up(machine, Evidence::no_connection, heartbeat.epoch);
  if (heartbeat.pong == 0 && machine.link.state != LinkState::lost &&
      machine.gossip.answered_for < environment_.clock.woke_at()) {
    if (has_time_to_answer(machine, directory_, environment_)) {
      if (machine.lease.allows_extra_ping(environment_.now)) heartbeat_writer_.ping(machine);
      return;
    }
    machine.gossip.found_deaf_at = environment_.now;
  }
  links_.give_up(machine, Evidence::told, heartbeat.epoch);
}

/// A restarted agent has missed the news of all earlier failures, and pongs no longer list them.
/// So a roster of its own job that it first hears of has been due since its start.
Instant Detector::roster_wanted_since(const Machine& machine) const {
  if (!directory_.in_job(machine.id)) return environment_.now;
  const bool first_word =
      machine.gossip.answered_for < started_at_ && machine.link.state != LinkState::lost;
  return first_word && !directory_.self().agent_id.original() ? started_at_ : environment_.now;
}

void Detector::confirm(Machine& machine, Instant pinged_at, const wire::Heartbeat& pong,
                       ByteView failures) {
  // A repeat, or the pong of a replayed ping, must not undo what the first has said.
  if (pinged_at <= machine.gossip.answered_for) return;
  if (!machine.failures.add_part(environment_.now, pinged_at, pong, failures)) return;
  machine.gossip.answered_for = pinged_at;
  machine.link.idleness.peer_may_be_idle = pong.may_become_idle != 0;
  if (!environment_.clock.has_skipped_since(pinged_at))
    machine.clock.compare(environment_.clock, pinged_at, pong.uptime_ms);
  if (pong.unhurried == 0) machine.lease.note_round_trip(pinged_at, environment_.now);
  // A prompt pong after an unanswered ping shows a cut that has ended, and not a slow host.
  const bool prompt = environment_.now - pinged_at < Lease::retry_interval;
  if (prompt && machine.lease.ignored()) note_lull(machine.link);
  const Duration silence = pong.silence_ms * wire::age_unit;
  machine.lease.confirm(pinged_at, silence);
  machine.has_silent_member = silence >= timing::notable_silence || has_overdue_member(machine);
  const bool is_in_tables = liveness_gossip_.note_pong(machine, pong, pinged_at);
  if (environment_.now - pinged_at >= Lease::suspicion_age) return;
  // A pong that asks in turn may be from a machine that has yet to take this start for the present
  // one.
  const bool may_not_know_us = pong.stamp != 0 && !directory_.self().agent_id.original();
  machine.gossip.needs_own_pong = may_not_know_us;
  if (machine.link.state == LinkState::lost) reunite(machine, pong, is_in_tables);
  // The lease is all that will tell of that member's loss, if the machine fails before it can.
  if (machine.has_silent_member) return;
  if (!may_not_know_us && may_stop_watching(machine, is_in_tables)) machine.lease.stop();
  if (machine.leased_at_leisure()) machine.lease.prolong(pinged_at);
}

/// After a mass failure, a link for each return would connect every machine to every other for
/// good.
void Detector::reunite(Machine& machine, const wire::Heartbeat& pong, bool is_as_presumed) {
  // Unlike a rank, a further endpoint that has left gets no successor.
  const auto has_history = [&](SlotRange range, const Member& member) {
    if (member.state == wire::MemberState::left)
      return directory_.is_rank({machine.id, range.first});
    return member.state != wire::MemberState::unknown &&
           (member.state != wire::MemberState::present || member.vouched || member.foretold);
  };
  const bool is_all_announced =
      directory_.is_large_job() || machine.members.size() <= directory_.ranks_on(machine.id);
  const bool needs_no_roster = is_as_presumed && !machine.neighbour && !machine.link.was_wanted &&
                               pong.wants_connection == 0 && is_all_announced &&
                               !machine.members.find_run(has_history);
  needs_no_roster ? links_.restore_dormant(machine) : links_.open(machine);
}

/// For a machine that is known to be well: whether its next failure would be found without a lease.
bool Detector::may_stop_watching(const Machine& machine, bool is_in_tables) const {
  if (!machine.link.is_unused() || machine.neighbour) return false;
  // After a long silence its neighbours may have given it up, and would not report the next.
  if (environment_.now - machine.gossip.raised_at < news_lifetime) return false;
  if (liveness_gossip_.is_on() && !is_in_tables) return false;
  return liveness_gossip_.replaces_floods() ||
         (!isolated_ && !neighbourhood_.unwatched(machine.id));
}

void Detector::note_lull(Link& link) {
  if (link.connection == ConnectionState::dialling) link.stall.note_silence();
  if (link.state != LinkState::lost) reunion_turns_.note_lull();
}

void Detector::hear(Machine& sender, const wire::Notice& notice, Instant sent_at, bool reminder) {
  if (notice.subject.job != directory_.self().agent_id.job) return;
  Machine* subject = directory_.place_of(notice.subject);
  if (subject == nullptr || directory_.is_self(*subject)) return;
  const auto look = [this](Machine& engine) { look_at(engine, true); };
  switch (notice.kind) {
    case wire::NoticeKind::look:
      if (notice.hops_left == 0 && notice.overdue != 0 && directory_.is_sibling(sender.id))
        for_each_sibling(directory_, subject->id, look);
      [[fallthrough]];
    case wire::NoticeKind::warning: return hear_look(*subject, notice, sent_at, reminder);
    case wire::NoticeKind::departures: return departure_news_.hear(*subject, notice);
    case wire::NoticeKind::ended_tenures: return departure_news_.hear_of_tenures(*subject, notice);
    case wire::NoticeKind::introduce:
      return heartbeat_writer_.tell(subject->id, {.kind = wire::NoticeKind::introduction,
                                                  .version = notice.version,
                                                  .subject = sender.agent_id});
    case wire::NoticeKind::introduction: {
      const auto age = static_cast<std::int32_t>(stamp_of(environment_.now) - notice.version);
      Instant& first = subject->gossip.first_contact_at;
      first = std::min(first, environment_.now - std::max(age, 0) * 1ms);
      share_doubt(directory_, heartbeat_writer_, *subject, look);
      return hear_look(*subject, {.subject = notice.subject}, sent_at, reminder);
    }
    case wire::NoticeKind::ask_for_agent_id:
      if (subject->agent_id.succeeds(notice.subject) && subject->link.state != LinkState::lost) {
        heartbeat_writer_.tell(sender.id,
                               {.kind = wire::NoticeKind::look, .subject = subject->agent_id});
      }
      return;
  }
}

void Detector::hear_look(Machine& subject, const wire::Notice& notice, Instant sent_at,
                         bool reminder) {
  if (NewsFlood::is_duplicate(subject, notice, sent_at, reminder)) return;
  if (notice.subject.succeeds(subject.agent_id))
    incarnation_order_.ping_claimant(notice.subject, 0);
  const bool suspicion = notice.hops_left > 0 && notice.version == 0;
  const bool is_about_silence =
      notice.subject.original() && (suspicion || notice.kind == wire::NoticeKind::warning);
  if (is_about_silence && liveness_gossip_.replaces_floods()) {
    // The tables don't tell of departures, so those still need the flood.
    if (subject.departures.empty()) return;
  } else {
    subject.gossip.needs_own_pong |= !is_about_silence;
    // A suspicion adds nothing to a lease that is being kept. Other news needs a fresh answer.
    if (!suspicion || !subject.lease.held())
      look_at(subject, notice.overdue != 0, environment_.inputs_since());
  }
  news_flood_.pass_on(subject, notice);
}

/// If so, every machine is watched. `unheard` of the job's machines ignore their pings.
bool Detector::may_miss_news(std::size_t unheard) const {
  // After a pause that stopped the clock, the neighbours' doubts are the only sign of it.
  const auto silent = std::ranges::count_if(neighbours_, [&](const Machine* machine) {
    return machine->is_silent(environment_.now) ||
           environment_.now - machine->gossip.doubted_us_at < timing::news_interval;
  });
  // A rack that is cut off still has most of its neighbours, but suspects much of the job.
  return 2 * silent > std::ssize(neighbours_) || 4 * unheard > directory_.job_size();
}

void Detector::look_at(Machine& machine, bool overdue, Instant since) {
  if (!machine.link.is_unused()) return;
  if (!machine.lease.held()) {
    overdue ? machine.lease.start_in_a_hurry(environment_.now, since)
            : machine.lease.start(environment_.now, since);
  }
  heartbeat_writer_.ping(machine);
}

void Detector::look_at_everyone(Instant since) {
  // One machine that is late costs the job less this way than by gossip. It pings each about four
  // times.
  if (liveness_gossip_.is_on() || 4 * directory_.job_size() > PingLimiter::burst)
    return liveness_gossip_.start(since);
  for (std::size_t distance = 1; distance < directory_.job_size(); ++distance) {
    look_at(directory_[directory_.after_self(distance)], true, since);
  }
}

/// A paused agent may have missed any news. So it takes a lease on every machine, and dates that
/// from when it last heard from a neighbour, as if it had held the lease all along.
void Detector::make_up_for_pause() {
  const AgentClock& clock = environment_.clock;
  if (clock.woke_at() - clock.paused_at() < Lease::suspicion_age) return;
  if (std::exchange(last_pause_made_up_for_, clock.woke_at()) == clock.woke_at()) return;
  Instant in_touch_at = clock.paused_at() - Lease::suspicion_age;
  for (const Machine* neighbour : neighbours_)
    in_touch_at = std::max(in_touch_at, neighbour->gossip.answered_for);
  look_at_everyone(std::min(in_touch_at, clock.paused_at()));
}

/// A silent machine brings no news of its neighbours. One that has few others left is watched here.
void Detector::stand_in_for(Machine& machine) {
  const bool silent = machine.is_silent(environment_.now);
  if (std::exchange(machine.gossip.counted_silent, silent) == silent) return;
  neighbourhood_.note_silence(machine.id, silent);
  if (liveness_gossip_.is_on()) return;
  neighbourhood_.for_each_neighbour(machine.id,
                                    [&](wire::MachineId id) { look_at_if_unwatched(id); });
}

void Detector::look_at_if_unwatched(wire::MachineId id) {
  if (neighbourhood_.unwatched(id) && !directory_[id].lease.held()) look_at(directory_[id], true);
}

/// Gossip goes on for as long as the pings are over their limit, or floods might not arrive.
void Detector::tick_gossip() {
  if (heartbeat_writer_.has_too_many_suspects() || (isolated_ && liveness_gossip_.is_on()))
    liveness_gossip_.start();
  const bool has_ended = liveness_gossip_.tick();
  for (std::size_t distance = 1; has_ended && distance < directory_.job_size(); ++distance)
    look_at_if_unwatched(directory_.after_self(distance));
}

/// An idle link's leases are renewed just before they are due, by heartbeats that wait for the
/// ticks at both ends and so wake nobody. If that fails, they come due as if it had never been
/// tried.
bool Detector::wants_early_renewal(const Machine& machine) const {
  // This is the last tick that leaves one for the ping, and one for the pong.
  const Duration left = Lease::renewal_interval - machine.lease.age(environment_.now);
  if (left <= 2 * tick_interval || left > 3 * tick_interval) return false;
  const bool idle = machine.leased_at_leisure() && machine.link.quiet_ticks >= ticks_in_a_second;
  // One exchange serves both ends. This picks one of them, and each machine for half of its links.
  const std::uint64_t own = directory_.self().agent_id.incarnation.value;
  const std::uint64_t other = machine.agent_id.incarnation.value;
  const bool leads = (own < other) == ((own ^ other) % 2 == 0);
  // Only a renewal that has come due measures the round trip.
  const bool measures =
      (ticks_ / ticks_in_a_second + machine.id.value) % seconds_between_round_trips == 0;
  return idle && leads && !measures;
}

/// The job's age at that time, for an introduction.
std::uint32_t Detector::stamp_of(Instant time) const {
  return static_cast<std::uint32_t>((job_age() - (environment_.now - time)) / 1ms);
}

/// While others have answers from the machine, only the path is in doubt. An error for that is due
/// from the last answer or the first post, so it can wait longer than a lease.
bool Detector::is_only_slow(const Machine& machine) const {
  const Gossip& gossip = machine.gossip;
  if (gossip.first_contact_at == Instant::max() || machine.has_silent_member) return false;
  const Instant in_doubt_since = std::max(gossip.answered_for, gossip.first_contact_at);
  return environment_.now < in_doubt_since + timing::last_resort &&
         liveness_gossip_.vouches_for(machine);
}

/// One cut may end hundreds of leases in a tick.
void Detector::give_up_expired() {
  const Instant now = environment_.now;
  if (environment_.clock.has_just_skipped(now)) return;
  std::vector<Machine*> expired;
  for (Machine* machine : directory_.met()) {
    const Lease& lease = machine->lease;
    if (!lease.held() || !lease.expired(now) || machine->link.state == LinkState::lost) continue;
    liveness_gossip_.renew(*machine);
    if (!lease.expired(now) || local_health_.excuses(*machine) || is_only_slow(*machine) ||
        has_time_to_answer(*machine, directory_, environment_)) {
      continue;
    }
    machine->gossip.expired_at = now;
    expired.push_back(machine);
  }
  if (!expired.empty()) links_.give_up(expired);
}

void Detector::watch(Machine& machine) {
  const Instant now = environment_.now;
  const bool lost = machine.link.state == LinkState::lost;
  if (lost && !directory_.in_job(machine.id) && !machine.has_live_members()) {
    return await_restarts(machine);
  }
  // At the job's end, a lease also asks whether the machine has finished, which no table says.
  if (liveness_gossip_.is_on() && machine.accepts_hearsay() && !termination_.has_finished()) {
    liveness_gossip_.renew(machine);
    if (!machine.lease.due(now) && liveness_gossip_.replaces_floods() &&
        may_stop_watching(machine, true)) {
      return machine.lease.stop();
    }
  }
  // No news of it has come, so the tables may show that it is alive.
  if (directory_.is_large_job() && machine.link.state == LinkState::opening &&
      machine.gossip.answered_for < started_at_ && machine.lease.age(now) >= timing::overdue_age &&
      now - machine.gossip.forwarded_at >= news_lifetime && directory_.in_job(machine.id)) {
    liveness_gossip_.start();
  }
  const bool watcher = machine.neighbour || machine.link.is_in_use();
  const Duration retry = lost ? lost_retry_interval.get() : machine.lease.retry_after(now, watcher);
  const bool has_turn = lost && !machine.neighbour
                            ? machine.lease.due(now) && reunion_turns_.has_turn(machine.id)
                            : machine.lease.wants_ping(now, retry);
  if (has_turn) heartbeat_writer_.ping(machine);
  // One who was only told to look has little to add, and there are many of those.
  const bool concerned = watcher || lost || machine.lease.age(now) >= timing::overdue_age;
  if (concerned && machine.lease.suspect(now) && directory_.in_job(machine.id) &&
      now - machine.gossip.raised_at >= timing::news_interval) {
    raise_suspicion(machine);
  }
}

/// For a lost machine of another job. Only it can tell that a dead rank of its has a successor, and
/// it may think the same of this machine's.
void Detector::await_restarts(Machine& machine) {
  const auto may_restart = [](const Member& member) {
    return member.state == wire::MemberState::dead || member.successor_due;
  };
  if (!machine.members.any_of(may_restart)) {
    machine.lease.stop();
  } else if (machine.lease.wants_ping(environment_.now, restart_retry_interval)) {
    heartbeat_writer_.ping(machine);
  }
}

void Detector::raise_suspicion(Machine& machine) {
  Gossip& gossip = machine.gossip;
  gossip.raised_at = environment_.now;
  const bool lost = machine.link.state == LinkState::lost;
  const bool in_tables = liveness_gossip_.replaces_floods() && machine.agent_id.original();
  const bool answers_others = in_tables && liveness_gossip_.has_recent_entry(machine.id);
  // Where there may be hundreds of links, the other end's own lease has to do.
  const bool knows_of_link = directory_.is_large_job() && machine.link.state == LinkState::open &&
                             !machine.link.idleness.peer_may_be_idle;
  if (lost) {
    // It may have a successor at another address, which has an old address for this machine.
    if (lost_ <= lost_machines_asked_after ||
        environment_.host.random() % lost_ < lost_machines_asked_after) {
      news_flood_.tell_some_neighbours(
          {.kind = wire::NoticeKind::ask_for_agent_id, .subject = machine.agent_id}, 1);
    }
  } else if (!machine.neighbour && !knows_of_link &&
             (!in_tables || (answers_others && !machine.accepts_hearsay()))) {
    // It may hold no lease on this machine, and so not know of the cut.
    news_flood_.tell_some_neighbours(
        {.kind = wire::NoticeKind::introduce,
         .version = stamp_of(std::min(gossip.first_contact_at, environment_.now)),
         .subject = machine.agent_id},
        introducers);
  }
  if (!lost && (machine.neighbour || machine.link.is_in_use()) && (!in_tables || answers_others)) {
    share_doubt(directory_, heartbeat_writer_, machine,
                [this](Machine& engine) { look_at(engine, true); });
  }
  // Under gossip a flood only has to bring the departures before the loss. So it waits until the
  // silence is no longer harmless, or a host that is merely slow would keep the job flooding.
  const bool is_long_silent = lost || machine.lease.age(environment_.now) >= timing::overdue_age;
  if (in_tables && (answers_others || machine.departures.empty() || !is_long_silent)) return;
  const bool news = !lost || environment_.now - gossip.expired_at <= news_after_loss;
  if (machine.neighbour && news && environment_.now - gossip.forwarded_at >= news_memory)
    news_flood_.announce_suspicion(machine, is_long_silent || machine.has_silent_member);
}

}  // namespace orrery::core
