#include "core/brokers/pair_broker.hpp"

#include <bit>

namespace orrery::core {
namespace {

using wire::PairEvent;
using wire::PairRing;
using wire::PairStep;

constexpr std::uint64_t largest_first_ring = 64 * kibibyte;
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
      if (is_held || !ask(endpoint, command)) {
        const wire::PairNotice refusal{.event = PairEvent::refused, .peer = command.peer};
        endpoints_.notify(endpoint, refusal, {}, false);
      }
      return true;
    case wire::PairRequest::wake:
      directory_.is_sibling(command.peer.machine) ? outlets_.wake(endpoint, command.peer)
                                                  : wake({endpoint.id, command.peer.slot});
      return true;
    case wire::PairRequest::closed: close(endpoint, command); return true;
    case wire::PairRequest::copied: end_transfer(endpoint, command); return true;
  }
  return false;
}

void PairBroker::note_send(const Endpoint& sender, wire::Slot receiver) {
  const Ends ends{sender.id, receiver};
  Ring* ring = find(ends);
  if (ring == nullptr) return;
  ++ring->sends;
  if (!std::exchange(ring->is_listed, true)) to_admit_.push_back(ends);
}

bool PairBroker::begin_transfer(Endpoint& receiver, const wire::FetchCommand& fetch) {
  const wire::PeerId source = fetch.ticket.source;
  const std::uint64_t length = std::min(fetch.length, fetch.buffer.length);
  if (fetch.is_attended == 0 || length < shortest_transfer ||
      fetch.condition != wire::FetchCondition::always) {
    return false;
  }
  if (length > longest_usual_transfer &&
      (receiver.unfinished > 1 || environment_.host.has_spare_cores()))
    return false;
  const Ends ends{source, receiver.id.slot};
  const Ring* ring = find(ends);
  if (ring == nullptr || ring->is_revoked || ring->is_unused ||
      ring->capacity < shortest_transfer || !may_talk(source, ring->sender, receiver)) {
    return false;
  }
  const wire::PairFrame push{.step = PairStep::push,
                             .number = ++last_serial_,
                             .bytes = length,
                             .sequence = fetch.ticket.sequence,
                             .of_sender = ring->sender};
  Endpoint* local = local_sender(source, ring->sender);
  if (local != nullptr && !notice_of_push(*local, receiver.id, push)) return false;
  tell(receiver, source,
       {.event = PairEvent::pull,
        .number = push.number,
        .buffer = fetch.buffer.part(0, length),
        .request = fetch.request});
  pass_on(source.machine, ends, push);
  return true;
}

std::optional<wire::PairNotice> PairBroker::notice_of_push(Endpoint& sender, wire::PeerId receiver,
                                                           const wire::PairFrame& push) {
  const auto send = sender_.waiting_send(sender, receiver, push.sequence);
  if (!send || push.bytes > send->second.length || !outlets_.may_pair(sender, receiver) ||
      !environment_.host.should_push(*sender.session, send->second)) {
    return std::nullopt;
  }
  return {{.event = PairEvent::push,
           .number = push.number,
           .buffer = send->second.part(0, push.bytes),
           .request = send->first}};
}

void PairBroker::steer_transfer(wire::MachineId other, wire::PairFrame frame) {
  const wire::PairNotice halt{.event = PairEvent::halt, .number = frame.number};
  const Ends ends{{other, frame.sender}, frame.receiver};
  if (frame.step == PairStep::decline) {
    if (find(ends) != nullptr) tell(*endpoints_.in(ends.receiver), ends.sender, halt);
    return;
  }
  const wire::PeerId receiver{other, frame.receiver};
  if (Endpoint* sender = local_sender({directory_.self().id, frame.sender}, frame.of_sender)) {
    const auto notice =
        frame.step == PairStep::push ? notice_of_push(*sender, receiver, frame) : halt;
    if (notice) return tell(*sender, receiver, *notice);
  }
  if (std::exchange(frame.step, PairStep::decline) == PairStep::push) pass_on(other, ends, frame);
}

void PairBroker::end_transfer(Endpoint& receiver, const wire::PairCommand& command) {
  if (command.receive.value >= receiver.requests.size()) return;
  const RequestRecord record = receiver.requests[command.receive.value];
  if (record.place != RequestRecord::Place::puller ||
      !puller_.take_over(record.index, command.peer, command.bytes))
    return;
  const Ends ends{command.peer, receiver.id.slot};
  if (const Member* sender = directory_.find(command.peer)) {
    pass_on(command.peer.machine, ends, {.step = PairStep::halt, .number = command.number, .of_sender = sender->incarnation});
  }
}

