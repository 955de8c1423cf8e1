#include "core/message/receiver.hpp"

#include "core/endpoint/lasting_loss.hpp"
#include "wire/contexts.hpp"

namespace orrery::core {
namespace {

/// Only the library knows which groups a loss has broken, and it may not say so until it
/// acknowledges the return. So such a part of a collective is not confirmed before it is received.
bool may_be_of_broken_group(Endpoint& endpoint, Context context, wire::PeerId source) {
  return context.value >= wire::private_contexts && endpoint.quarantine(source) != nullptr;
}

/// The end of a send that no receive may get, if the frame just read is one.
std::optional<wire::FinishFrame> refusal_of(const tl::expected<Endpoint*, Cause>& target,
                                            const Machine& machine,
                                            const wire::EnvelopeFrame& frame) {
  const wire::SequenceNumber sequence{machine.link.received};
  const Member& source = machine.members[frame.source];
  if (source.stream_is_behind || source.evicted)
    return {{.cause = Cause::peer_died, .sequence = sequence}};
  if (!target) return {{.cause = target.error(), .sequence = sequence}};
  if (!(*target)->receiving) return {{.cause = Cause::peer_left, .sequence = sequence}};
  if (keeps_lost(**target, {machine.id, frame.source}))
    return {{.cause = Cause::peer_unreachable, .sequence = sequence}};
  const auto closed = (*target)->breakage(frame.context, {frame.tag.value >> wire::round_bits});
  if (!closed) return std::nullopt;
  return {{.cause = Cause::group_broken, .sequence = sequence, .value = *closed}};
}

/// Whether a payload of that machine has found no receive since this was last asked.
bool has_had_unawaited(Endpoint& endpoint, wire::MachineId machine) {
  if (endpoint.matcher.status == nullptr) return true;
  const std::size_t place = wire::MatcherStatus::class_of(machine);
  const auto count = endpoint.matcher.status->unawaited[place].load(std::memory_order_relaxed);
  return std::exchange(endpoint.credit.unawaited_seen[place], count) != count;
}

}  // namespace

bool Receiver::receive(Machine& machine, const wire::EnvelopeFrame& frame, ByteView payload) {
  const wire::PeerId source{machine.id, frame.source};
  if (frame.length >= address_limit || frame.proposal > Protocol::pipeline ||
      frame.pick > wire::Pick::overtaking || directory_.find(source) == nullptr) {
    return false;
  }
  const auto target = endpoints_.addressed(frame.target, frame.life);
  if (const auto refusal = refusal_of(target, machine, frame)) {
    links_.reply(machine, *refusal);
    if (refusal->cause == Cause::group_broken && !directory_.is_rank(source))
      (*target)->peers.set(source, &PeerRecord::was_heard, true);
    // A frame that its sender has made void may have answered a search of the present life.
    Endpoint* present = endpoints_.in(frame.target);
    if (present != nullptr && frame.pick != wire::Pick::none)
      parts_.backpressure.note_stray_pick(*present, machine.id);
    return true;
  }

  Endpoint& endpoint = **target;
  const wire::SequenceNumber sequence{machine.link.received};
  if (frame.pick == wire::Pick::overtaking) {
    offer_pick(endpoint, machine, frame, payload);
  } else if (!Backpressure::refuses(endpoint, machine.id) && parts_.admission.has_room(endpoint)) {
    admit(endpoint, machine, frame, payload);
  } else if (frame.pick == wire::Pick::in_order) {
    hold_back(endpoint, machine, {.nack = wire::Nack::undecided, .sequence = sequence}, false);
    offer_pick(endpoint, machine, frame, payload);
  } else {
    hold_back(endpoint, machine, {.nack = wire::Nack::held, .sequence = sequence},
              frame.repeats == 0);
  }
  return true;
}

bool Receiver::execute(Endpoint& endpoint, const wire::VerdictCommand& command) {
  Machine* machine = parts_.tickets.machine_of(endpoint, command.ticket);
  if (machine == nullptr) return true;
  const wire::NackFrame nack{
      .nack = command.is_taken != 0 ? wire::Nack::taken : wire::Nack::returned,
      .sequence = command.ticket.sequence};
  command.is_taken != 0 ? links_.reply(*machine, nack) : hold_back(endpoint, *machine, nack, false);
  return true;
}

void Receiver::close_contexts(Endpoint& endpoint, const wire::ClosedContexts::Run& run) {
  if (run.first == run.last && endpoint.closed.find(run.first)) return;
  endpoint.closed.close(run);
  parts_.backpressure.invite_all(endpoint);
}

void Receiver::close_context_for_peer(Endpoint& endpoint, Context context, std::uint64_t value) {
  if (endpoint.closed.find(context)) return;
  close_contexts(endpoint, {context, context, value});
  endpoints_.notify(endpoint, wire::ClosedNotice{.context = context, .value = value});
}

void Receiver::abort(Endpoint& endpoint) {
  parts_.backpressure.forget_all(endpoint);
  parts_.collector.abort(endpoint);
}

/// For the frame just read.
wire::Arrival Receiver::arrival_of(const Machine& machine, const wire::EnvelopeFrame& frame) {
  return {.proposal = frame.proposal,
          .repeats = frame.repeats,
          .sender_waits = frame.proposal != Protocol::eager,
          .is_charged = 1,
          .context = frame.context,
          .stamp = Stamp(environment_.host_now()).units(),
          .ticket = {.source = directory_.name_of({machine.id, frame.source}),
                     .sequence = {machine.link.received}},
          .incarnation = machine.members[frame.source].incarnation,
          .tag = frame.tag,
          .immediate = frame.immediate,
          .length = frame.length};
}

void Receiver::admit(Endpoint& endpoint, Machine& machine, const wire::EnvelopeFrame& frame,
                     ByteView payload) {
  wire::Arrival arrival = arrival_of(machine, frame);
  const bool needs_receive =
      frame.synchronous != 0 ||
      may_be_of_broken_group(endpoint, frame.context, {machine.id, frame.source});
  bool collectable = frame.collectable != 0;
  if (frame.proposal == Protocol::eager) {
    const bool fits = payload.empty() || parts_.admission.fits_as_new(endpoint, payload.size());
    if (!fits || needs_receive) {
      const wire::Nack nack =
          needs_receive ? wire::Nack::deferred : parts_.admission.decline(endpoint, machine);
      links_.reply(machine, wire::NackFrame{.nack = nack, .sequence = arrival.ticket.sequence});
      arrival.sender_waits = 1;
    }
    if (!fits) payload = {};
    collectable = !fits;
  }
  if (collectable && !needs_receive && frame.length > 0 && frame.length <= wire::payload_limit) {
    arrival.collectable = 1;
    arrival.collecting = parts_.collector.has_room_for(endpoint, frame.length) ? 1 : 0;
  }
  if (arrival.sender_waits == 0) environment_.count_received(Protocol::eager, frame.length, true);
  machine.link.unawaited |= has_had_unawaited(endpoint, machine.id);
  parts_.admission.charge_envelope(endpoint);
  pass_on(endpoint, machine, arrival, payload);
  if (arrival.collecting != 0)
    parts_.collector.add(endpoint, machine, arrival.context, arrival.ticket, frame.length,
                         frame.collectable == wire::EnvelopeFrame::collectable_later);
}

void Receiver::offer_pick(Endpoint& endpoint, Machine& machine, const wire::EnvelopeFrame& frame,
                          ByteView payload) {
  wire::Arrival arrival = arrival_of(machine, frame);
  arrival.sender_waits = arrival.is_pick = 1;
  pass_on(endpoint, machine, arrival,
          parts_.admission.fits(endpoint, payload.size()) ? payload : ByteView{});
}

void Receiver::hold_back(Endpoint& endpoint, Machine& machine, const wire::NackFrame& nack,
                         bool is_new) {
  if (parts_.backpressure.refuse(endpoint, machine, nack, is_new))
    parts_.admission.review(endpoint);
}

void Receiver::pass_on(Endpoint& endpoint, Machine& machine, wire::Arrival& arrival,
                       ByteView payload) {
  const wire::PeerId name = arrival.ticket.source;
  const wire::PeerId source{machine.id, name.slot};
  if (!endpoint.matcher.is_briefed) parts_.standings.brief(endpoint);
  if (!directory_.is_rank(source) && endpoint.matcher.undrained.insert(name).second) {
    endpoint.peers.set(source, &PeerRecord::was_heard, true);
    endpoints_.note_acquaintance(endpoint, source);
    endpoint.matcher.known.insert(name.packed());
    if (name != source) parts_.standings.tell(endpoint, source);
  }
  bool is_urgent = false;
  if (arrival.sender_waits != 0) {
    arrival.ticket.proof = parts_.tickets.proof_of(endpoint, source, arrival.ticket.sequence);
    is_urgent = arrival.is_pick != 0 || (arrival.collecting == 0 && endpoint.may_await(machine));
  }
  Admission::charge_payload(endpoint, payload.size());
  endpoints_.notify(endpoint, arrival, payload, is_urgent);
}

}  // namespace orrery::core
