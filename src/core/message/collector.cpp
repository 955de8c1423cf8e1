#include "core/message/collector.hpp"

#include <algorithm>

namespace orrery::core {
namespace {

/// A message moves up when one before it is dropped. Those that lack their payloads have come since
/// the loss, so they follow all that have lower sequence numbers.
Envelope* find_set_aside(std::vector<Kept>& messages, std::size_t index,
                         wire::SequenceNumber sequence) {
  const auto sequence_of = [](const Kept& message) {
    return message.envelope.orphaned ? wire::SequenceNumber{} : message.envelope.sequence;
  };
  if (index < messages.size() && sequence_of(messages[index]) == sequence)
    return &messages[index].envelope;
  const auto found = std::ranges::lower_bound(messages, sequence, {}, sequence_of);
  return found != messages.end() ? &found->envelope : nullptr;
}

}  // namespace

void Collector::note(const Endpoint& endpoint, const Kept& message, PoolIndex index) {
  const Envelope& envelope = message.envelope;
  if (!envelope.collectable || !envelope.at_sender || envelope.orphaned) return;
  add({envelope.sequence, envelope.source, endpoint.id.slot, message.context, index,
       message.claim});
}

bool Collector::receive(Machine& machine, const wire::DataFrame& frame, ByteView payload) {
  const auto found = routes_.find(machine.id);
  if (found == routes_.end()) return false;
  Route& route = found->second;
  const auto asked = std::ranges::lower_bound(route.questions, frame.slice, {}, &Question::slice);
  if (asked == route.questions.end() || asked->slice != frame.slice) return false;
  const Question question = *asked;
  const bool served = frame.cause == Cause::none && frame.comes_late == 0;
  if (served && payload.size() != question.length) return false;
  if (frame.comes_late != 0) {
    asked->comes_late = true;
  } else {
    route.questions.erase(asked);
  }
  if (served && !question.comes_late) {
    ingress_.note_overload(route.source, environment_.host_load.overloaded());
    ingress_.landed(route.source, question.length, question.asked_at, environment_.now);
  }
  if (served) store(machine, question.note, payload);
  if (frame.cause == Cause::try_again && frame.comes_late == 0) put_off_.push_back(question.note);
  if (!question.comes_late) ingress_.settled(route.source, question.length);
  return true;
}

void Collector::flush() {
  if (turns_.empty()) return;
  ingress_.expire(environment_.now);
  for (std::size_t passed = 0; passed < turns_.size();) {
    Machine& machine = directory_[turns_.front()];
    turns_.pop_front();
    Route& route = routes_.at(machine.id);
    if (ingress_.may_ask(route.source)) {
      ask(machine, route);
      passed = 0;
    } else {
      ++passed;
    }
    if (!route.notes.empty()) turns_.push_back(machine.id);
  }
}

void Collector::tick() {
  for (const Note& note : std::exchange(put_off_, {})) add(note);
}

void Collector::abort(const Machine& machine) {
  const auto found = routes_.find(machine.id);
  if (found == routes_.end()) return;
  for (const Question& question : found->second.questions) {
    if (!question.comes_late) ingress_.settled(found->second.source, question.length);
  }
  std::erase(turns_, machine.id);
  std::erase_if(put_off_, [&](const Note& note) { return note.source.machine == machine.id; });
  routes_.erase(found);
}

void Collector::add(const Note& note) {
  const wire::MachineId id = note.source.machine;
  if (!directory_[id].link.wanted()) return;
  Route& route = routes_.try_emplace(id, id == directory_.self().id).first->second;
  if (route.notes.empty()) turns_.push_back(id);
  if (route.notes.size() >= route.next_weeding) {
    std::erase_if(route.notes, [&](const Note& old) { return find(old).envelope == nullptr; });
    route.next_weeding = std::max(first_weeding, 2 * route.notes.size());
  }
  route.notes.push_back(note);
}

Collector::Found Collector::find(const Note& note) {
  Endpoint* endpoint = endpoints_.seats()[note.target.value].endpoint.get();
  // A sender that has left may have a new agent, to which the sequence number would name another
  // operation.
  const Member* source = directory_.find(note.source);
  if (endpoint == nullptr || source == nullptr || source->state == wire::MemberState::left)
    return {};
  Envelope* envelope = nullptr;
  if (Quarantine* quarantine = endpoint->quarantine(note.source)) {
    envelope = find_set_aside(quarantine->set_aside, note.index, note.sequence);
  } else if (note.claim) {
    const auto claim = endpoint->claims.find(*note.claim);
    if (claim != endpoint->claims.end() && claim->second.voided == Cause::none)
      envelope = &claim->second.message.envelope;
  } else if (const auto queues = endpoint->contexts.find(note.context);
             queues != endpoint->contexts.end()) {
    envelope = queues->second.unexpected.lacking_payload_at(note.index);
  }
  const bool is_it = envelope != nullptr && envelope->at_sender && !envelope->orphaned &&
                     envelope->source == note.source && envelope->sequence == note.sequence;
  return is_it ? Found{endpoint, envelope} : Found{};
}

/// A payload that finds no room waits for its receive, like one that was declined.
bool Collector::has_room_for(const Found& found) {
  if (found.envelope == nullptr) return false;
  if (found.endpoint->payloads.fits(found.envelope->length)) return true;
  ++environment_.statistics.declined_messages;
  return false;
}

void Collector::ask(Machine& machine, Route& route) {
  const Note note = route.notes.front();
  route.notes.pop_front();
  const Found found = find(note);
  if (!has_room_for(found)) return;
  const std::uint64_t length = found.envelope->length;
  ingress_.wake(route.source, environment_.now, machine.lease.round_trip());
  ingress_.asked(route.source, length, 1, environment_.now);
  route.questions.push_back({note, next_slice_, length, environment_.now});
  links_.reply(machine, wire::FetchFrame{.protocol = Protocol::eager,
                                         .slice = {next_slice_.value++},
                                         .source = note.sequence.value,
                                         .length = static_cast<std::uint32_t>(length),
                                         .transfers = wire::collecting,
                                         .reach = length});
}

void Collector::store(Machine& machine, const Note& note, ByteView payload) {
  const Found found = find(note);
  // No send may succeed for a rank that has died, and the host may know of that first.
  const wire::Life life = endpoints_.seats()[note.target.value].member.life;
  if (!has_room_for(found) || !endpoints_.addressed(note.target, life)) {
    return links_.reply(
        machine, wire::NackFrame{.nack = wire::Nack::uncollected, .sequence = note.sequence});
  }
  found.envelope->payload = found.endpoint->payloads.store(payload);
  found.envelope->at_sender = false;
  const Link& link = machine.link;
  links_.reply(machine, wire::FinishFrame{.protocol = Protocol::eager,
                                          .collected = 1,
                                          .sequence = note.sequence,
                                          .value = link.received});
  machine.collections.forget_heard(link.stream.acknowledged());
  machine.collections.note(note.sequence, link.received, link.stream.end());
}

}  // namespace orrery::core
