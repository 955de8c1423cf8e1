// The rings that are delegated to shards, as pair_receiver.hpp describes.
#include "core/match/pair_receiver.hpp"

namespace orrery::core {
namespace {

/// They are searched one by one.
constexpr std::size_t most_receives = 256;

std::size_t shard_for(wire::RingName name) {
  return PairReceiver::shard_of({name.value - 1});
}

}  // namespace

void PairReceiver::delegate_for(const wire::ReceiveCommand& receive) {
  Ring* ring = find(receive.source, wire::ring_of(receive.context));
  if (ring == nullptr || ring->name == wire::RingName{} || ring->is_delegated ||
      ring->place == Ring::dormant || ring->is_closing || ring->has_had_offer ||
      !is_within_allowance() || !matcher_.has_nothing_for(receive)) {
    return;
  }
  ring->receives.reserve(most_receives);
  delegated_[shard_for(ring->name)].push_back(ring);
  ++delegated_count_;
  end_polling(*ring);
  ring->is_delegated = true;
}

PairReceiver::Ring* PairReceiver::find_delegated(const wire::ReceiveCommand& receive) {
  for (Ring* ring : delegated_[shard_of(receive.context)]) {
    if (ring->source == receive.source && ring->name == wire::ring_of(receive.context)) return ring;
  }
  return nullptr;
}

bool PairReceiver::keep(const wire::ReceiveCommand& receive) {
  Ring* ring = find_delegated(receive);
  if (ring == nullptr) return false;
  auto& receives = ring->receives;
  if (ring->first_receive == receives.size() || receives.size() == most_receives) {
    const auto matched = static_cast<std::ptrdiff_t>(std::exchange(ring->first_receive, 0));
    receives.erase(receives.begin(), receives.begin() + matched);
  }
  if (receives.size() == most_receives) return false;
  receives.push_back(receive);
  return true;
}

/// A message stays in its ring for as long as no receive waits there.
bool PairReceiver::match(std::size_t shard,
                         absl::FunctionRef<bool(const wire::CompletionReport&, ByteView)> deliver) {
  for (Ring* ring : delegated_[shard]) {
    const std::uint64_t start = ring->reader.position();
    while (ring->first_receive < ring->receives.size()) {
      wire::PairReader reader = ring->reader;
      const auto record = reader.read();
      if (reader.is_damaged()) return false;
      if (!record) break;
      const wire::PairEnvelope envelope = record->envelope;
      const auto waiting = std::span(ring->receives).subspan(ring->first_receive);
      const auto taker = std::ranges::find_if(waiting, [&](const wire::ReceiveCommand& receive) {
        return Pattern{receive.source, receive.tag, receive.ignore}.accepts(ring->source,
                                                                            envelope.tag);
      });
      if (envelope.kind != wire::PairRecord::message || taker == waiting.end() ||
          taker->context != envelope.context || taker->buffer.length < record->payload.size()) {
        return false;
      }
      if (ring->reader.position() != start) reader.prefetch_burst(record->payload.size());
      const wire::CompletionReport report{.protocol = Protocol::eager,
                                          .matched = 1,
                                          .request = taker->request,
                                          .peer = ring->source,
                                          .address = taker->buffer.address,
                                          .incarnation = ring->incarnation,
                                          .tag = envelope.tag,
                                          .length = record->payload.size(),
                                          .value = envelope.immediate};
      if (!deliver(report, record->payload)) return false;
      std::move_backward(waiting.begin(), taker, taker + 1);
      ++ring->first_receive;
      ++ring->uncounted_messages;
      ring->uncounted_bytes += report.length;
      ring->reader = reader;
    }
    if (ring->reader.position() != start) ring->reader.release();
  }
  return true;
}

bool PairReceiver::count_matches(Ring& ring) {
  messages_ += ring.uncounted_messages;
  bytes_ += std::exchange(ring.uncounted_bytes, 0);
  publish_counts();
  return std::exchange(ring.uncounted_messages, 0) > 0;
}

void PairReceiver::recall_rivals_of(const wire::ReceiveCommand& receive) {
  if (delegated_count_ == 0) return;
  if (receive.source == wire::any_peer) return recall(shard_of(receive.context));
  if (Ring* ring = find_delegated(receive)) recall(*ring);
}

void PairReceiver::recall(std::size_t shard) {
  while (!delegated_[shard].empty()) recall(*delegated_[shard].back());
}

void PairReceiver::recall(Ring& ring) {
  if (!std::exchange(ring.is_delegated, false)) return;
  std::erase(delegated_[shard_for(ring.name)], &ring);
  --delegated_count_;
  count_matches(ring);
  begin_polling(ring);
  for (const auto& receive :
       std::span(ring.receives).subspan(std::exchange(ring.first_receive, 0))) {
    host_.note_recalled(receive);
    matcher_.execute(receive);
  }
  ring.receives.clear();
}

}  // namespace orrery::core