bool PairBroker::receive(const Machine& machine, const wire::PairFrame& frame) {
  if (frame.step > PairStep::decline || !directory_.is_sibling(machine.id)) return false;
  const Ends ends{{machine.id, frame.sender}, frame.receiver};
  if (frame.step >= PairStep::push) {
    steer_transfer(machine.id, frame);
  } else if (frame.step >= PairStep::granted) {
    outlets_.receive(machine, frame);
  } else if (frame.step == PairStep::wake) {
    wake(ends);
  } else if (frame.step == PairStep::admit) {
    const Ring* ring = find(ends);
    if (ring != nullptr && ring->sender == frame.of_sender) admit(ends, *ring, frame.number);
  } else if (!grant(ends, frame.of_sender, frame.bytes, 0)) {
    tell_sender(ends, frame.of_sender, {.event = PairEvent::refused});
  }
  return true;
}

void PairBroker::note_link_lost(const Machine& machine) {
  if (!directory_.is_sibling(machine.id)) return;
  outlets_.note_link_lost(machine);
  for (auto& [ends, ring] : rings_) ring.is_unused |= ends.sender.machine == machine.id;
}

void PairBroker::flush() {
  std::erase_if(to_admit_, [&](Ends ends) {
    Ring* ring = find(ends);
    if (ring == nullptr) return true;
    if (!sender_.is_clear({ends.sender.machine, ends.receiver})) return false;
    ring->is_listed = false;
    admit(ends, *ring, ring->sends);
    return true;
  });
}

void PairBroker::admit(Ends ends, const Ring& ring, std::uint64_t sends) {
  Endpoint& receiver = *endpoints_.in(ends.receiver);
  if (may_talk(ends.sender, ring.sender, receiver) &&
      receiver.matcher.pair_notices - notices_read_by(receiver) < unread_notice_limit) {
    tell(receiver, ends.sender, {.event = PairEvent::admitted, .number = sends});
  }
}

void PairBroker::tick() {
  outlets_.tick();
  for (auto entry = rings_.begin(); entry != rings_.end();) {
    auto& [ends, ring] = *entry;
    Endpoint* receiver = endpoint_of(ends.receiver, ring.receiver);
    if (receiver == nullptr) {
      tell_sender(ends, ring.sender, {.event = PairEvent::closed});
      entry = rings_.erase(entry);
      continue;
    }
    const bool is_unwanted =
        is_gone(ends.sender, ring.sender) || ring.is_unused || admission_.is_tight(*receiver);
    if (is_unwanted && !std::exchange(ring.is_revoked, true))
      tell(*receiver, ends.sender, {.event = PairEvent::revoked});
    ++entry;
  }
}

bool PairBroker::ask(Endpoint& sender, const wire::PairCommand& command) {
  // A trace pairs a send with its receive by their place in the agent's stream. A protocol that the
  // user has set is also the agent's to carry out.
  if (environment_.tracer.recording() || environment_.settings.protocol != Protocol::automatic)
    return false;
  if (directory_.is_sibling(command.peer.machine)) return outlets_.ask(sender, command);
  return command.peer.machine == sender.id.machine &&
         grant({sender.id, command.peer.slot}, directory_.find(sender.id)->incarnation,
               command.bytes, command.number);
}

bool PairBroker::grant(Ends ends, Incarnation sender, std::uint64_t wanted, std::uint64_t sends) {
  Endpoint* receiver = endpoints_.in(ends.receiver);
  if (receiver == nullptr || !receiver->session || !may_talk(ends.sender, sender, *receiver))
    return false;
  Ring* earlier = find(ends);
  if (earlier != nullptr) {
    // It goes at the next tick, so a sender that keeps asking costs the receiver little.
    earlier->is_unused |= earlier->sender != sender || wanted <= earlier->capacity;
    if (earlier->is_unused || earlier->is_revoked) return false;
  }
  const std::uint64_t present = earlier != nullptr ? earlier->capacity : 0;
  const std::uint64_t capacity = capacity_for(*receiver, present, wanted);
  if (capacity == present) {
    if (notices_read_by(*receiver) == receiver->matcher.pair_notices)
      tell(*receiver, ends.sender,
           {.event = PairEvent::crowded, .capacity = static_cast<std::uint32_t>(first_capacity())});
    return false;
  }

  wire::PairNotice notice{.event = PairEvent::opened,
                          .peer = ends.sender,
                          .capacity = static_cast<std::uint32_t>(capacity),
                          .number = ++last_serial_,
                          .incarnation = sender};
  const Endpoint* local = local_sender(ends.sender, sender);
  Host& host = environment_.host;
  if (local != nullptr ? !host.share_ring(*local->session, *receiver->session, notice)
                       : !host.share_ring_end(*receiver->session, notice))
    return false;
  admission_.set_ring_capacity(*receiver, receiver->credit.ring_capacity - present + capacity);
  if (local != nullptr && (earlier == nullptr || !earlier->is_listed)) to_admit_.push_back(ends);
  rings_[ends] = {.sender = sender,
                  .receiver = *receiver->session,
                  .serial = notice.number,
                  .capacity = capacity,
                  .sends = sends,
                  .is_listed = true};
  tell(*receiver, ends.sender, notice);
  notice.event = PairEvent::granted;
  notice.incarnation = directory_.find(receiver->id)->incarnation;
  tell_sender(ends, sender, notice);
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
  tell(*receiver, ends.sender, {.event = PairEvent::woken});
  woken_at = receiver->matcher.pair_notices;
}

