#include "core/match/kept_messages.hpp"

#include "base/invariant.hpp"

namespace orrery::core {
namespace {

/// Fewer round trips than this are not worth a part of the budget.
constexpr std::size_t many_left_behind = 256;

}  // namespace

Envelope KeptMessages::keep(const wire::Arrival& arrival, ByteView payload, SharedBytes* unfilled) {
  Envelope envelope = envelope_of(arrival);
  if (unfilled == nullptr)
    output_.tracer.reached(wire::Milestone::arrived, {}, {.peer = envelope.source},
                           envelope.proposal, envelope.sequence);
  if (arrival.is_charged == 0) credits_.charge(1, payload.size());
  Peer& peer = peers_[envelope.source];
  peer.incarnation = arrival.incarnation;
  ++peer.messages;
  ++size_;
  if (unfilled == nullptr && (!envelope.at_sender || envelope.collectable)) {
    auto& count = status_.unawaited[wire::MatcherStatus::class_of(peer.standing.machine)];
    count.store(count.load(std::memory_order_relaxed) + 1, std::memory_order_relaxed);
  }
  if (envelope.at_sender) {
    credits_.give_back(0, payload.size());
    count_in(envelope);
    if (envelope.collectable && !envelope.collecting) collect_if_room(envelope, arrival.context);
  } else {
    envelope.payload = unfilled != nullptr ? payloads_.make_room(payload.size(), *unfilled)
                                           : payloads_.store(payload);
    publish_bytes();
  }
  return envelope;
}

void KeptMessages::end_collection(Envelope& envelope, ByteView payload) {
  count_out(envelope);
  envelope.collecting = false;
  if (payload.empty()) return count_in(envelope);
  envelope.payload = payloads_.store(payload);
  envelope.at_sender = false;
  publish_bytes();
}

void KeptMessages::orphan(Envelope& envelope) {
  if (envelope.orphaned) return;
  count_out(envelope);
  envelope.collecting = false;
  Peer& peer = peers_[envelope.source];
  envelope.orphan(peer.incarnation);
  if (envelope.at_sender) ++peer.withdrawn;
}

void KeptMessages::release(const Envelope& envelope) {
  if (envelope.at_sender) {
    count_out(envelope);
  } else {
    payloads_.remove(envelope.payload);
    publish_bytes();
  }
  credits_.give_back(envelope.is_past_cap ? 0 : 1, envelope.at_sender ? 0 : envelope.length);
  Peer& peer = peers_[envelope.source];
  --peer.messages;
  if (envelope.at_sender && envelope.orphaned) --peer.withdrawn;
  --size_;
  report_if_drained(peer);
}

void KeptMessages::drop(const Envelope& envelope, Cause cause, std::uint64_t value) {
  release(envelope);
  if (envelope.at_sender && !envelope.orphaned)
    output_.submit(
        wire::ReleaseCommand{.cause = cause, .ticket = envelope.ticket(), .value = value});
}

void KeptMessages::begin_loan(const Envelope& envelope, Incarnation sender) {
  Peer& peer = peers_[envelope.source];
  if (!envelope.orphaned) peer.incarnation = sender;
  ++peer.messages;
}

void KeptMessages::end_loan(wire::PeerId source) {
  Peer& peer = peers_[source];
  ORRERY_INVARIANT(peer.messages > 0);
  --peer.messages;
  report_if_drained(peer);
}

void KeptMessages::report_if_drained(const Peer& peer) {
  if (peer.is_drained() || peer.is_drained_amid_leave())
    output_.submit(wire::DrainedCommand{.peer = peer.standing.peer});
}

void KeptMessages::publish_bytes() {
  status_.kept_bytes.store(payloads_.used_bytes(), std::memory_order_relaxed);
  status_.peak_bytes.store(payloads_.peak_bytes(), std::memory_order_relaxed);
}

void KeptMessages::set_reads_ahead(bool reads_ahead) {
  reads_ahead_ = reads_ahead;
  status_.reads_ahead.store(reads_ahead ? 1 : 0, std::memory_order_relaxed);
}

/// The agent also charges the payloads that are on their way to receives. So it may have left this
/// one with its sender though the budget has room, and that send would need a receive to end.
void KeptMessages::collect_if_room(Envelope& envelope, Context context) {
  if (has_room_for(envelope.length + (are_many_left_behind() ? read_ahead_bytes() : 0)))
    collect(envelope, context);
}

void KeptMessages::count_in(const Envelope& envelope) {
  if (envelope.collecting) due_bytes_ += wire::charge_for(envelope.length);
  if (is_left_behind(envelope) && ++left_behind_ == many_left_behind) set_reads_ahead(true);
}

void KeptMessages::count_out(const Envelope& envelope) {
  if (envelope.collecting) due_bytes_ -= wire::charge_for(envelope.length);
  if (!is_left_behind(envelope)) return;
  ORRERY_INVARIANT(left_behind_ > 0);
  if (left_behind_-- == many_left_behind) set_reads_ahead(false);
}

void KeptMessages::collect(Envelope& envelope, Context context) {
  count_out(envelope);
  envelope.collecting = true;
  count_in(envelope);
  output_.submit(wire::CollectCommand{
      .context = context, .ticket = envelope.ticket(), .length = envelope.length});
}

}  // namespace orrery::core
