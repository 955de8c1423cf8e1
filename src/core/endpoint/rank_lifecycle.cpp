#include "core/endpoint/rank_lifecycle.hpp"

namespace orrery::core {

using wire::MemberState;

namespace {

/// Machines without a lease on this one take one at each multiple of this. If they began only when
/// the rank is given up, or this machine is missed, they would report the loss too late.
constexpr TimeLimit forewarning = at_most(1100ms);

FailureList::Entry failure_of(const SlotState& seat, MemberState state, Instant silent_since) {
  const wire::MemberFrame& member = seat.member;
  return {
      {.slot = member.slot, .generation = member.generation, .life = member.life, .state = state},
      silent_since};
}

wire::MemberFrame as_told(const SlotState& seat, wire::MemberFrame frame) {
  if (seat.left_under_predecessor && frame.generation == wire::first_of_tenure(frame.generation))
    frame.state = MemberState::left_under_predecessor;
  return frame;
}

void name_leaver(wire::MemberFrame& frame, Incarnation leaver, Directory& directory) {
  frame.leaver = wire::in_other_slot(leaver, -frame.slot.value);
  for (const wire::AgentId& agent : directory.predecessors()) {
    if (wire::is_start_under(agent, leaver))
      frame.agents_since = directory.self().agent_id.replacements - agent.replacements;
  }
}

wire::DeathNoticeFrame death_notice_of(const wire::AgentId& agent,
                                       const wire::MemberFrame& member) {
  return {.slot = member.slot,
          .incarnation = wire::incarnation_of(agent, member.slot, member.generation),
          .seniority = wire::Seniority::under(agent, member.generation)};
}

void remember_leaver(SlotState& seat) {
  std::vector<wire::MemberFrame>& leavers = seat.earlier_leavers;
  wire::MemberFrame leaver = seat.member;
  leaver.state = MemberState::left_earlier;
  const bool follows_inherited_leave = seat.left_under_predecessor && leaver.generation == 1;
  if (!leavers.empty() && !follows_inherited_leave &&
      leavers.back().generation + 1 == leaver.generation &&
      leavers.back().life.value + 1 == leaver.life.value) {
    leaver.predecessors = leavers.back().predecessors + 1;
    leavers.pop_back();
  }
  leavers.push_back(leaver);
}

/// Writes one frame for consecutive slots that are alike.
class RosterWriter {
 public:
  explicit RosterWriter(Stream& stream) : stream_(stream) {}

  void add(SlotRange range, wire::MemberFrame frame) {
    frame.slot = {};
    if (range_ && range_->last + 1 == range.first && frame == frame_) {
      range_->last = range.last;
      return;
    }
    flush();
    range_ = range;
    frame_ = frame;
  }
  template <typename Frame>
  void append(const Frame& frame) {
    flush();
    stream_.append(frame);
  }

 private:
  void flush() {
    if (!range_) return;
    for (SlotRange rest = *std::exchange(range_, std::nullopt); rest.first <= rest.last;
         rest.first = frame_.slot + (frame_.slots_alike + 1)) {
      frame_.slot = rest.first;
      frame_.slots_alike = std::min<std::size_t>(rest.size() - 1, wire::slots_alike_limit);
      stream_.append(frame_);
    }
  }