void PairBroker::close(Endpoint& receiver, const wire::PairCommand& command) {
  const Ends ends{command.peer, receiver.id.slot};
  const Ring* ring = find(ends);
  if (ring == nullptr || ring->serial != command.number) return;
  admission_.set_ring_capacity(receiver, receiver.credit.ring_capacity - ring->capacity);
  admission_.review(receiver);
  tell_sender(ends, ring->sender, {.event = PairEvent::closed});
  rings_.erase(ends);
}

/// The first rings of all ranks take a quarter of the limit.
std::uint64_t PairBroker::first_capacity() const {
  return std::clamp<std::uint64_t>(std::bit_floor(capacity_limit() / 4 / endpoints_.count() /
                                                  directory_.engines().per_machine()),
                                   PairRing::smallest, largest_first_ring);
}

/// Growth leaves an eighth of the limit to first rings.
std::uint64_t PairBroker::capacity_for(Endpoint& receiver, std::uint64_t present,
                                       std::uint64_t wanted) {
  const std::uint64_t limit = capacity_limit();
  const std::uint64_t first = first_capacity();
  const std::uint64_t of_others = receiver.credit.ring_capacity - present;
  admission_.refresh(receiver);
  for (auto capacity = std::bit_ceil(std::clamp<std::uint64_t>(wanted, first, PairRing::largest));
       capacity > present && capacity >= PairRing::smallest; capacity /= 2) {
    if (of_others + capacity <= (capacity > first ? limit / 8 * 7 : limit) &&
        admission_.can_spare(receiver, capacity - present)) {
      return capacity;
    }
  }
  return present;
}

bool PairBroker::may_talk(wire::PeerId sender, Incarnation start, Endpoint& receiver) {
  if (!receiver.receiving || is_gone(sender, start) || !outlets_.may_pair(receiver, sender))
    return false;
  Endpoint* local = local_sender(sender, start);
  return local == nullptr || outlets_.may_pair(*local, receiver.id);
}

Endpoint* PairBroker::local_sender(wire::PeerId sender, Incarnation start) {
  Endpoint* endpoint = endpoints_.in(sender.slot);
  const bool is_there = endpoint != nullptr && endpoint->id == sender && endpoint->session &&
                        directory_.find(sender)->incarnation == start;
  return is_there ? endpoint : nullptr;
}

bool PairBroker::is_gone(wire::PeerId sender, Incarnation start) {
  if (!directory_.is_sibling(sender.machine)) return local_sender(sender, start) == nullptr;
  const Member* member = directory_.find(sender);
  return member == nullptr || member->incarnation != start ||
         member->state != wire::MemberState::present;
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

void PairBroker::tell(Endpoint& endpoint, wire::PeerId peer, wire::PairNotice notice) {
  notice.peer = peer;
  notice.stamp = Stamp(environment_.host_now()).units();
  if (!notice.is_for_sender()) ++endpoint.matcher.pair_notices;
  endpoints_.notify(endpoint, notice, {}, notice.event == PairEvent::woken);
}

void PairBroker::tell_sender(Ends ends, Incarnation sender, const wire::PairNotice& notice) {
  if (Endpoint* local = local_sender(ends.sender, sender))
    return tell(*local, {ends.sender.machine, ends.receiver}, notice);
  if (!directory_.is_sibling(ends.sender.machine)) return;
  const PairStep step = notice.event == PairEvent::granted   ? PairStep::granted
                        : notice.event == PairEvent::refused ? PairStep::refused
                                                             : PairStep::closed;
  pass_on(ends.sender.machine, ends, {.step = step,
                    .number = notice.number,
                    .bytes = notice.capacity,
                    .of_sender = sender,
                    .of_receiver = notice.incarnation});
}

void PairBroker::pass_on(wire::MachineId engine, Ends ends, wire::PairFrame frame) {
  frame.sender = ends.sender.slot;
  frame.receiver = ends.receiver;
  directory_.is_sibling(engine) ? links_.reply(directory_[engine], frame)
                                : steer_transfer(engine, frame);
}

}  // namespace orrery::core
