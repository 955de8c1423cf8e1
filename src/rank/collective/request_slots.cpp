#include "rank/collective/request_slots.hpp"

namespace orrery::rank {
namespace {

/// After so many detached messages, one is awaited. That limits how far the root of short
/// broadcasts can run ahead. It is a prime, so that each of the root's neighbours has its turn.
constexpr std::uint32_t most_detached = 65'521;

}  // namespace

void RequestSlots::send(Slot slot, const collective::Envelope& envelope, ByteView data) {
  requests_[slot] =
      group_.send(group_.collective_context(), Rank{envelope.peer}, tag_of(envelope.stream), data,
                  {.immediate = envelope.signature.value}, envelope.synchronous);
}

void RequestSlots::receive(Slot slot, const collective::Envelope& envelope, ByteSpan buffer) {
  requests_[slot] = group_.receive(group_.collective_context(), Rank{envelope.peer},
                                   {tag_of(envelope.stream), collective::kind_mask}, buffer);
}

std::optional<collective::Ending> RequestSlots::ending(Slot slot) {
  const RequestState& request = *Handles::state(requests_[slot]);
  if (!request.finished()) return std::nullopt;
  const Completion& done = request.completion;
  const Rank peer = request.peer == any_source ? done.peer : request.peer;
  return {{request.cause, peer.value, done.length, done.immediate, request.detail}};
}

bool RequestSlots::detach(Slot slot) {
  // Of two members that have sent to each other, at least one must see the other's message.
  std::atomic_thread_fence(std::memory_order_seq_cst);
  std::uint32_t& detached = group_.history().detached_messages;
  if (requests_[slot].test()) {
    detached %= most_detached;
    return false;
  }
  if (detached == most_detached) return false;
  ++detached;
  group_.session().detach(*Handles::release(std::move(requests_[slot])));
  return true;
}

void RequestSlots::cancel(Slot slot) {
  group_.session().cancel(*Handles::state(requests_[slot]), true);
}

}  // namespace orrery::rank
