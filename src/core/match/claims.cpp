#include "core/match/claims.hpp"

namespace orrery::core {
namespace {

wire::ReceiveClaimedCommand command_of(const PendingCopy& copy) {
  return {.request = copy.report.request,
          .claim = copy.claim.value(),
          .buffer = {copy.report.address, copy.room}};
}

}  // namespace

void Claims::add(const PostedReceive& probe, Context context, const Envelope& envelope) {
  const PoolIndex index = claims_.add({envelope, context});
  all_.append(index);
  by_source_.append(peers_[envelope.source].claims, index);
  by_request_[probe.request.value] = index;
  if (envelope.collecting) collecting_[key_of(envelope.ticket())] = probe.request;
  output_.complete(Deliveries::describe(probe, envelope, messages_.sender_of(envelope)));
}

void Claims::receive(const wire::ReceiveClaimedCommand& command) {
  Claim& claim = at(command.claim);
  const PostedReceive receive{.buffer = command.buffer, .request = command.request};
  const bool is_last = command.request == command.claim;
  const bool is_held = claim.state == Claim::State::held;
  if (claim.is_copying || (!is_held && is_withheld(claim))) return stalled_.push_back(command);
  if (!is_held) output_.complete(failure_of(receive, claim));
  const Delivery outcome = is_held
                               ? deliveries_.deliver(receive, claim.context, claim.envelope, true)
                               : Delivery::refused;
  if (outcome == Delivery::tentative) {
    claim.is_copying = true;
    deliveries_.pending(command.request).claim = command.claim;
    return;
  }
  if (outcome == Delivery::taken) note_receipt(claim);
  if (is_last) return end(command.claim);
  if (outcome == Delivery::taken && claim.envelope.at_sender) {
    claim.fetch = command.request;
    fetched_[command.request.value] = command.claim;
  }
}

void Claims::end_copy(const PendingCopy& copy, bool succeeded) {
  const wire::ReceiveClaimedCommand command = command_of(copy);
  Claim& claim = at(command.claim);
  claim.is_copying = false;
  if (claim.state != Claim::State::held) {
    receive(command);
  } else {
    if (succeeded) {
      messages_.release(claim.envelope);
      note_receipt(claim);
      deliveries_.conclude(copy.report, copy.envelope);
    } else {
      output_.fail(command.request, Cause::bad_buffer, copy.report.peer);
    }
    if (command.request == command.claim) end(command.claim);
  }
  retry_stalled();
}

void Claims::match_again(const PendingCopy& copy) {
  const wire::ReceiveClaimedCommand command = command_of(copy);
  at(command.claim).is_copying = false;
  receive(command);
  retry_stalled();
}

void Claims::retry_stalled() {
  for (const wire::ReceiveClaimedCommand& command : std::exchange(stalled_, {})) receive(command);
}

void Claims::note_failure(const wire::CompletionReport& report) {
  const auto entry = fetched_.extract(report.request.value);
  if (!entry || report.cause < Cause::peer_left || report.cause > Cause::self_stopped) return;
  Claim& claim = at(entry.mapped());
  // The fetch may have succeeded, and another operation have had its request since.
  const Envelope& envelope = claim.envelope;
  if (report.matched != 0 && report.peer == envelope.source && report.tag == envelope.tag &&
      report.value == envelope.immediate) {
    claim.cause = report.cause;
  }
}

Envelope* Claims::end_collection(const wire::Ticket& ticket) {
  const auto entry = collecting_.extract(key_of(ticket));
  if (!entry) return nullptr;
  Claim& claim = at(entry.mapped());
  return claim.has_message() && claim.envelope.collecting ? &claim.envelope : nullptr;
}

void Claims::close() {
  all_.for_each([&](PoolIndex index) {
    Claim& claim = claims_[index];
    if (claim.has_message()) drop(claim, Cause::closed, Cause::closed);
    if (is_withheld(claim)) claim.cause = Cause::closed;
  });
  is_closed_ = true;
  retry_stalled();
}

void Claims::for_each_from(wire::PeerId source, absl::FunctionRef<void(Claim&)> visit) {
  by_source_.for_each(peers_[source].claims, [&](PoolIndex index) {
    Claim& claim = claims_[index];
    const Envelope before = claim.envelope;
    if (claim.has_message()) visit(claim);
    // An orphan has no sequence number to be found by.
    if (before.collecting && claim.envelope.orphaned) collecting_.erase(key_of(before.ticket()));
  });
}

void Claims::drop(Claim& claim, Cause senders_cause, Cause claims_cause) {
  const Incarnation sender = messages_.sender_of(claim.envelope);
  messages_.drop(claim.envelope, senders_cause);
  if (claim.envelope.collecting) collecting_.erase(key_of(claim.envelope.ticket()));
  // Its receive names this sender, though there may be a successor by then.
  claim.envelope.orphan(sender);
  claim.envelope.collecting = false;
  if (claim.state == Claim::State::held) claim.cause = claims_cause;
  claim.state = Claim::State::is_void;
}

wire::CompletionReport Claims::failure_of(const PostedReceive& receive, Claim& claim) {
  const Envelope& envelope = claim.envelope;
  if (claim.cause == Cause::message_withdrawn) {
    wire::CompletionReport report =
        Deliveries::describe(receive, envelope, messages_.sender_of(envelope));
    report.cause = std::exchange(claim.cause, Cause::bad_argument);
    return report;
  }
  // No loss is reported of a sender that has left, so no return would ever follow this one.
  const Peer& sender = peers_[envelope.source];
  if (claim.cause == Cause::peer_unreachable && !sender.is_quarantined() &&
      sender.standing.has_left != 0) {
    claim.cause = Cause::peer_left;
  }
  return {.cause = claim.cause, .request = receive.request, .peer = envelope.source};
}

/// Once a receive has had the message, another is the caller's mistake.
void Claims::note_receipt(Claim& claim) {
  claim.state = Claim::State::is_void;
  claim.cause = Cause::bad_argument;
}

/// Whether an error of the claim would give away news of its sender too early.
bool Claims::is_withheld(const Claim& claim) {
  return !is_closed_ && peers_[claim.envelope.source].standing.is_withheld != 0;
}

void Claims::end(wire::RequestId request) {
  const PoolIndex index = by_request_.extract(request.value).mapped();
  const Claim claim = claims_[index];
  claims_.remove(index);
  all_.remove(index);
  const PoolIndex next = by_source_.unlink(index);
  if (PoolIndex& oldest = peers_[claim.envelope.source].claims; oldest == index) oldest = next;
  if (claim.envelope.collecting) collecting_.erase(key_of(claim.envelope.ticket()));
  const auto fetch = claim.fetch ? fetched_.find(claim.fetch->value) : fetched_.end();
  if (fetch != fetched_.end() && fetch->second == request) fetched_.erase(fetch);
  if (claim.has_message()) messages_.drop(claim.envelope, Cause::cancelled);
}

}  // namespace orrery::core
