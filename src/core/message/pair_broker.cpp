#include "core/message/pair_broker.hpp"

#include <bit>

namespace orrery::core {
namespace {

using wire::PairEvent;
using wire::PairRing;

constexpr std::uint64_t largest_first_ring = 64 * kibibyte;
/// A smaller one would serve a context worse than the common ring does.
constexpr std::uint64_t least_for_context = 32 * kibibyte;
/// For anything shorter, the further turn of the agent would cost more than the ring saves.
constexpr std::uint64_t shortest_transfer = 32 * kibibyte;
/// Above this, the agent's one copy beats the ring's two if it has cores to spare, or if the
/// receiver's core has other copies to make.
constexpr std::uint64_t longest_usual_transfer = 4 * mebibyte;
/// A receiver with so many unread notices is told of no more admissions, which only keeps its
/// senders on the way through the agent.
constexpr std::uint64_t unread_notice_limit = 4096;

std::uint64_t notices_read_by(const Endpoint& receiver) {
  return receiver.matcher.status->pair_notices_read.load();
}

}  // namespace

bool PairBroker::execute(Endpoint& endpoint, const wire::PairCommand& command, bool is_held) {
  switch (command.request) {
    case wire::PairRequest::ring:
      if (is_held || !grant(endpoint, command)) {
        const wire::PairNotice refusal{
            .event = PairEvent::refused, .peer = command.peer, .ring = command.ring};
        endpoints_.notify(endpoint, refusal, {}, false);
      }
      return true;
    case wire::PairRequest::wake:
      wake({endpoint.id.slot, command.peer.slot, command.ring});
      return true;
    case wire::PairRequest::closed: close(endpoint, command); return true;
    case wire::PairRequest::copied: end_transfer(endpoint, command); return true;
  }
  return false;
}

void PairBroker::note_send(const Endpoint& sender, const wire::SendCommand& send) {
  for (Ends ends{sender.id.slot, send.peer.slot, wire::ring_of(send.context)};; ends.ring = {}) {
    if (Ring* ring = find(ends)) {
      ++ring->sends;
      if (!std::exchange(ring->is_listed, true)) to_admit_.push_back(ends);
    }
    if (ends.ring == wire::RingName{}) return;
  }
}

bool PairBroker::begin_transfer(Endpoint& receiver, const wire::FetchCommand& fetch) {
  const wire::PeerId source = fetch.ticket.source;
  const std::uint64_t length = std::min(fetch.length, fetch.buffer.length);
  if (fetch.is_attended == 0 || source.machine != receiver.id.machine ||
      length < shortest_transfer || fetch.condition != wire::FetchCondition::always) {
    return false;
  }
  if (length > longest_usual_transfer &&
      (receiver.unfinished > 1 || environment_.host.has_spare_cores()))
    return false;
  const Ring* ring = find({source.slot, receiver.id.slot});
  if (ring == nullptr || ring->is_revoked || ring->is_unused || ring->capacity < shortest_transfer)
    return false;
  Endpoint* sender = endpoint_of(source.slot, ring->sender);
  const auto send = sender_.waiting_send(directory_.self(), fetch.ticket.sequence);
  if (sender == nullptr || !send || !may_talk(*sender, receiver) ||
      !environment_.host.should_push(ring->sender, send->second))
    return false;
  const auto notice = [length, serial = ++last_serial_](PairEvent event, wire::RequestId request,
                                                        wire::Extent buffer) {
    return wire::PairNotice{
        .event = event, .number = serial, .buffer = buffer.part(0, length), .request = request};
  };
  tell(receiver, {source.slot, receiver.id.slot},
       notice(PairEvent::pull, fetch.request, fetch.buffer));
  tell(*sender, {source.slot, receiver.id.slot},
       notice(PairEvent::push, send->first, send->second));
  return true;
}

void PairBroker::end_transfer(Endpoint& receiver, const wire::PairCommand& command) {
  if (command.receive.value >= receiver.requests.size()) return;
  const RequestRecord record = receiver.requests[command.receive.value];
  if (record.place != RequestRecord::Place::puller ||
      !puller_.take_over(record.index, command.peer, command.bytes))
    return;
  if (Endpoint* sender = endpoints_.in(command.peer.slot))
    tell(*sender, {sender->id.slot, receiver.id.slot},
         {.event = PairEvent::halt, .number = command.number});
}

void PairBroker::flush() {
  std::erase_if(to_admit_, [&](Ends ends) {
    Ring* ring = find(ends);
    if (ring == nullptr) return true;
    Endpoint& receiver = *endpoints_.in(ends.receiver);
    if (!sender_.is_clear(receiver.id)) return false;
    ring->is_listed = false;
    Endpoint* sender = endpoint_of(ends.sender, ring->sender);
    if (sender != nullptr && may_talk(*sender, receiver) &&
        receiver.matcher.pair_notices - notices_read_by(receiver) < unread_notice_limit) {
      tell(receiver, ends, {.event = PairEvent::admitted, .number = ring->sends});
    }
    return true;
  });
}

void PairBroker::tick() {
  for (auto entry = rings_.begin(); entry != rings_.end();) {
    auto& [ends, ring] = *entry;
    Endpoint* sender = endpoint_of(ends.sender, ring.sender);
    Endpoint* receiver = endpoint_of(ends.receiver, ring.receiver);
    if (receiver == nullptr) {
      if (sender != nullptr) tell(*sender, ends, {.event = PairEvent::closed});
      entry = rings_.erase(entry);
      continue;
    }
    const bool is_unwanted = sender == nullptr || ring.is_unused || admission_.is_tight(*receiver);
    if (is_unwanted && !std::exchange(ring.is_revoked, true))
      tell(*receiver, ends, {.event = PairEvent::revoked});
    ++entry;
  }
}

bool PairBroker::grant(Endpoint& sender, const wire::PairCommand& command) {
  // A trace pairs a send with its receive by their place in the agent's stream. A protocol that the
  // user has set is also the agent's to carry out.
  if (environment_.tracer.recording() || environment_.settings.protocol != Protocol::automatic)
    return false;
  Endpoint* receiver = endpoints_.in(command.peer.slot);
  if (receiver == nullptr || receiver->id != command.peer || !receiver->session ||
      !may_talk(sender, *receiver)) {
    return false;
  }
  const Ends ends{sender.id.slot, command.peer.slot, command.ring};
  Ring* earlier = find(ends);
  if (earlier != nullptr) {
    // It goes at the next tick, so a sender that keeps asking costs the receiver little.
    earlier->is_unused |= earlier->sender != sender.session || command.bytes <= earlier->capacity;
    if (earlier->is_unused || earlier->is_revoked) return false;
  }
  const std::uint64_t present = earlier != nullptr ? earlier->capacity : 0;
  const std::uint64_t capacity = capacity_for(*receiver, command.ring, present, command.bytes);
  if (capacity == present) {
    if (notices_read_by(*receiver) == receiver->matcher.pair_notices)
      tell(*receiver, ends,
           {.event = PairEvent::crowded, .capacity = static_cast<std::uint32_t>(first_capacity())});
    return false;
  }

  wire::PairNotice notice{.event = PairEvent::opened,
                          .capacity = static_cast<std::uint32_t>(capacity),
                          .number = ++last_serial_,
                          .incarnation = directory_.find(sender.id)->incarnation};
  if (!environment_.host.share_ring(*sender.session, *receiver->session, notice)) return false;
  admission_.set_ring_capacity(*receiver, receiver->credit.ring_capacity - present + capacity);
  if (earlier == nullptr || !earlier->is_listed) to_admit_.push_back(ends);
  rings_[ends] = {.sender = *sender.session,
                  .receiver = *receiver->session,
                  .serial = notice.number,
                  .capacity = capacity,
                  .sends = command.number,
                  .is_listed = true};
  tell(*receiver, ends, notice);
  notice.event = PairEvent::granted;
  notice.incarnation = directory_.find(receiver->id)->incarnation;
  tell(sender, ends, notice);
  return true;
}

/// One unread wake-up is enough, so no sender can flood a receiver with them. A collective
/// that waits in a segment needs them even if the pair has lost its ring.
void PairBroker::wake(Ends ends) {
  Endpoint* receiver = endpoints_.in(ends.receiver);
  if (receiver == nullptr || !receiver->session) return;
  Ring* ring = find(ends);
  std::uint64_t& woken_at = ring != nullptr ? ring->woken_at : receiver->matcher.woken_at;
  if (notices_read_by(*receiver) < woken_at) return;
  tell(*receiver, ends, {.event = PairEvent::woken});
  woken_at = receiver->matcher.pair_notices;
}

void PairBroker::close(Endpoint& receiver, const wire::PairCommand& command) {
  const Ends ends{command.peer.slot, receiver.id.slot, command.ring};
  const Ring* ring = find(ends);
  if (ring == nullptr || ring->serial != command.number) return;
  admission_.set_ring_capacity(receiver, receiver.credit.ring_capacity - ring->capacity);
  admission_.review(receiver);
  if (Endpoint* sender = endpoint_of(ends.sender, ring->sender))
    tell(*sender, ends, {.event = PairEvent::closed});
  rings_.erase(ends);
}

/// The first rings of all ranks take a quarter of the limit.
std::uint64_t PairBroker::first_capacity() const {
  return std::clamp<std::uint64_t>(std::bit_floor(capacity_limit() / 4 / endpoints_.count()),
                                   PairRing::smallest, largest_first_ring);
}

/// Growth leaves an eighth of the limit to first rings, and the rings of contexts leave half.
std::uint64_t PairBroker::capacity_for(Endpoint& receiver, wire::RingName ring,
                                       std::uint64_t present, std::uint64_t wanted) {
  const bool is_common = ring == wire::RingName{};
  const std::uint64_t limit = capacity_limit() / (is_common ? 1 : 2);
  const std::uint64_t first = is_common ? first_capacity() : least_for_context;
  const std::uint64_t least = is_common ? PairRing::smallest : least_for_context;
  const std::uint64_t of_others = receiver.credit.ring_capacity - present;
  admission_.refresh(receiver);
  for (auto capacity = std::bit_ceil(std::clamp<std::uint64_t>(wanted, first, PairRing::largest));
       capacity > present && capacity >= least; capacity /= 2) {
    if (of_others + capacity <= (capacity > first ? limit / 8 * 7 : limit) &&
        admission_.can_spare(receiver, capacity - present)) {
      return capacity;
    }
  }
  return present;
}

/// An endpoint in a slot that has been used before goes by another name, and gets no rings.
bool PairBroker::may_talk(Endpoint& sender, Endpoint& receiver) {
  const auto may_address = [&](Endpoint& one, const Endpoint& other) {
    return endpoints_.seat_of(other).member.state == wire::MemberState::present &&
           endpoints_.obstacle(one, other.id) == Cause::none &&
           directory_.name_of(other.id) == other.id;
  };
  return receiver.receiving && may_address(sender, receiver) && may_address(receiver, sender);
}

Endpoint* PairBroker::endpoint_of(wire::Slot slot, SessionId session) {
  Endpoint* endpoint = endpoints_.in(slot);
  return endpoint != nullptr && endpoint->session == session ? endpoint : nullptr;
}

PairBroker::Ring* PairBroker::find(Ends ends) {
  const auto found = rings_.find(ends);
  const bool exists =
      found != rings_.end() && endpoint_of(ends.receiver, found->second.receiver) != nullptr;
  return exists ? &found->second : nullptr;
}

void PairBroker::tell(Endpoint& endpoint, Ends ends, wire::PairNotice notice) {
  notice.peer = {endpoint.id.machine, notice.is_for_sender() ? ends.receiver : ends.sender};
  notice.ring = ends.ring;
  notice.stamp = Stamp(environment_.host_now()).units();
  if (!notice.is_for_sender()) ++endpoint.matcher.pair_notices;
  endpoints_.notify(endpoint, notice, {}, notice.event == PairEvent::woken);
}

}  // namespace orrery::core
