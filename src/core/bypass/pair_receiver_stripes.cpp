// The rings that are delegated to stripes, as pair_receiver.hpp describes.
#include "core/bypass/pair_receiver.hpp"

namespace orrery::core {

void PairReceiver::delegate_for(const wire::ReceiveCommand& receive) {
  Ring* ring = find(receive.source, wire::ring_of(receive.context));
  if (ring == nullptr || ring->name == wire::common_ring || ring->place == Ring::dormant ||
      ring->is_closing || ring->has_had_offer || !is_within_allowance() ||
      !matcher_.has_nothing_for(receive)) {
    return;
  }
  ring->receives.reserve(most_receives_in_ring);
  delegated_[stripe_of(receive.context)].push_back(ring);
  ++delegated_count_;
  end_polling(*ring);
  ring->is_delegated = true;
}

PairReceiver::Ring* PairReceiver::find_delegated(const wire::ReceiveCommand& receive) {
  for (Ring* ring : delegated_[stripe_of(receive.context)]) {
    if (ring->source == receive.source && ring->name == wire::ring_of(receive.context)) return ring;
  }
  return nullptr;
}

bool PairReceiver::keep(const wire::ReceiveCommand& receive) {
  Ring* ring = find_delegated(receive);
  if (ring == nullptr || ring->receives.size() == most_receives_in_ring) return false;
  ring->receives.push_back(receive);
  return true;
}

/// A message stays in its ring for as long as no receive waits there.
bool PairReceiver::match(Ring& ring, Deliver deliver) {
  auto waiting = ring.receives.begin();
  wire::PairReader reader = ring.reader;
  for (; waiting != ring.receives.end(); ++waiting) {
    const auto record = reader.read();
    if (!record) break;
    const wire::PairEnvelope envelope = record->envelope;
    const auto taker = std::find_if(waiting, ring.receives.end(), [&](const auto& receive) {
      return Pattern{receive.source, receive.tag, receive.ignore}.accepts(ring.source,
                                                                          envelope.tag);
    });
    if (envelope.kind != wire::PairRecord::message || taker == ring.receives.end() ||
        taker->context != envelope.context || taker->buffer.length < record->payload.size()) {
      break;
    }
    if (waiting != ring.receives.begin()) reader.prefetch_burst(record->payload.size());
    const wire::CompletionReport report{.protocol = Protocol::eager,
                                        .matched = 1,
                                        .request = taker->request,
                                        .peer = ring.source,
                                        .address = taker->buffer.address,
                                        .incarnation = ring.incarnation,
                                        .tag = envelope.tag,
                                        .length = record->payload.size(),
                                        .value = envelope.immediate};
    if (!deliver(report, record->payload)) break;
    std::move_backward(waiting, taker, taker + 1);
    ++ring.uncounted_messages;
    ring.uncounted_bytes += report.length;
    ring.reader = reader;
  }
  if (waiting != ring.receives.begin()) ring.reader.release();
  ring.receives.erase(ring.receives.begin(), waiting);
  return !reader.is_damaged() && reader.position() == ring.reader.position();
}

bool PairReceiver::count_matches(Ring& ring) {
  messages_ += ring.uncounted_messages;
  bytes_ += std::exchange(ring.uncounted_bytes, 0);
  publish_counts();
  return std::exchange(ring.uncounted_messages, 0) > 0;
}

void PairReceiver::recall_rivals_of(const wire::ReceiveCommand& receive) {
  if (receive.source == wire::any_peer) return recall_stripe(stripe_of(receive.context));
  if (Ring* ring = find_delegated(receive)) recall(*ring);
}

void PairReceiver::recall(Ring& ring) {
  if (!std::exchange(ring.is_delegated, false)) return;
  std::erase(delegated_[stripe_of({ring.name.value - 1})], &ring);
  --delegated_count_;
  count_matches(ring);
  begin_polling(ring);
  for (const wire::ReceiveCommand& receive : ring.receives) {
    host_.note_recalled(receive);
    matcher_.execute(receive);
  }
  ring.receives.clear();
}

}  // namespace orrery::core