  Stream& stream_;
  std::optional<SlotRange> range_;
  wire::MemberFrame frame_;
};

bool has_late_store_from(const Endpoint& endpoint, wire::MachineId machine) {
  return endpoint.has_late_store([&](wire::PeerId writer) { return writer.machine == machine; });
}

/// For a machine of another job. Its word of a leaver may have come in a datagram instead.
bool has_sent_roster(const Machine& machine) {
  return machine.members.find_run([&](SlotRange range, const Member& member) {
    for (; member.vouched && range.first <= range.last; ++range.first.value) {
      if (!machine.departures.has_left(range.first)) return true;
    }
    return false;
  });
}

}  // namespace

RankLifecycle::RankLifecycle(const EnginePart& common, Detector& detector, Ledger& ledger,
                             Holders holders)
    : EnginePart(common), detector_(detector), ledger_(ledger), holders_(holders) {
  while (endpoints_.seats().size() < directory_.ranks_on(directory_.self().id)) add_seat();
}

void RankLifecycle::inherit(const wire::LedgerLine& line) {
  const wire::Slot slot = line.peer.slot;
  while (endpoints_.seats().size() <= slot.value) add_seat();
  SlotState& seat = endpoints_.seats()[slot];
  seat.former = line.incarnation;
  if (line.has_death_notice != 0)
    seat.death_notice = {.slot = slot, .incarnation = line.last_dead, .seniority = line.seniority};
  seat.member.generation = seat.member.life.value = line.generation;
  holders_.losses.begin_tenure(directory_.self(), slot, line.generation);
  if (line.state == MemberState::left || line.state == MemberState::dead) {
    seat.member.state = line.state;
    endpoints_.vacate(seat);
    // The launcher may have announced a restart to the agent that died.
    seat.restart_expected = seat.left_under_predecessor = line.state == MemberState::left;
    if (seat.left_under_predecessor) name_leaver(seat.member, line.incarnation, directory_);
    if (seat.left_under_predecessor && directory_.is_large_job()) {
      if (!directory_.is_rank(line.peer)) {
        directory_.self().departures.note_tenure({slot, slot}, line.generation);
      } else if (!seat.death_notice) {
        detector_.inherit_departure(slot);
      }
    }
  } else {
    seat.awaited = true;
    seat.endpoint->owner.process = line.process;
    seat.endpoint->receiving = line.stopped_receiving == 0;
    seat.liveness.attached(environment_.now, environment_.clock.skipped());
    if (!environment_.settings.allow_stopped) seat.absence.emplace(tick_interval);
  }
  const bool dead = line.state == MemberState::dead;
  directory_.self().make_member(slot) = {
      .incarnation = wire::incarnation_of(directory_.self().agent_id, slot, line.generation),
      .life = seat.member.life,
      .state = seat.member.state,
      .lost = dead ? Cause::peer_died : Cause::none};
  if (seat.death_notice) detector_.announce_roster_change(false);
}

tl::expected<Endpoint*, wire::AttachRefusal> RankLifecycle::seat(wire::Slot slot, bool survivor,
                                                                 wire::Owner owner) {
  using wire::AttachRefusal;
  if (slot == wire::no_slot) {
    SlotState* seat = endpoints_.seats().size() < wire::slot_limit ? &add_seat() : reuse_seat();
    if (seat == nullptr) return tl::unexpected(AttachRefusal::too_many_endpoints);
    welcome(*seat, owner, true);
    return seat->endpoint.get();
  }
  const wire::PeerId id{directory_.self().id, slot};
  // It may also have been thrown out by this very agent.
  const bool had_it = survivor && slot.value < endpoints_.seats().size();
  if (!directory_.is_rank(id) && !had_it) return tl::unexpected(AttachRefusal::no_such_rank);
  SlotState& seat = endpoints_.seats()[slot];
  if (seat.member.state == MemberState::left && !seat.restart_expected) {
    return tl::unexpected(AttachRefusal::rank_left);
  }
  if (seat.endpoint && seat.endpoint->session) return tl::unexpected(AttachRefusal::rank_taken);
  seat.restart_expected = false;
  const bool is_news = seat.awaited || seat.member.state != MemberState::present;
  if (!seat.endpoint) {
    // An incarnation's number must never come round again.
    const std::uint16_t generation = seat.member.generation;
    if (wire::first_of_tenure(generation + 1) != wire::first_of_tenure(generation))
      return tl::unexpected(AttachRefusal::too_many_endpoints);
    if (seat.member.state == MemberState::left) remember_leaver(seat);
    endpoints_.fill(seat);
    ++seat.member.generation;
    ++seat.member.life.value;
  }
  welcome(seat, owner, is_news);
  return seat.endpoint.get();
}

void RankLifecycle::welcome(SlotState& seat, wire::Owner owner, bool is_news) {
  seat.endpoint->owner = owner;
  seat.awaited = false;
  seat.absence.reset();
  // A machine that has evicted it while it was overdue may yet say so.
  if (seat.member.state == MemberState::stopped) seat.liveness.begin_new_life();
  seat.member.state = MemberState::present;
  ledger_.note_seat(seat.member, owner.process, seat.death_notice, !seat.endpoint->receiving);
  seat.liveness.attached(environment_.now, environment_.clock.skipped());
  if (!is_news) return;
  change(seat, MemberState::present);
  if (endpoints_.count() > 1) return;
  for (Machine* machine : directory_.met())
    machine->link.introduced_at = machine->link.stream.end();
}

void RankLifecycle::set_receiving(Endpoint& endpoint, bool receiving) {
  const SlotState& seat = endpoints_.seat_of(endpoint);
  if (seat.endpoint.get() != &endpoint) return;
  endpoint.receiving = receiving;
  ledger_.note_seat(seat.member, endpoint.owner.process, seat.death_notice, !receiving);
  if (!receiving) holders_.receiver.stop_receiving(endpoint);
}

bool RankLifecycle::watch(Endpoint& endpoint, const Silence& silence) {
  SlotState& seat = endpoints_.seat_of(endpoint);
  if (seat.endpoint.get() != &endpoint) return false;
  RankLiveness& liveness = seat.liveness;
  const Duration before = liveness.proven_silence();
  liveness.observe(environment_.now, environment_.clock.skipped(), silence);
  liveness_changed_ = true;
  if (seat.member.state == MemberState::stopped) {
    if (!liveness.runs(environment_.now)) return false;
    // The writes that have failed for this stop must have landed, or be sure not to.
    holders_.puller.fence_writes(endpoint.id);
    if (endpoint.has_late_store()) return false;
    liveness.begin_new_life();
    change(seat, MemberState::present);
    holders_.quarantines.reconcile(endpoint);
    return true;
  }
  const Duration proven = liveness.proven_silence();
  if (liveness.stopped()) {
    stop(seat);
  } else if (proven / forewarning > before / forewarning && directory_.is_announced(endpoint.id)) {
    detector_.ask_to_be_looked_at(proven >= timing::urgent_silence);
  }
  return false;
}

void RankLifecycle::stop_if_was_overdue(Endpoint& endpoint) {
  SlotState& seat = endpoints_.seat_of(endpoint);
  if (seat.member.state == MemberState::present && seat.liveness.was_overdue()) stop(seat);
}

void RankLifecycle::tick(Duration gap) {
  endpoints_.for_each([&](Endpoint& endpoint) {
    endpoint.take_polls();
    if (!endpoint.sending) tell_of_last_send(endpoint);
    SlotState& seat = endpoints_.seat_of(endpoint);
    if (!seat.absence) return;
    seat.halted || seat.awaited ? seat.absence->continues(gap) : seat.absence->begins(gap, 0ns);
    watch(endpoint, *seat.absence);
  });
  // This comes first, since after a pause a stop may fall due and expire at the same tick.
  if (!recent_failures_.empty()) {
    for (Machine* machine : directory_.met())
      links_.hasten_errors_of_stop(*machine, recent_failures_);
  }
  const auto expired = [&](const FailureList::Entry& entry) {
    return environment_.now - entry.silent_since >= timing::failure_lifetime;
  };
  if (std::erase_if(recent_failures_, expired) > 0) liveness_changed_ = true;
  for (const auto& endpoint : departing_) keep_deadline(*endpoint);
}

void RankLifecycle::leave(Endpoint& endpoint, const wire::LeaveCommand& command) {
  endpoint.leave_request = command.request;
  endpoint.leave_deadline = {command.flush_ms * wire::age_unit, environment_.inputs_since(),
                             environment_.now};
  if (command.flush_failed != 0) endpoint.leave_deadline.note_failure();
  for (const Machine* machine : directory_.met()) {
    if (machine->link.state == LinkState::lost && endpoint.message_holders.contains(machine->id))
      note_untold(endpoint, *machine);
  }
  tell_last_words(endpoint);
  depart(endpoint, MemberState::left, Cause::closed);
}

void RankLifecycle::note_loss(const Machine& machine, Cause cause) {
  if (cause == Cause::peer_died) {
    // The messages have gone with the agent that kept them, and so have their receivers.
    endpoints_.for_each([&](Endpoint& endpoint) { endpoint.message_holders.erase(machine.id); });
  }
  // A machine of another job that was never reached holds no messages, and may just have ended.
  const bool reached = directory_.in_job(machine.id) || has_sent_roster(machine);
  for (const auto& endpoint : departing_) {
    const bool is_untold =
        endpoint->leave_notice.give_up(machine) || endpoint->untold_of_return.contains(machine.id);
    if (!is_untold || cause == Cause::peer_died) continue;
    endpoint->leave_deadline.note_failure();
    if (reached) note_untold(*endpoint, machine);
  }
}

void RankLifecycle::die(Endpoint& endpoint) {
  endpoint.alive = false;
  if (!endpoint.leave_request) environment_.host.note_departure(endpoint.id);
  if (!endpoint.leave_request) depart(endpoint, MemberState::dead, Cause::peer_died);
}

void RankLifecycle::miss(const wire::RankExit& exit) {
  if (exit.slot.value >= endpoints_.seats().size()) return;
  SlotState& seat = endpoints_.seats()[exit.slot];
  seat.restart_expected = exit.restarts != 0;
  if (seat.member.state == MemberState::left &&
      seat.restart_expected != (seat.member.successor_due != 0)) {
    seat.member.successor_due = seat.restart_expected ? 1 : 0;
    tell_of_change(seat);
  }
  if (seat.member.state == MemberState::left && exit.status != 0) {
    seat.member.failed_for_good = 1;
    for (Machine* machine : directory_.met()) links_.reply(*machine, as_told(seat, seat.member));
  }
  if (!seat.endpoint || seat.endpoint->session) return;
  const MemberState state =
      exit.clean != 0 && !seat.awaited ? MemberState::left : MemberState::dead;
  depart(*seat.endpoint, state, cause_of(state));
}

void RankLifecycle::note_pause(const wire::RankPause& pause) {
  if (!directory_.is_rank({directory_.self().id, pause.slot})) return;
  SlotState& seat = endpoints_.seats()[pause.slot];
  if (!seat.endpoint || seat.endpoint->session || environment_.settings.allow_stopped) return;
  seat.halted = pause.stopped != 0;
  if (seat.absence) return;
  seat.liveness.attached(environment_.now, environment_.clock.skipped());
  seat.absence.emplace(tick_interval);
}

void RankLifecycle::write_roster(Machine& machine) {
  Stream& stream = links_.stream_to(machine);
  RosterWriter roster(stream);
  // An endpoint that is amid its leave may have to be left out, so its seat must be in no run.
  for (const auto& leaver : departing_) endpoints_.seat_of(*leaver);
  endpoints_.seats().for_each_run([&](SlotRange range, const SlotState& seat) {
    if (seat.death_notice &&
        !wire::is_start_under(directory_.self().agent_id, seat.death_notice->incarnation))
      roster.append(*seat.death_notice);
    if (seat.awaited && seat.member.state == MemberState::present) return;
    for (const wire::LastWordFrame& word : seat.last_words) roster.append(word);
    // A machine that had no link when a rank left would take its successor for news of a death.
    for (const wire::MemberFrame& frame : seat.earlier_leavers) roster.append(as_told(seat, frame));
    if (seat.endpoint) seat.endpoint->told_of_last_send.erase(machine.id);
    if (range.size() > 1) return roster.add(range, as_told(seat, seat.member));
    Endpoint* back =
        seat.member.state == MemberState::present ? seat.endpoint.get() : leaver_of(seat);
    if (back != nullptr && has_late_store_from(*back, machine.id)) {
      back->untold_of_return.insert(machine.id);
    } else {
      roster.add(range, as_told(seat, seat.member));
    }
  });
  roster.append(wire::RosterFrame{});
  machine.link.introduced_at = stream.end();
}

void RankLifecycle::note_landing(Endpoint& endpoint) {
  const SlotState& seat = endpoints_.seat_of(endpoint);
  std::erase_if(endpoint.untold_of_return, [&](wire::MachineId machine) {
    if (has_late_store_from(endpoint, machine)) return false;
    const bool has_left = leaver_of(seat) == &endpoint;
    if (seat.endpoint.get() == &endpoint || has_left)
      links_.reply(directory_[machine], as_told(seat, seat.member));
    // A leave that has failed waits for no answer past its deadline.
    const bool is_over =
        endpoint.untold_peer && endpoint.leave_deadline.has_passed(environment_.now);
    if (has_left && !is_over && directory_[machine].link.wanted())
      endpoint.leave_notice.await(directory_[machine]);
    return true;
  });
  holders_.standings.release_withheld(endpoint);
}

/// The seat's last endpoint, if that is amid its leave.
Endpoint* RankLifecycle::leaver_of(const SlotState& seat) const {
  if (seat.member.state != MemberState::left) return nullptr;
  if (seat.endpoint) return seat.endpoint.get();
  const auto is_it = [&](const auto& gone) { return gone->id.slot == seat.member.slot; };
  const auto found = std::find_if(departing_.rbegin(), departing_.rend(), is_it);
  return found != departing_.rend() ? found->get() : nullptr;
}

/// To a machine that has lost a peer, its leave is a return too.
bool RankLifecycle::may_tell(const SlotState& seat, const Machine& machine) const {
  const Endpoint* leaver = leaver_of(seat);
  return leaver == nullptr || !leaver->untold_of_return.contains(machine.id);
}

SlotState& RankLifecycle::add_seat() {
  const wire::Slot slot{static_cast<std::uint16_t>(endpoints_.seats().size())};
  SlotState& seat = endpoints_.seats().make(slot);
  seat.member = {.state = MemberState::present, .slot = slot};
  endpoints_.fill(seat);
  return seat;
}

/// Slots take turns, so that news of one tenant is long past before the next comes. That of an
/// endpoint which has died is kept, in case its process was only thrown out.
SlotState* RankLifecycle::reuse_seat() {
  Seats& seats = endpoints_.seats();
  for (std::size_t tried = 0; tried < seats.size(); ++tried) {
    SlotState& seat = seats[{static_cast<std::uint16_t>(next_to_reuse_++ % seats.size())}];
    const wire::PeerId id{directory_.self().id, seat.member.slot};
    const std::uint16_t last = wire::first_of_tenure(seat.member.generation);
    const int next =
        last == 0 ? wire::first_reused_generation : last + wire::generations_in_a_tenure;
    if (seat.member.state != MemberState::left || directory_.is_rank(id) || next > UINT16_MAX)
      continue;
    // A slot that has missed some turns catches up with its neighbours, so that they form a run.
    const std::uint16_t generation = latest_tenure_ = std::max<int>(next, latest_tenure_);
    if (!directory_.alias_for(directory_.self(), id.slot, generation)) return nullptr;
    seat = {{.slot = id.slot, .generation = generation, .life = {generation}}};
    endpoints_.fill(seat);
    return &seat;
  }
  return nullptr;
}

void RankLifecycle::stop(SlotState& seat) {
  endpoints_.direct().note_stop(*seat.endpoint);
  note_failure(seat, MemberState::stopped);
  ++seat.member.life.value;
  change(seat, MemberState::stopped);
  holders_.quarantines.quarantine_from_all(*seat.endpoint, Cause::self_stopped);
  abort_transfers(*seat.endpoint, Cause::self_stopped);
}

void RankLifecycle::note_failure(const SlotState& seat, MemberState state) {
  const Instant silent_since = seat.liveness.pulse_at().value_or(environment_.inputs_since());
  recent_failures_.push_back(failure_of(seat, state, silent_since));
  liveness_changed_ = true;
}

void RankLifecycle::tell_of_endpoints() {
  std::vector<FailureList::Entry> failures = recent_failures_;
  std::optional<Instant> oldest_pulse;
  endpoints_.for_each([&](const Endpoint& endpoint) {
    const SlotState& seat = endpoints_.seat_of(endpoint);
    const std::optional<Instant> pulse_at = seat.liveness.pulse_at();
    if (seat.member.state != MemberState::present || !pulse_at) return;
    if (seat.liveness.overdue()) {
      failures.push_back(failure_of(seat, MemberState::present, *pulse_at));
    } else {
      oldest_pulse = std::min(oldest_pulse.value_or(*pulse_at), *pulse_at);
    }
  });
  detector_.tell_of_endpoints(std::move(failures), oldest_pulse);
}

void RankLifecycle::change(SlotState& seat, MemberState state) {
  seat.member.state = state;
  seat.endpoint->told_of_last_send = {};
  // The launcher's news of a process that was killed as it left may have come first.
  seat.member.successor_due = state == MemberState::left && seat.restart_expected ? 1 : 0;
  if (state == MemberState::left) tell_of_leave(seat);
  if (state != MemberState::left || seat.restart_expected) tell_of_change(seat);
}

/// A leave waits for the receives of its buffer-only sends, and those peers may first be waiting
/// for other messages. Each machine is told behind all that the leaver had for it.
void RankLifecycle::tell_of_last_send(Endpoint& leaver) {
  wire::MemberFrame frame = endpoints_.seat_of(leaver).member;
  if (std::exchange(frame.state, MemberState::done_sending) != MemberState::present) return;
  for (Machine* machine : directory_.met()) {
    if (machine->link.state != LinkState::open || leaver.told_of_last_send.contains(machine->id) ||
        leaver.untold_of_return.contains(machine->id) ||
        !holders_.sender.awaits_only_receives(leaver, *machine)) {
      continue;
    }
    if (std::ranges::any_of(leaver.requests, &RequestRecord::is_with_resolver)) return;
    leaver.told_of_last_send.insert(machine->id);
    links_.reply(*machine, frame);
  }
}

/// The leave cancels the farewells of the leaver's broken groups, and in a large group few get one.
/// Without their word of the culprit, a partner that heard of the leave would blame the leaver.
void RankLifecycle::tell_last_words(const Endpoint& leaver) {
  SlotState& seat = endpoints_.seat_of(leaver);
  const wire::Slot slot = seat.member.slot;
  const Incarnation incarnation =
      wire::incarnation_of(directory_.self().agent_id, slot, seat.member.generation);
  seat.last_words.clear();
  for (const auto& [context, blame] : leaver.farewells.words()) {
    seat.last_words.push_back(
        {.slot = slot, .context = context, .leaver = incarnation, .blame = blame});
    links_.tell_all_at_leisure(seat.last_words.back(), [](const Machine&) { return true; });
  }
  if (seat.last_words.empty()) return;
  if (const auto oldest = last_speakers_.add(slot, directory_.ranks_on(leaver.id.machine)))
    endpoints_.seats()[*oldest].last_words = {};
}

/// Leaving fails no wildcard, so it is told without haste. But should this machine fall silent,
/// its neighbours will make the whole job look, and must be able to say which ranks had left.
void RankLifecycle::tell_of_leave(SlotState& seat) {
  if (directory_.is_announced(seat.endpoint->id)) {
    detector_.announce_departure(seat.member.slot, seat.member.generation);
    // If the notices leave some out, only a link can tell a machine before the leave has ended.
    const Machine& self = directory_.self();
    const bool tells_all =
        self.departures.ended_tenures().run_count() > directory_.announced_runs(self.id);
    if (tells_all) directory_.meet_whole_job();
    for (Machine* machine : directory_.met()) {
      const bool is_witness = machine->neighbour || (tells_all && directory_.in_job(machine->id));
      if (!is_witness || machine == &self || machine->link.state != LinkState::dormant) continue;
      witnesses_.insert(machine->id);
      links_.want(*machine);
    }
  }
  seat.endpoint->leave_notice = links_.tell_all_at_leisure(
      seat.member, [&](const Machine& machine) { return may_tell(seat, machine); });
}

void RankLifecycle::tell_of_change(const SlotState& seat) {
  for (Machine* machine : directory_.met()) {
    if (may_tell(seat, *machine)) links_.reply(*machine, as_told(seat, seat.member));
  }
  // After a further endpoint's failure every machine has a link, which tells of any return.
  const wire::PeerId id{directory_.self().id, seat.member.slot};
  const bool has_failed =
      seat.member.state == MemberState::dead || seat.member.state == MemberState::stopped;
  if (has_failed ? directory_.is_announced(id) : directory_.is_rank(id)) {
    detector_.announce_roster_change(seat.member.state == MemberState::stopped);
  }
}

void RankLifecycle::abort_transfers(Endpoint& endpoint, Cause cause) {
  holders_.receiver.abort(endpoint);
  holders_.sender.abort(endpoint, cause);
  holders_.puller.abort(endpoint, cause);
  holders_.accesses.abort(endpoint, cause);
  endpoints_.abort_results(endpoint, cause);
}

void RankLifecycle::depart(Endpoint& endpoint, MemberState state, Cause cause) {
  endpoints_.direct().note_departure(endpoint);
  SlotState& seat = endpoints_.seat_of(endpoint);
  if (state == MemberState::dead) note_failure(seat, state);
  if (state == MemberState::left && seat.member.state == MemberState::stopped) {
    for (const Machine* machine : directory_.met()) {
      if (has_late_store_from(endpoint, machine->id)) endpoint.untold_of_return.insert(machine->id);
    }
  }
  seat.liveness = {};
  seat.absence.reset();
  seat.awaited = false;
  liveness_changed_ = true;
  seat.member.state = state;
  if (state == MemberState::dead && directory_.is_rank(endpoint.id))
    seat.death_notice = death_notice_of(directory_.self().agent_id, seat.member);
  ledger_.note_seat(seat.member, 0, seat.death_notice, false);
  change(seat, state);
  abort_transfers(endpoint, cause);
  holders_.receiver.note_departure(endpoint);
  holders_.regions.withdraw_all(endpoint);
  departing_.push_back(endpoints_.vacate(seat));
}

void RankLifecycle::note_untold(Endpoint& leaver, const Machine& machine) const {
  if (witnesses_.contains(machine.id) && !leaver.message_holders.contains(machine.id)) return;
  if (!leaver.untold_peer) leaver.untold_peer = machine.live_member();
  if (leaver.untold_peer) leaver.leave_deadline.note_failure();
}

/// The leave stays in the streams, so a machine that is given up here may still hear of it later.
void RankLifecycle::keep_deadline(Endpoint& leaver) {
  LeaveDeadline& deadline = leaver.leave_deadline;
  // One answered ping renews a lease, so a machine may be silent for longer without being lost.
  const bool overdue = deadline.answers_are_overdue(environment_.now);
  if (overdue && leaver.leave_notice.is_held_up()) deadline.note_failure();
  const bool passed = deadline.has_passed(environment_.now);
  // A machine may have acknowledged the leave, and fallen silent with a transfer unfinished.
  if (overdue || passed) end_remote_transfers(leaver);
  if (!deadline.is_near(environment_.now)) return;
  for (const wire::MachineId id : leaver.leave_notice.awaited()) {
    Machine& machine = directory_[id];
    links_.list(machine);
    if (passed && leaver.leave_notice.give_up(machine)) note_untold(leaver, machine);
  }
}

/// Ends the leaver's aborted operations without the answers that they wait for. A lane that may
/// still touch its memory goes with its connection, which costs other endpoints only time.
void RankLifecycle::end_remote_transfers(const Endpoint& leaver) {
  std::set<wire::MachineId> machines;
  holders_.sender.collect_borrowers(leaver, machines);
  holders_.responder.collect_readers(leaver, machines);
  holders_.puller.collect_sources(leaver, machines);
  machines.erase(directory_.self().id);
  for (const wire::MachineId machine : machines) links_.reconnect(directory_[machine]);
  holders_.sender.forsake(leaver, Cause::closed);
  holders_.puller.forsake(leaver, Cause::closed);
}

bool RankLifecycle::dismiss(Endpoint& endpoint) {
  if (endpoint.unfinished > (endpoint.leave_request ? 1 : 0)) return false;
  // Once the call has returned, the machine may be switched off. Those who had not heard would
  // then take the rank for lost, and never hand over what it sent.
  if (endpoint.leave_request && endpoint.alive &&
      (!endpoint.leave_notice.all_have_heard() || detector_.holds_leaves_up()))
    return false;
  SlotState& seat = endpoints_.seat_of(endpoint);
  if (endpoint.leave_request && endpoint.alive && !seat.endpoint)
    seat.generation_after_leave = seat.member.generation + 1;
  if (endpoint.leave_request && endpoint.untold_peer) {
    endpoints_.fail(endpoint, *endpoint.leave_request, Cause::peer_unreachable,
                    *endpoint.untold_peer);
  } else if (endpoint.leave_request) {
    endpoints_.complete(endpoint, {.request = *endpoint.leave_request});
  }
  if (endpoint.session) {
    holders_.pins.forget(*endpoint.session);
    environment_.host.release(*endpoint.session);
  }
  return true;
}

}  // namespace orrery::core
