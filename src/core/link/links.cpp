#include "core/link/links.hpp"

namespace orrery::core {
namespace {

/// A dial may have been reset, and a tick is all the time that a transfer has to spare.
constexpr std::uint8_t prompt_redials = 3;
/// Deferred links get this many turns in a tick, or more if it would take too many ticks.
constexpr std::size_t least_turns = 16;
constexpr std::size_t ticks_for_all_turns = 32;
/// In a job that ends all at once, nobody is left in its last barrier by then.
constexpr std::size_t ticks_before_turns = 30;
/// On a longer link, a new connection may not fit into the lull between two harmless cuts.
constexpr TimeLimit longest_trip_for_early_redials = at_most(50ms);

}  // namespace

Links::Links(Environment& environment, Directory& directory, LinkObserver& observer)
    : environment_(environment), directory_(directory), observer_(observer) {
  // This machine's own ranks talk through a link too, whose stream the engine reads back.
  directory_.self().link.state = LinkState::open;
}

void Links::open(Machine& machine, Instant since) {
  if (machine.link.wanted()) return;
  // The first post may have waited for this agent to wake.
  const bool lost = machine.link.state == LinkState::lost;
  const Instant wanted_at = lost ? environment_.now : std::min(since, environment_.inputs_since());
  if (!lost) machine.gossip.first_contact_at = std::min(machine.gossip.first_contact_at, wanted_at);
  // A silence that is being timed already must not be forgiven, or wildcards would fail late.
  if (lost || !machine.lease.held()) machine.lease.start(environment_.now, wanted_at);
  machine.link.state = LinkState::opening;
  ++wanted_;
  machine.link.was_wanted = true;
  machine.link.stall = {.missed = environment_.now - wanted_at, .began_at = environment_.now};
  if (machine.link.stall.missed >= Lease::suspicion_age) machine.link.stall.note_silence();
  machine.link.prompt_redials_left = prompt_redials;
  observer_.link_opening(machine);
  connect(machine);
}

void Links::restore_dormant(Machine& machine) {
  machine.link.state = LinkState::dormant;
  // The pong has renewed nothing if that machine's ranks had yet to wake with their agent.
  machine.lease.start(environment_.now);
  observer_.link_restored(machine);
}

void Links::reconnect(Machine& machine) {
  if (!machine.link.wanted()) return;
  Link& link = machine.link;
  const ConnectionState before = link.connection;
  disconnect(machine);
  // Further dials that fail are repeated by the tick, so that a refusal can't make this spin.
  const bool repeats = before == ConnectionState::dialling && link.prompt_redials_left > 0;
  if (repeats) --link.prompt_redials_left;
  if (repeats || before == ConnectionState::up || before == ConnectionState::parked)
    connect(machine);
}

void Links::broke(Machine& machine) {
  if (!machine.link.backs_off()) reconnect(machine);
}

void Links::note_stream_damage(Machine& machine) const {
  Link& link = machine.link;
  link.stream_damage.note(environment_.now, link.resumes_at(), machine.lease.round_trip());
}

void Links::note_lane_damage(Machine& machine) const {
  Link& link = machine.link;
  link.lane_damage.note(environment_.now, link.slices_landed, machine.lease.round_trip());
}

void Links::replace_stuck_lanes(Machine& machine) {
  Stall& stall = machine.link.stall;
  stall.length = std::max<Duration>({stall.length, Stall::first_redial, machine.time_to_mend()});
  stall.put_off_redial();
  reconnect(machine);
}

void Links::hasten_errors_of_stop(Machine& machine, std::span<const FailureList::Entry> failures) {
  // The stream may have told of the stop of a rank that is still listed as overdue.
  const auto is_due = [&](const FailureList::Entry& entry) {
    return entry.failure.state != wire::MemberState::dead &&
           environment_.now - entry.silent_since >= timing::patience_with_link;
  };
  if (directory_.is_self(machine) || !machine.link.wanted()) return;
  if (std::ranges::none_of(failures, is_due)) return;
  // This needs no connection, and the stop may be forgotten before there is one again.
  observer_.replies_outlast_a_stop(machine);
  if (!observer_.bytes_outlast_a_stop(machine)) return;
  machine.link.knocks.overrule(environment_.now);
  if (machine.link.connection == ConnectionState::up) reconnect(machine);
}

void Links::give_up(Machine& machine, Evidence evidence, std::uint32_t next_epoch) {
  environment_.host.note_loss(machine, evidence, environment_);
  if (evidence == Evidence::black_hole) machine.link.epoch_after_black_hole = next_epoch;
  if (evidence == Evidence::black_hole || evidence == Evidence::no_connection)
    machine.link.epoch_after_stall = next_epoch;
  end_epoch(machine, next_epoch);
  observer_.links_lost(std::array{&machine}, Cause::peer_unreachable);
}

void Links::give_up(std::span<Machine* const> machines) {
  for (Machine* machine : machines) {
    environment_.host.note_loss(*machine, Evidence::lease_ended, environment_);
    end_epoch(*machine, machine->link.epoch + 1);
  }
  observer_.links_lost(machines, Cause::peer_unreachable);
}

void Links::end_epoch(Machine& machine, std::uint32_t next_epoch) {
  Link& link = machine.link;
  if (link.wanted()) --wanted_;
  link.state = LinkState::lost;
  disconnect(machine);
  link.epoch = next_epoch;
  link.greeted = false;
  link.knocks = {};
  link.probe = {};
  link.idleness = {};
  link.black_hole = {};
  link.stream_damage = link.lane_damage = {};
  link.outward = link.inward = {};
  link.unacknowledged_for = {};
  link.evictions = {};
  link.unfinished = {};
  machine.failures.clear();
  link.acknowledgement = Urgency::none;
  link.stream.start_epoch();
  machine.lease.start(environment_.now);
}

void Links::evict(Machine& machine, wire::Slot slot, Cause cause) {
  want(machine);
  disconnect(machine);
  machine.link.evictions.add(slot);
  observer_.member_forsaken({machine.id, slot}, cause);
}

void Links::evict_predecessors(Machine& machine, wire::Slot slot) {
  disconnect(machine);
  observer_.predecessors_forsaken({machine.id, slot});
}

void Links::replace(Machine& machine, const wire::AgentId& successor) {
  end_epoch(machine, 0);
  observer_.links_lost(std::array{&machine}, Cause::peer_died);

  machine.agent_id = successor;
  machine.finished = 0;
  machine.said_farewell = machine.knows_of_stop = false;
  machine.clock = {};
  machine.departures = {};
  machine.link = {.state = LinkState::lost, .listed = machine.link.listed};
}

/// An acknowledgement that nobody waits for is not timed, so a cut can leave it in TCP's back-off
/// for seconds, ahead of the next transfer. An idle link is not redialled for that, as a new
/// connection is timed. Once something waits for the stream, that is timed anyway.
bool Links::wakes_in_back_off(const Machine& machine) {
  const Link& link = machine.link;
  if (link.quiet_ticks < Stall::first_redial / tick_interval) return false;
  const bool is_awaited = link.stream.awaits_acknowledgement() ||
                          (link.acknowledgement == Urgency::awaited && !link.probe.is_under_way);
  return is_awaited && link.connection == ConnectionState::up && link.unacknowledged_for == 0ns &&
         machine.lease.fresh(environment_.now) && machine.has_live_members() &&
         machine.lease.round_trip_with_queues() <= longest_trip_for_early_redials &&
         environment_.network.carried_in_stream(machine.id).backs_off;
}

void Links::replace_backed_off_connections() {
  // The end of a connection may list further machines.
  for (std::size_t index = 0; index < listed_.size(); ++index) {
    Machine& machine = *listed_[index];
    if (!wakes_in_back_off(machine)) continue;
    reconnect(machine);
    machine.link.stall.note_silence();
  }
}

void Links::flush(bool bare_acknowledgements) {
  std::erase_if(listed_, [&](Machine* machine) {
    Link& link = machine->link;
    if (link.connection == ConnectionState::parked &&
        (link.stream.awaits_acknowledgement() || link.probe.is_under_way))
      unpark(*machine);
    if (link.connection == ConnectionState::up && exchange_evictions(*machine)) {
      if (link.stream.unsent().empty() && !bare_acknowledgements) return false;
      write_acknowledgement(link);
      const ByteView unsent = link.stream.unsent();
      if (!unsent.empty())
        link.stream.mark_sent(environment_.network.transmit(machine->id, unsent));
      link.quiet_ticks = 0;
    }
    link.listed = link.deferred = false;
    return true;
  });
}

void Links::write_acknowledgement(Link& link, std::uint16_t parks) {
  if (std::exchange(link.acknowledgement, Urgency::none) == Urgency::none) return;
  link.reported = link.received;
  link.stream.append(wire::AcknowledgementFrame{
      .unawaited = static_cast<std::uint8_t>(std::exchange(link.unawaited, false)),
      .parks = parks,
      .position = link.received});
}

wire::Greeting Links::greeting_for(const Machine& machine, wire::Purpose purpose) const {
  const Link& link = machine.link;
  return {.purpose = purpose,
          .dialler = directory_.self().agent_id,
          .wanted = machine.agent_id.incarnation,
          .hello = {.epoch = link.epoch,
                    .connection = link.connection_number,
                    .epoch_start = link.stream.epoch_start(),
                    .acknowledged = link.stream.acknowledged(),
                    .received = link.received,
                    .evicted = link.evictions.count(),
                    .kept = static_cast<std::uint32_t>(link.unfinished.size()),
                    .kept_since = link.unfinished.kept_since(),
                    .voided_in = link.voided_in}};
}

Machine* Links::caller_of(const wire::Greeting& greeting) {
  if (greeting.wanted != directory_.self().agent_id.incarnation) return nullptr;
  Machine* machine = directory_.place_of(greeting.dialler);
  if (machine == nullptr || machine->agent_id != greeting.dialler || directory_.is_self(*machine)) {
    return nullptr;
  }
  return machine;
}

Machine* Links::accept(const wire::Greeting& greeting) {
  Machine* machine = caller_of(greeting);
  if (machine == nullptr) return nullptr;
  Link& link = machine->link;
  const wire::Hello& hello = greeting.hello;
  if (greeting.purpose != wire::Purpose::bulk) link.knocks.note_caller(environment_.now);
  if (greeting.purpose == wire::Purpose::knock) return nullptr;
  if (greeting.purpose == wire::Purpose::bulk) {
    const bool current =
        link.connection == ConnectionState::up && hello.connection == link.connection_number;
    return current ? machine : nullptr;
  }
  if (dials(*machine) || hello.epoch < link.epoch || hello.connection <= link.connection_number) {
    return nullptr;
  }
  if (hello.epoch > link.epoch) give_up(*machine, Evidence::told, hello.epoch);
  open(*machine);
  disconnect(*machine);
  number_connection(*machine, hello.connection);
  return resume(*machine, hello) ? machine : nullptr;
}

void Links::answered(Machine& machine, const wire::Hello& hello) {
  if (machine.link.connection != ConnectionState::dialling) return;
  if (hello.epoch == machine.link.epoch) {
    resume(machine, hello);
  } else {
    give_up(machine, Evidence::told);
  }
}

/// Only one side ever dials, so two connections never race.
bool Links::dials(const Machine& machine) const {
  return directory_.self().agent_id.incarnation < machine.agent_id.incarnation;
}

void Links::list_or_defer(Machine& machine) {
  Link& link = machine.link;
  if (link.deferred) return;
  const bool idle = link.connection == ConnectionState::up && !link.stream.awaits_acknowledgement();
  if (!idle || machine.neighbour || directory_.met().size() <= few_machines) return list(machine);
  if (deferred_.empty()) ticks_to_wait_ = ticks_before_turns;
  link.deferred = true;
  deferred_.push_back(&machine);
}

void Links::give_turns() {
  if (ticks_to_wait_ > 0 && --ticks_to_wait_ > 0) return;
  std::size_t turns_left = std::max(least_turns, directory_.met().size() / ticks_for_all_turns);
  for (; turns_left > 0 && !deferred_.empty(); deferred_.pop_front()) {
    if (!deferred_.front()->link.deferred) continue;
    --turns_left;
    list(*deferred_.front());
  }
}

void Links::number_connection(Machine& machine, std::uint32_t number) {
  machine.link.connection_number = number;
  if (observer_.has_frames_to_void(machine)) machine.link.voided_in = number;
}

void Links::connect(Machine& machine) {
  if (!dials(machine)) return observer_.link_needs_ping(machine);
  machine.link.connection = ConnectionState::dialling;
  machine.link.stall.dialled_at = machine.link.stall.length;
  machine.link.dialled_at = environment_.now;
  number_connection(machine, machine.link.connection_number + 1);
  environment_.network.dial(machine.id, machine.agent_id.address,
                            greeting_for(machine, wire::Purpose::control),
                            machine.has_long_link() && !spares_peers());
}

void Links::disconnect(Machine& machine) {
  const ConnectionState before = std::exchange(machine.link.connection, ConnectionState::none);
  if (before == ConnectionState::up) --environment_.statistics.connected_machines;
  machine.link.stream_damage.connection_ended();
  machine.link.lane_damage.connection_ended();
  environment_.network.disconnect(machine.id);
  if (machine.link.wanted()) observer_.link_interrupted(machine);
}

/// Sends this side's list. True once both lists have passed, so that frames may follow.
bool Links::exchange_evictions(Machine& machine) {
  Evictions& evictions = machine.link.evictions;
  if (!evictions.unsent().empty())
    evictions.mark_sent(environment_.network.transmit(machine.id, evictions.unsent()));
  return evictions.unsent().empty() && !evictions.awaits_peer();
}

bool Links::resume(Machine& machine, const wire::Hello& hello) {
  Link& link = machine.link;
  if (link.unfinished.kept_since() < hello.voided_in) link.unfinished.take();
  if (!link.stream.rewind(hello.received + (hello.kept_since < link.voided_in ? 0 : hello.kept))) {
    give_up(machine);
    return false;
  }
  if (!std::exchange(link.greeted, true)) {
    link.received = link.reported = hello.epoch_start;
    observer_.link_greeted(machine, hello.acknowledged);
  }
  link.evictions.connected(hello);
  link.connection = ConnectionState::up;
  link.connected_at = environment_.now;
  link.prompt_redials_left = prompt_redials;
  link.black_hole.connected();
  link.outward.start_over();
  link.inward.start_over();
  link.probe.start_over();
  ++environment_.statistics.connected_machines;
  list(machine);
  observer_.link_connected(machine);
  return true;
}

}  // namespace orrery::core
