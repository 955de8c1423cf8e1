// How an operation that has left ends: by the peer's answer, or by an abort.
#include "core/message/sender.hpp"
#include "wire/contexts.hpp"

namespace orrery::core {
namespace {

/// So many may be unacknowledged, since all that follows in the stream waits for them.
constexpr std::size_t recall_window = 512;
/// Until a frame has had no answer for this long, its stream is not taken for slow.
constexpr TimeLimit patience_with_answers = at_most(400ms);

}  // namespace

bool Sender::receive(Machine& machine, const wire::AcknowledgementFrame& frame) {
  Route& route = route_to(machine.id);
  if (frame.unawaited != 0) route.unawaited_at = environment_.now;
  return acknowledge(machine, route, frame.position);
}

bool Sender::receive(Machine& machine, const wire::NackFrame& frame) {
  Route& route = route_to(machine.id);
  if (frame.nack == wire::Nack::uncollected) {
    take_back(route, frame.sequence);
    return true;
  }
  if (frame.nack == wire::Nack::taken || frame.nack == wire::Nack::returned)
    return receive_verdict(machine, frame);
  const PoolIndex index = take_answered(machine, route, frame.sequence);
  if (index == no_index) return false;
  Outgoing& operation = operations_[index];
  Line& line = line_of(route, operation);
  if (frame.nack == wire::Nack::declined) line.declined = true;
  if (frame.nack == wire::Nack::deferred || frame.nack == wire::Nack::declined) {
    park(route, index);
    return true;
  }
  const bool is_undecided = frame.nack == wire::Nack::undecided;
  if ((frame.nack != wire::Nack::held && !is_undecided) || &line == &route.lines.front()) {
    finish(index, Cause::peer_unreachable);
    return false;
  }
  if (is_undecided) {
    shut(operation.report.peer, line);
    expect_verdict(line, operation);
    await_verdict(route, index);
  } else {
    hold(line, index);
  }
  return true;
}

bool Sender::receive(Machine& machine, const wire::ResumeFrame& frame) {
  if (directory_.find({machine.id, frame.target}) == nullptr) return false;
  Route& route = route_to(machine.id);
  Line& line = line_to(route, frame.target);
  switch (frame.resume) {
    case wire::Resume::payloads: line.declined = false; break;
    case wire::Resume::envelopes:
      // The receiver may have returned a pick that had ended here, and refuses all that follows.
      if (!line.held) shut({machine.id, frame.target}, line);
      line.held->invited();
      list_held({machine.id, frame.target}, line);
      break;
    default: return false;
  }
  give_turn(machine, route, line);
  return true;
}

bool Sender::receive(Machine& machine, const wire::FinishFrame& frame, ByteView payload) {
  Route& route = route_to(machine.id);
  if (frame.collected != 0 && !acknowledge(machine, route, frame.value)) return false;
  PoolIndex index = take_answered(machine, route, frame.sequence);
  if (index == no_index) {
    const auto parked = route.parked.extract(frame.sequence.value);
    if (!parked) return true;  // It was aborted here meanwhile.
    index = parked.mapped();
  }
  Outgoing& operation = operations_[index];
  if (frame.cause == Cause::peer_died) {
    // The news of that death is right behind, and must reach the rank first. An operation that has
    // been aborted ends now, with the cause of that.
    operation.lent = false;
    park(route, index);
    return true;
  }
  const auto* access = std::get_if<wire::AccessFrame>(&operation.frame);
  const bool brings_bytes =
      access != nullptr && access->mode == wire::AccessMode::read && frame.cause == Cause::none;
  if (payload.size() != (brings_bytes ? operation.buffer.length : 0)) {
    finish(index, Cause::peer_unreachable);
    return false;
  }
  if (brings_bytes) environment_.count_received(Protocol::eager, payload.size(), false);
  if (access != nullptr || frame.cause == Cause::group_broken) operation.report.value = frame.value;
  operation.report.protocol = frame.protocol;
  if (frame.collected != 0 && operation.endpoint != nullptr)
    operation.endpoint->message_holders.insert(machine.id);
  if (operation.fetched_at != Instant{} && frame.cause == Cause::none &&
      frame.protocol == operation.chosen) {
    selector_.note_time(operation.buffer.length, frame.protocol,
                        environment_.now - operation.fetched_at);
  }
  // A target ends the writes of a leaver, which must not take that for the target's own leave.
  const bool ended_by_leave = frame.cause == Cause::peer_left && operation.doom == Cause::closed;
  const bool refused_here = ended_by_leave || (frame.cause != Cause::none && operation.lent &&
                                               operation.doom != Cause::none);
  finish(index, refused_here ? operation.doom : as_seen_by_origin(frame.cause), payload);
  return true;
}

std::optional<Sender::Loan> Sender::lend(Machine& machine, wire::SequenceNumber sequence,
                                         bool until_finished) {
  Route& route = route_to(machine.id);
  acknowledge(machine, route, sequence.value);
  const auto parked = route.parked.find(sequence.value);
  if (parked == route.parked.end()) return std::nullopt;
  Outgoing& operation = operations_[parked->second];
  // The buffer of a read or an atomic was never offered.
  const auto* access = std::get_if<wire::AccessFrame>(&operation.frame);
  if (access != nullptr && access->mode != wire::AccessMode::write) return std::nullopt;
  if (!is_on_offer(parked->second)) return std::nullopt;
  operation.lent |= until_finished;
  if (operation.timed && operation.fetched_at == Instant{}) operation.fetched_at = environment_.now;
  ++operation.loans;
  if (operation.loans == 1) trace(wire::Milestone::moving, operation);
  return Loan{parked->second, operation.endpoint, operation.buffer};
}

std::optional<std::pair<wire::RequestId, wire::Extent>> Sender::waiting_send(
    const Endpoint& sender, wire::PeerId receiver, wire::SequenceNumber sequence) {
  const Route& route = route_to(receiver.machine);
  const auto parked = route.parked.find(sequence.value);
  if (parked == route.parked.end() || !is_on_offer(parked->second)) return std::nullopt;
  const Outgoing& send = operations_[parked->second];
  if (!send.automatic || send.unawaited || send.endpoint != &sender) return std::nullopt;
  return std::pair{send.report.request, send.buffer};
}

bool Sender::offers(const Machine& machine, wire::SequenceNumber sequence) {
  const Route& route = route_to(machine.id);
  const auto parked = route.parked.find(sequence.value);
  return parked != route.parked.end() && is_on_offer(parked->second);
}

void Sender::await_collection(PoolIndex operation) {
  operations_[operation].lent = true;
  ++operations_[operation].collections;
}

void Sender::give_back(PoolIndex operation, bool is_local) {
  Outgoing& lender = operations_[operation];
  ORRERY_INVARIANT(lender.loans > 0);
  if (is_local) --lender.local_loans;
  if (--lender.loans == 0 && lender.stage == Stage::draining)
    finish(operation, lender.report.cause);
}

void Sender::abandon(PoolIndex index) {
  Outgoing& operation = operations_[index];
  const auto* envelope = std::get_if<wire::EnvelopeFrame>(&operation.frame);
  if (envelope == nullptr || operation.doom != Cause::none) return;
  const wire::PeerId peer = operation.report.peer;
  const bool is_step = envelope->context.value >= wire::private_contexts;
  if ((operation.lent || operation.loans > 0) && peer.machine != directory_.self().id) {
    const Instant due = environment_.now + (is_step ? timing::patience_of_failed_collective
                                                    : timing::patience_after_drop);
    drops_.insert(std::ranges::upper_bound(drops_, due, {}, &Drop::due),
                  {index, peer, operation.sequence, due});
  }
  if (operation.stage > Stage::undecided) return abort_one(index, Cause::cancelled);
  set_abandoned(operation, true);
  operation.doom = Cause::cancelled;
  // A failed collective needs no outcome of its sends, and its error must not wait for their links.
  if (operation.stage != Stage::sent || is_step) end_request(operation, operation.doom);
}

void Sender::end_overdue_drops() {
  while (!drops_.empty() && drops_.front().due <= environment_.now) {
    const Drop drop = drops_.front();
    drops_.pop_front();
    const auto waits_for_peer = [&] {
      const Outgoing& send = operations_[drop.index];
      return send.endpoint != nullptr && send.report.peer == drop.peer &&
             send.sequence == drop.sequence &&
             (send.stage == Stage::draining || send.doom != Cause::none) &&
             (send.loans > send.local_loans ||
              (send.stage == Stage::parked && send.lent && send.collections == 0));
    };
    if (drop.index >= operations_.extent() || !waits_for_peer()) continue;
    Machine& machine = directory_[drop.peer.machine];
    if (machine.link.connection == ConnectionState::up) links_.reconnect(machine);
    // Pages that have left may still land, but their receive is never confirmed.
    if (waits_for_peer()) forsake_one(drop.index, Cause::cancelled);
  }
}

void Sender::recall(PoolIndex index) {
  Outgoing& operation = operations_[index];
  const auto* envelope = std::get_if<wire::EnvelopeFrame>(&operation.frame);
  if (envelope == nullptr || !wire::is_of_mpi(envelope->context)) return;
  if (operation.doom != Cause::none || std::exchange(operation.recalled, true)) return;
  if (operation.stage == Stage::parked) return ask_to_drop(operation);
  if (operation.stage != Stage::queued || operation.is_repeat) return;
  abort_one(index, Cause::cancelled);
  // No request bounds the husks in a line, so they count among the dropped sends.
  if (!drop_from_hold(index)) set_abandoned(operation, true);
}

void Sender::abort(const Endpoint& endpoint, Cause cause) {
  const auto is_its_own = [&](const Outgoing& operation) {
    return operation.endpoint == &endpoint ||
           (operation.abandoned &&
            std::get<wire::EnvelopeFrame>(operation.frame).source == endpoint.id.slot);
  };
  for (PoolIndex index = 0; index < operations_.extent(); ++index) {
    if (!is_its_own(operations_[index])) continue;
    const bool is_queued = operations_[index].stage == Stage::queued;
    abort_one(index, cause);
    if (is_queued) drop_from_hold(index);
  }
}

void Sender::abort(wire::PeerId peer, Cause cause) {
  for (const PoolIndex index : operations_with(peer)) abort_one(index, cause);
  Route& route = route_to(peer.machine);
  Line& line = line_to(route, peer.slot);
  line.declined = false;
  drop_hold(route, line);
  give_turn(directory_[peer.machine], route, line);
}

void Sender::forsake(wire::PeerId peer, Cause cause, Incarnation spared) {
  for (const PoolIndex index : operations_with(peer)) {
    const Outgoing& operation = operations_[index];
    if (operation.endpoint != nullptr && operation.report.incarnation != spared)
      forsake_one(index, cause);
  }
}

void Sender::forsake(const Endpoint& endpoint, Cause cause) {
  for (PoolIndex index = 0; index < operations_.extent(); ++index) {
    if (operations_[index].endpoint == &endpoint) forsake_one(index, cause);
  }
}

void Sender::collect_borrowers(const Endpoint& endpoint,
                               std::set<wire::MachineId>& machines) const {
  for (PoolIndex index = 0; index < operations_.extent(); ++index) {
    const Outgoing& operation = operations_[index];
    if (operation.endpoint == &endpoint && operation.stage == Stage::parked && operation.lent)
      machines.insert(operation.report.peer.machine);
  }
}

void Sender::collect_unfinished_aborts(const Machine& machine, Starts& members) const {
  for (const PoolIndex index : by_machine_.of(machine.id)) {
    const Outgoing& operation = operations_[index];
    const bool has_failed =
        operation.stage == Stage::draining
            ? operation.report.cause != Cause::none && operation.loans > operation.local_loans
            : operation.doom != Cause::none;
    if (has_failed && operation.endpoint != nullptr)
      members.emplace(operation.report.peer.slot, operation.report.incarnation);
  }
}

bool Sender::has_bytes_after_stop(const Machine& machine) const {
  return std::ranges::any_of(by_machine_.of(machine.id), [&](PoolIndex index) {
    const Outgoing& operation = operations_[index];
    if (operation.stage == Stage::sent && operation.voidable && operation.endpoint != nullptr)
      return environment_.now - operation.sent_at >= patience_with_answers;
    return operation.loans > operation.local_loans &&
           (is_stop(operation.doom) || is_stop(operation.report.cause));
  });
}

void Sender::forsake_reads_after_stop(const Machine& machine) {
  for (const PoolIndex index : by_machine_.of(machine.id)) {
    Outgoing& operation = operations_[index];
    if (operation.stage == Stage::sent && operation.is_read() && is_stop(operation.doom))
      end_request(operation, operation.doom);
  }
}

bool Sender::has_frames_to_void(const Machine& machine) const {
  return std::ranges::any_of(by_machine_.of(machine.id), [&](PoolIndex index) {
    return operations_[index].stage == Stage::sent && operations_[index].voidable;
  });
}

/// A stop dooms all that its rank has sent or been sent, so no later message passes a void one.
void Sender::void_frames_after_stop(Machine& machine) {
  const Route* route = find_route(machine);
  if (route == nullptr) return;
  for (PoolIndex index = route->sent.front(); index != no_index; index = operations_[index].next) {
    Outgoing& operation = operations_[index];
    if (!std::exchange(operation.voidable, false)) continue;
    const auto address_past_life = [&]<typename Frame>(const Frame&) {
      return machine.link.stream.amend_unsent<Frame>(
          operation.sequence.value - operation.window_share,
          [](Frame& kept) { --kept.life.value; });
    };
    if (std::visit(address_past_life, operation.frame)) end_request(operation, operation.doom);
  }
}

void Sender::abort(Machine& machine, Cause cause) {
  if (machine.id.value >= routes_.size() || !routes_[machine.id.value]) return;
  Route& route = route_to(machine.id);
  for (const PoolIndex index : by_machine_.of(machine.id)) abort_one(index, cause);
  while (!route.sent.empty()) finish(route.sent.pop(operations_), cause);
  // The table's order would differ between replays of one run.
  const auto windows = std::exchange(route.access_windows, {});
  for (auto [ends, window] : std::map(windows.begin(), windows.end()))
    route.lines.front().waiting.prepend(operations_, window.waiting);
  const auto empty_out = [&](Line& line) {
    drop_hold(route, line);
    while (!line.waiting.empty()) {
      const PoolIndex index = line.waiting.pop(operations_);
      if (&line != &route.lines.front()) route.lengths.remove(operations_[index].buffer.length);
      remove(index);
    }
  };
  std::ranges::for_each(route.lines, empty_out);
  for (auto& [slot, line] : route.later_lines) empty_out(line);
  while (!route.accesses.empty()) remove(route.accesses.pop());
  const bool listed = route.listed;
  route = Route(route.paths);
  route.listed = listed;
}

bool Sender::acknowledge(Machine& machine, Route& route, std::uint64_t position) {
  if (!machine.link.stream.acknowledge(position)) return false;
  while (!route.sent.empty() && operations_[route.sent.front()].sequence.value <= position) {
    const PoolIndex index = take_oldest_sent(machine, route);
    if (Outgoing& operation = operations_[index]; operation.awaits_verdict) {
      await_verdict(route, index);
    } else if (operation.carried) {
      if (operation.endpoint != nullptr) operation.endpoint->message_holders.insert(machine.id);
      operation.report.protocol = Protocol::eager;
      finish(index, Cause::none);
    } else {
      park(route, index);
    }
  }
  if (!route.recalls.empty()) send_recalls(machine, route);
  return true;
}

/// The payload was collected in vain, so an abort need not wait any longer.
void Sender::take_back(Route& route, wire::SequenceNumber sequence) {
  const auto parked = route.parked.find(sequence.value);
  if (parked == route.parked.end()) return;
  Outgoing& operation = operations_[parked->second];
  if (operation.collections == 0 || --operation.collections > 0) return;
  operation.lent = false;
  if (operation.doom != Cause::none) abort_one(parked->second, operation.doom);
}

/// Answers come in the order of the stream, so all that was sent earlier went as proposed.
PoolIndex Sender::take_answered(Machine& machine, Route& route, wire::SequenceNumber sequence) {
  if (!acknowledge(machine, route, sequence.value - 1) || route.sent.empty() ||
      operations_[route.sent.front()].sequence != sequence ||
      !machine.link.stream.acknowledge(sequence.value)) {
    return no_index;
  }
  return take_oldest_sent(machine, route);
}

PoolIndex Sender::take_oldest_sent(Machine& machine, Route& route) {
  const PoolIndex index = route.sent.pop(operations_);
  if (const Outgoing* next = look_ahead(route.sent); next != nullptr && next->endpoint != nullptr) {
    prefetch_line_for_writing(&next->endpoint->requests[next->report.request.value]);
    by_machine_.prefetch_neighbours(route.sent.front());
  }
  const Outgoing& operation = operations_[index];
  const Duration turnaround = environment_.now - operation.sent_at;
  if (operation.carried && operation.window_share >= RateGauge::shortest_sample) {
    route.rate.sample(operation.window_share, turnaround, route.window.round_trip(),
                      environment_.now);
  }
  route.window.note_overload(environment_.host_load.overloaded());
  const bool left_reserve = operation.window_share > always_eager_limit;
  route.window.returned(operation.window_share, turnaround,
                        left_reserve ? Route::reserved_bytes : 0);
  route.window.give_back(operation.window_share);
  Line& line = line_of(route, operation);
  --line.under_way.sent;
  if (line.held) {
    line.held->note_answer();
    list_held(operation.report.peer, line);
  } else if (!line.waiting.empty()) {
    give_turn(machine, route, line);
  }
  return index;
}

void Sender::park(Route& route, PoolIndex index) {
  Outgoing& operation = operations_[index];
  end_doubt(operation);
  if (operation.doom != Cause::none) return finish(index, operation.doom);
  operation.stage = Stage::parked;
  operation.is_small_access() ? enter_window(route, operation)
                              : trace(wire::Milestone::parked, operation);
  route.parked.emplace(operation.sequence.value, index);
  if (operation.recalled) ask_to_drop(operation);
}

void Sender::ask_to_drop(const Outgoing& operation) {
  Machine& machine = directory_[operation.report.peer.machine];
  Route& route = route_to(machine.id);
  route.recalls.push_back(operation.sequence);
  send_recalls(machine, route);
}

void Sender::send_recalls(Machine& machine, Route& route) {
  if (machine.link.stream.acknowledged() >= route.recalls_end) route.recalls_in_stream = 0;
  for (; !route.recalls.empty() && route.recalls_in_stream < recall_window;
       route.recalls.pop_front()) {
    const auto parked = route.parked.find(route.recalls.front().value);
    if (parked == route.parked.end()) continue;
    const auto& envelope = std::get<wire::EnvelopeFrame>(operations_[parked->second].frame);
    links_.reply(machine, wire::RecallFrame{.source = envelope.source,
                                            .target = envelope.target,
                                            .context = envelope.context,
                                            .tag = envelope.tag,
                                            .sequence = route.recalls.front()});
    ++route.recalls_in_stream;
    route.recalls_end = machine.link.stream.end();
  }
}

/// Its buffer is not touched from here on.
void Sender::end_request(Outgoing& operation, Cause cause) {
  if (Endpoint* endpoint = std::exchange(operation.endpoint, nullptr))
    endpoints_.fail(*endpoint, operation.report.request, cause, operation.report.peer);
}

void Sender::set_abandoned(Outgoing& operation, bool abandoned) {
  if (std::exchange(operation.abandoned, abandoned) == abandoned) return;
  const std::size_t slot = std::get<wire::EnvelopeFrame>(operation.frame).source.value;
  if (slot >= abandoned_.size()) abandoned_.resize(slot + 1);
  abandoned ? ++abandoned_[slot] : --abandoned_[slot];
}

void Sender::abort_one(PoolIndex index, Cause cause) {
  Outgoing& operation = operations_[index];
  set_abandoned(operation, false);
  const bool awaits_answer = operation.stage == Stage::parked && operation.lent &&
                             directory_[operation.report.peer.machine].link.wanted();
  switch (awaits_answer ? Stage::sent : operation.stage) {
    case Stage::queued:
      // It stays in its line as a husk, since a line can only be shortened from the front.
      operation.stage = Stage::ended;
      return end_request(operation, cause);
    case Stage::sent:
      if (operation.doom == Cause::none) operation.doom = cause;
      operation.voidable |= is_stop(cause) && !operation.is_read();
      return;
    case Stage::undecided:
    case Stage::parked:
      route_to(operation.report.peer.machine).parked.erase(operation.sequence.value);
      return finish(index, cause);
    case Stage::draining:
    case Stage::ended: return;
  }
}

void Sender::forsake_one(PoolIndex index, Cause cause) {
  Outgoing& operation = operations_[index];
  if (operation.stage == Stage::parked) {
    operation.lent = false;
    abort_one(index, cause);
  } else if (operation.stage == Stage::sent) {
    end_request(operation, cause);
  }
}

std::vector<PoolIndex> Sender::operations_with(wire::PeerId peer) const {
  return by_machine_.of(peer.machine,
                        [&](PoolIndex index) { return operations_[index].report.peer == peer; });
}

void Sender::finish(PoolIndex index, Cause cause, ByteView payload) {
  Outgoing& operation = operations_[index];
  set_abandoned(operation, false);
  end_doubt(operation);
  if (operation.is_repeat && cause == Cause::none && operation.endpoint != nullptr)
    endpoints_.direct().note_success(operation.report.peer.machine, operation.number);
  operation.report.cause = cause;
  operation.stage = operation.loans > 0 ? Stage::draining : Stage::ended;
  if (operation.stage == Stage::draining) return;
  if (operation.endpoint != nullptr)
    endpoints_.complete_with_result(*operation.endpoint, operation.report, payload);
  remove(index);
}

void Sender::remove(PoolIndex index) {
  if (operations_[index].is_small_access()) leave_window(operations_[index]);
  set_abandoned(operations_[index], false);
  by_machine_.remove(operations_[index].report.peer.machine, index);
  operations_.remove(index);
}

}  // namespace orrery::core
