#include "core/engine.hpp"

#include <ranges>

#include "core/insight/snapshot_taker.hpp"
#include "wire/address_marks.hpp"

namespace orrery::core {
namespace {

/// Whether an earlier agent may have confirmed messages for the process that is about to join in
/// this slot. It does so for a seat that nobody has taken yet, and for one whose join it has begun.
bool was_stood_in_for(const wire::AgentId& agent, const Seats& seats, wire::Slot slot,
                      wire::Owner owner) {
  if (agent.replacements == 0 || slot.value >= seats.size()) return false;
  const SlotState& seat = seats[slot];
  if (!seat.endpoint) return false;
  if (!seat.former) return true;
  return seat.awaited && owner.process != 0 && seat.endpoint->owner.process == owner.process;
}

}  // namespace

Engine::Engine(Host& host, Network& network, const Settings& settings,
               std::shared_ptr<const wire::JobTable> table, wire::MachineId self, Instant now)
    : environment_{host, network, settings, now},
      last_tick_(now - tick_interval),
      directory_(std::move(table), self) {}

void Engine::inherit(std::span<const wire::LedgerLine> ledger) {
  require_lock();
  for (const wire::LedgerLine& line : ledger_.open(ledger)) lifecycle_.inherit(line);
  // Nobody else would tell a machine of another job that this one has a new agent.
  for (Machine* machine : directory_.met()) {
    if (!directory_.in_job(machine->id) && !machine->all_have_left()) links_.want(*machine);
  }
}

void Engine::work() {
  require_lock();
  if (!round_limit_) round_limit_.emplace(environment_.host);
  do {
    sender_.flush();
    puller_.flush();
    collector_.flush();
    responder_.flush();
  } while (read_own_stream(*round_limit_));
}

void Engine::copied(CopyBatch& batch) {
  require_lock();
  // A batch in which a word was busy frees none, and two such batches must not keep each other
  // going.
  const bool frees_words =
      std::ranges::count(batch.copies, Copy::Kind::update, &Copy::kind) > 0 &&
      std::ranges::count(batch.copies, Copy::Outcome::busy, &Copy::outcome) == 0;
  if (frees_words) accesses_.retry_busy();
  lifecycle_.note_landing(endpoints_.copies().end_batch(batch, environment_.now));
}

void Engine::flush(bool bare_acknowledgements) {
  require_lock();
  sender_.begin_round();
  if (environment_.now >= direct_broker_.next_check()) repeat_overdue_sends();
  work();
  round_limit_.reset();
  egress_.flush();
  regions_.flush();
  lifecycle_.flush();
  if (finish_requested_ && !lifecycle_.has_departing()) {
    finish_requested_ = false;
    detector_.finish();
  }
  pair_broker_.outlets().flush();
  links_.replace_backed_off_connections();
  links_.flush(bare_acknowledgements);
  detector_.flush();
  backpressure_.flush();
  standings_.flush();
  pair_broker_.flush();
}

tl::expected<Engine::Attached, wire::AttachRefusal> Engine::attach(SessionId session,
                                                                   wire::Slot slot, bool survivor,
                                                                   wire::Owner owner,
                                                                   bool receiving) {
  require_lock();
  // The predecessor's death and the arrival itself are no news to the newcomer.
  read_all_of_own_stream();
  const wire::AgentId& agent_id = directory_.self().agent_id;
  const bool has_lost_agent =
      survivor || was_stood_in_for(agent_id, endpoints_.seats(), slot, owner);
  const auto seated = lifecycle_.seat(slot, survivor, owner);
  if (!seated) return tl::unexpected(seated.error());
  lifecycle_.set_receiving(**seated, receiving);
  read_all_of_own_stream();

  Endpoint& endpoint = **seated;
  endpoints_.attach(endpoint, session);
  environment_.tracer.attached(endpoint.id, directory_.find(endpoint.id)->incarnation, owner);
  quarantines_.brief(endpoint);
  if (has_lost_agent) {
    sweeper_.brief(endpoint);
    quarantines_.quarantine_from_all(endpoint, Cause::agent_lost);
    // This agent's table may name incarnations that the survivor knows to be dead.
    for (Machine* machine : directory_.met()) {
      if (directory_.in_job(machine->id) || !machine->all_have_left()) links_.want(*machine);
    }
  } else {
    quarantines_.acquaint(endpoint);
  }
  // It may also have been declared stopped before it attached.
  quarantines_.reconcile(endpoint);
  standings_.end_news(endpoint);
  const SlotState& seat = endpoints_.seat_of(endpoint);
  const std::uint16_t generation = seat.member.generation;
  wire::EndpointAddress address{.agent = agent_id,
                                .slot = endpoint.id.slot,
                                .generation = generation,
                                .settings = SharedSettings::of(environment_.settings)};
  if (!seat.earlier_leavers.empty()) {
    const std::uint16_t next = seat.earlier_leavers.back().generation + 1;
    wire::mark_generation_after_leave(address, next);
    if (next != seat.generation_after_leave) wire::mark_leave_as_unfinished(address);
  }
  return Attached{&endpoint, directory_.name_of(endpoint.id), address,
                  generation > 0 || seat.former || agent_id.rejoined()};
}

void Engine::rank_watched(Endpoint& endpoint, const Silence& silence) {
  require_lock();
  if (!lifecycle_.watch(endpoint, silence)) return;
  read_all_of_own_stream();
}

void Engine::datagram(ByteView bytes) {
  require_lock();
  detector_.receive(bytes);
  for (const wire::PeerId leaver : detector_.take_refilled_slots())
    peer_failures_.believe_refill(leaver);
  start_held_operations();
}

std::optional<Engine::Accepted> Engine::accept(const wire::Greeting& greeting) {
  require_lock();
  const Machine* machine = links_.accept(greeting);
  if (machine == nullptr) return std::nullopt;
  return Accepted{machine->id, links_.greeting_for(*machine, greeting.purpose).hello};
}

void Engine::direct_connected(const wire::Greeting& greeting,
                              std::optional<wire::MachineId> dialled,
                              DirectBroker::HandOver hand_over) {
  require_lock();
  const Machine* machine = dialled ? &directory_[*dialled] : links_.caller_of(greeting);
  if (machine != nullptr)
    direct_broker_.connected(machine->id, greeting.hello.connection, hand_over);
}

bool Engine::may_exit() {
  require_lock();
  if (!detector_.job_finished() || lifecycle_.has_departing()) return false;
  // Machines outside the job must have heard that the endpoints here left, or they would mourn.
  // That includes one whose own endpoints are leaving, as they wait for this agent until then.
  return std::ranges::none_of(directory_.met(), [&](const Machine* machine) {
    return !directory_.in_job(machine->id) && machine->link.wanted() &&
           machine->link.stream.awaits_acknowledgement();
  });
}

wire::JobTable Engine::current_table() const {
  wire::JobTable table = directory_.current_table();
  table.age = detector_.job_age();
  return table;
}

wire::Snapshot Engine::snapshot() {
  require_lock();
  admission_.refresh_all();
  wire::Snapshot snapshot = SnapshotTaker(common_, sender_, puller_, direct_broker_).take();
  environment_.host.add_siblings(snapshot.header.statistics);
  return snapshot;
}

void Engine::tick() {
  const Duration gap = environment_.now - last_tick_;
  const Duration skipped = environment_.clock.skipped();
  const Duration skipped_in_gap = skipped - std::exchange(skipped_at_tick_, skipped);
  const Duration elapsed =
      std::clamp<Duration>(gap - skipped_in_gap, Duration{}, 2 * tick_interval);
  environment_.clock.note_tick(std::exchange(last_tick_, environment_.now), environment_.now);
  environment_.host_load.note_tick(gap - tick_interval);
  lifecycle_.tick(gap);
  detector_.tick();
  resolver_.tick();
  start_held_operations();
  link_watchdog_.tick(elapsed, gap - elapsed);
  puller_.tick(elapsed);
  take_back_memory();
  pins_.tick();
  accesses_.retry_busy();
  admission_.tick();
  pair_broker_.tick();
  direct_broker_.tick();
  backpressure_.tick();
  quarantines_.tick();
  collector_.ask_again();
  sweeper_.tick();
  peer_failures_.tick();
  sender_.forget_idle_lines();
  directory_.fold_members();
  endpoints_.seats().fold();
  endpoints_.copies().trim();
}

/// A withdrawal, a leave or a drop waits for the slices of its memory, and those may wait for
/// another rank's slow page or for a bad link.
void Engine::take_back_memory() {
  if (puller_.has_stuck_slices()) {
    // If a send has ended by its rank's loss, that must be the cause which its receive gets.
    read_all_of_own_stream();
    puller_.abort_stuck_leftovers(
        [&](wire::SequenceNumber send) { return sender_.offers(directory_.self(), send); });
  }
  sender_.end_overdue_drops();
  const std::set<Key> overdue = regions_.overdue();
  if (overdue.empty()) return;
  puller_.end_writes_to(overdue);
  for (const wire::MachineId reader : responder_.readers_of(overdue)) {
    if (reader != directory_.self().id) links_.reconnect(directory_[reader]);
  }
}

void Engine::ask_again() {
  puller_.wake_resting();
  collector_.ask_again();
}

/// Ranks of one machine use the same protocols as any others, over a stream that goes nowhere.
/// False if there was nothing to read, or no time.
bool Engine::read_own_stream(BatchLimit& batch_limit) {
  Machine& self = directory_.self();
  Links::write_acknowledgement(self.link);
  if (own_frames_.empty()) {
    if (self.link.stream.unsent().empty()) return false;
    self.link.stream.move_unsent_into(own_frames_);
  }
  ByteView bytes = own_frames_.bytes();
  while (!bytes.empty() && admits_frame(batch_limit, bytes)) {
    ORRERY_INVARIANT(read_frame(self, bytes) == Reading::taken);
  }
  const std::size_t taken = own_frames_.size() - bytes.size();
  own_frames_.drop_front(taken);
  return taken > 0;
}

void Engine::read_all_of_own_stream() {
  BatchLimit endless;
  while (read_own_stream(endless)) continue;
}

void Engine::link_opening(Machine& machine) {
  direct_broker_.write_fences(machine);
  lifecycle_.write_roster(machine);
  // The first windows are sized by the round trip, so it can't wait for the next tick.
  if (machine.lease.round_trip() == 0ns) detector_.ping(machine);
}

void Engine::link_connected(Machine& machine) {
  sender_.void_frames_after_stop(machine);
  if (regions_.may_be_read_on_lanes() && !links_.are_many()) return sender_.prepare_lanes(machine);
  sender_.reopen_lanes(machine);
}

void Engine::link_interrupted(Machine& machine) {
  responder_.interrupt(machine.id);
  puller_.interrupt(machine);
}

bool Engine::is_awaited(const Machine& machine) {
  if (!machine.has_live_members()) return false;
  return sender_.has_operations_with(machine) || direct_broker_.has_open_connection_to(machine) ||
         endpoints_.any_seat(
             [&](const SlotState& seat) { return seat.endpoint->may_await(machine); });
}

bool Engine::is_used_in_silence(const Machine& machine) {
  return puller_.has_transfers_from(machine.id) || endpoints_.any_seat([&](const SlotState& seat) {
    return seat.endpoint->may_poll(machine);
  });
}

Starts Engine::members_with_unfinished_aborts(const Machine& machine) const {
  Starts members;
  sender_.collect_unfinished_aborts(machine, members);
  puller_.collect_unfinished_aborts(machine, members);
  return members;
}

void Engine::replies_outlast_a_stop(const Machine& machine) {
  sender_.forsake_reads_after_stop(machine);
  puller_.forsake_stream_after_stop(machine);
}

bool Engine::bytes_outlast_a_stop(const Machine& machine) const {
  return puller_.has_slices_after_stop(machine) || sender_.has_bytes_after_stop(machine);
}

void Engine::links_lost(std::span<Machine* const> machines, Cause cause) {
  for (Machine* machine : machines) {
    direct_broker_.note_link_lost(*machine, cause);
    pair_broker_.note_link_lost(*machine);
    responder_.interrupt(machine->id);
    accesses_.abort(*machine);
    responder_.abort(*machine);
    collector_.abort(*machine);
  }
  peer_failures_.lose(machines, cause);
  for (const Machine* machine : machines) lifecycle_.note_loss(*machine, cause);
}

}  // namespace orrery::core
