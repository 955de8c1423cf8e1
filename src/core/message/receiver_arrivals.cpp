// An envelope that has just come in a stream: whether it is refused, taken, kept or sent back.
#include "core/endpoint/lasting_loss.hpp"
#include "core/message/receiver.hpp"
#include "wire/contexts.hpp"

namespace orrery::core {
namespace {

/// Only the library knows which groups a loss has broken, and it may not say so until it
/// acknowledges the return. So such a part of a collective is not confirmed before it is received.
bool may_be_of_broken_group(Endpoint& endpoint, Context context, wire::PeerId source) {
  return context.value >= wire::private_contexts && endpoint.quarantine(source) != nullptr;
}

/// The end of a send that no receive may get, if this is one.
std::optional<wire::FinishFrame> refusal_of(const tl::expected<Endpoint*, Cause>& target,
                                            const Member& source, const wire::EnvelopeFrame& frame,
                                            const Envelope& envelope) {
  const wire::SequenceNumber sequence = envelope.sequence;
  if (source.stream_is_behind || source.evicted)
    return {{.cause = Cause::peer_died, .sequence = sequence}};
  if (!target) return {{.cause = target.error(), .sequence = sequence}};
  if (!(*target)->receiving) return {{.cause = Cause::peer_left, .sequence = sequence}};
  if (keeps_lost(**target, envelope.source))
    return {{.cause = Cause::peer_unreachable, .sequence = sequence}};
  const auto closed = (*target)->breakage(frame.context, {frame.tag.value >> wire::round_bits});
  if (!closed) return std::nullopt;
  return {{.cause = Cause::group_broken, .sequence = sequence, .value = *closed}};
}

}  // namespace

bool Receiver::receive(Machine& machine, const wire::EnvelopeFrame& frame, ByteView payload) {
  Envelope envelope{.tag = frame.tag,
                    .immediate = frame.immediate,
                    .length = frame.length,
                    .proposal = frame.proposal,
                    .at_sender = frame.proposal != Protocol::eager,
                    .collectable = frame.collectable != 0 && frame.length > 0 &&
                                   frame.length <= wire::payload_limit,
                    .sequence = {machine.link.received},
                    .source = {machine.id, frame.source}};
  if (envelope.length != frame.length || envelope.proposal != frame.proposal) return false;
  const Member* source = directory_.find(envelope.source);
  if (source == nullptr) return false;
  const auto target = endpoints_.addressed(frame.target, frame.life);
  if (const auto refusal = refusal_of(target, *source, frame, envelope)) {
    links_.reply(machine, *refusal);
    if (refusal->cause == Cause::group_broken) note_sender(**target, envelope.source);
    // A frame that its sender has made void may have answered a search of the present life.
    if (endpoints_.in(frame.target) != nullptr)
      searcher_.note_bypass(*endpoints_.seats()[frame.target.value].endpoint, frame.context,
                            envelope);
    return true;
  }
  Endpoint& endpoint = **target;
  note_sender(endpoint, envelope.source);
  if (frame.repeats == 0) searcher_.finish_cancels_before(endpoint, frame.context, envelope);
  if (endpoint.quarantine(envelope.source) != nullptr)
    searcher_.note_bypass(endpoint, frame.context, envelope);
  if (Admission::is_out_of_order(endpoint, machine, frame)) {
    match_without_keeping(endpoint, machine, {envelope, frame.context}, payload,
                          frame.overtakes != 0);
    return true;
  }

  const bool synchronous = frame.synchronous != 0;
  const Meeting meeting =
      meet_receive(endpoint, machine, {envelope, frame.context}, payload, synchronous);
  if (meeting == Meeting::taken) return true;
  if (admission_.has_room(endpoint)) {
    const bool in_doubt = may_be_of_broken_group(endpoint, frame.context, envelope.source);
    if (in_doubt) envelope.collectable = false;
    if (meeting == Meeting::none)
      machine.link.unawaited |= !envelope.at_sender || envelope.collectable;
    admission_.keep(endpoint, machine, envelope, synchronous || in_doubt, payload);
    present(endpoint, {envelope, frame.context});
  } else {
    match_without_keeping(endpoint, machine, {envelope, frame.context}, payload, false);
  }
  return true;
}

/// For a message that has just arrived. One that is `awaited` must be kept all the same: for a
/// trial, or because a trial blocks its receive.
Receiver::Meeting Receiver::meet_receive(Endpoint& endpoint, Machine& machine, const Kept& message,
                                         ByteView payload, bool synchronous) {
  const Envelope& envelope = message.envelope;
  if (endpoint.quarantine(envelope.source) != nullptr) return Meeting::none;
  PostedQueue& posted = endpoint.queues(message.context).posted;
  while (true) {
    const PoolIndex found = posted.find(envelope.source, envelope.tag);
    if (found == no_index || posted[found].mode == wire::ReceiveMode::claim) return Meeting::none;
    if (is_blocked(endpoint, message.context, posted[found])) return Meeting::awaited;
    if (posted[found].mode == wire::ReceiveMode::peek) {
      show(endpoint, posted.take(found), envelope);
    } else if (!needs_copy(endpoint, posted[found], envelope)) {
      deliver(endpoint, posted.take(found), envelope, payload);
      return Meeting::taken;
    } else if (!synchronous && endpoint.payloads.fits(payload.size()) &&
               admission_.has_room(endpoint)) {
      return Meeting::awaited;
    } else {
      deliver_arrival(endpoint, machine, posted.take(found), envelope, payload);
      return Meeting::taken;
    }
  }
}

bool Receiver::deliver_if_awaited(Endpoint& endpoint, Context context, const Envelope& envelope,
                                  ByteView payload) {
  // No receive waits in a context that is closed, nor at an endpoint that has stopped receiving.
  if (!endpoint.held.empty() || endpoint.quarantine(envelope.source) != nullptr) return false;
  if (!endpoint.searches.cancels.empty() || endpoint.is_blocked(context)) return false;
  PostedQueue& posted = endpoint.queues(context).posted;
  const PoolIndex found = posted.find(envelope.source, envelope.tag);
  if (found == no_index || posted[found].mode != wire::ReceiveMode::take ||
      needs_copy(endpoint, posted[found], envelope)) {
    return false;
  }
  note_sender(endpoint, envelope.source);
  deliver(endpoint, posted.take(found), envelope, payload);
  return true;
}

void Receiver::note_sender(Endpoint& endpoint, wire::PeerId source) const {
  if (!directory_.is_rank(source)) endpoint.heard_from.insert(source);
}

/// For a message that can't be kept for a trial. If it needs a copy, its send must not succeed
/// before that has, so it ends like one whose payload was fetched.
void Receiver::deliver_arrival(Endpoint& endpoint, Machine& machine, const PostedReceive& receive,
                               Envelope envelope, ByteView payload) {
  if (needs_copy(endpoint, receive, envelope)) admission_.defer(machine, envelope);
  deliver(endpoint, receive, envelope, payload);
}

/// At the cap on envelopes, a message that no receive or claim takes goes back to its sender, even
/// if a probe has seen it.
void Receiver::match_without_keeping(Endpoint& endpoint, Machine& machine, Kept message,
                                     ByteView payload, bool overtakes) {
  Envelope& envelope = message.envelope;
  PostedQueue& posted = endpoint.queues(message.context).posted;
  while (endpoint.quarantine(envelope.source) == nullptr) {
    const PoolIndex found = posted.find(envelope.source, envelope.tag);
    if (found == no_index) break;
    if (is_blocked(endpoint, message.context, posted[found])) {
      admission_.send_back(endpoint, machine, overtakes);
      endpoint.blockages.at(message.context).bypassed.insert(machine.id);
      return admission_.suspend_search(endpoint, machine.id);
    }
    if (!Admission::may_take(endpoint, machine, posted[found], overtakes)) break;
    const PostedReceive receive = posted.take(found);
    switch (receive.mode) {
      case wire::ReceiveMode::take:
        return deliver_arrival(endpoint, machine, receive, envelope, payload);
      case wire::ReceiveMode::peek: show(endpoint, receive, envelope); break;
      case wire::ReceiveMode::claim:
        // The payload stays with the sender, like that of all messages past the cap.
        envelope.collectable = false;
        machine.link.unawaited |= !envelope.at_sender;
        admission_.keep(endpoint, machine, envelope, true, payload);
        hand_over(endpoint, receive, message);
        return;
    }
  }
  admission_.send_back(endpoint, machine, overtakes);
}

}  // namespace orrery::core
