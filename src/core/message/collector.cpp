#include "core/message/collector.hpp"

namespace orrery::core {
namespace {

using wire::Collection;

/// The budget may be full only of payloads that are on their way to receives. So a payload waits
/// this long for room, before it waits for its own receive like one that was declined.
constexpr Duration patience_with_budget = 200ms;
/// The queue is cleared of notes that have ended once it is this much over twice their number.
constexpr std::size_t spare_entries = 4096;

}  // namespace

bool Collector::add(Endpoint& endpoint, const Machine& machine, Context context,
                    const wire::Ticket& ticket, std::uint64_t length, bool waits_for_tick) {
  Route& route = routes_.try_emplace(machine.id, directory_.is_local(machine.id)).first->second;
  const Note note{&endpoint, ticket, context, static_cast<std::uint32_t>(length), environment_.now};
  const auto [added, is_new] = route.notes.try_emplace(ticket.sequence, note);
  if (!is_new) return false;
  endpoint.collecting_bytes += wire::charge_for(length);
  waits_for_tick ? put_off(route, added) : queue(machine.id, route, ticket.sequence);
  if (route.unasked.size() > 2 * route.notes.size() + spare_entries) {
    route.unasked.clear();
    for (const auto& [sequence, kept] : route.notes) {
      if (!kept.is_asked) route.unasked.push_back(sequence);
    }
  }
  return true;
}

bool Collector::give_way(const Machine& machine, wire::SequenceNumber sequence,
                         wire::FetchCondition condition) {
  const auto route = routes_.find(machine.id);
  if (route == routes_.end()) return false;
  const auto note = route->second.notes.find(sequence);
  if (note == route->second.notes.end()) return false;
  note->second.is_matched = true;
  if (note->second.is_asked && condition == wire::FetchCondition::unless_asked_for) return false;
  end(route->second, note, Collection::fetching);
  return true;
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

  if (served && !question.comes_late) {
    ingress_.note_overload(route.source, environment_.host_load.overloaded());
    ingress_.landed(route.source, question.length, question.asked_at, environment_.now);
  }
  if (!question.comes_late) ingress_.settled(route.source, question.length);
  if (frame.comes_late != 0) {
    asked->comes_late = true;
    return true;
  }
  route.questions.erase(asked);

  const auto note = route.notes.find(question.sequence);
  const bool is_wanted = note != route.notes.end() && note->second.is_asked;
  if (served) {
    if (is_wanted && store(machine, route, note, payload)) return true;
    links_.reply(machine,
                 wire::NackFrame{.nack = wire::Nack::uncollected, .sequence = question.sequence});
  } else if (is_wanted && frame.cause == Cause::try_again) {
    put_off(route, note);
  } else if (is_wanted) {
    end(route, note, Collection::uncollected);
  }
  return true;
}

void Collector::flush() {
  if (turns_.empty()) return;
  ingress_.expire(environment_.now, turns_.size());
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
    if (!route.unasked.empty()) turns_.push_back(machine.id);
  }
}

void Collector::ask_again() {
  if (!std::exchange(has_put_off_, false)) return;
  for (auto& [machine, route] : routes_) {
    for (const wire::SequenceNumber sequence : std::exchange(route.put_off, {}))
      queue(machine, route, sequence);
  }
}

void Collector::abort(const Machine& machine) {
  const auto found = routes_.find(machine.id);
  if (found == routes_.end()) return;
  Route& route = found->second;
  for (const Question& question : route.questions) {
    if (!question.comes_late) ingress_.settled(route.source, question.length);
  }
  while (!route.notes.empty()) end(route, route.notes.begin(), Collection::uncollected);
  std::erase(turns_, machine.id);
  routes_.erase(found);
}

void Collector::abort(const Endpoint& target) {
  for (Route& route : routes_ | std::views::values) {
    for (auto note = route.notes.begin(); note != route.notes.end() && target.collecting_bytes > 0;)
      note = note->second.target == &target ? end(route, note, Collection::uncollected)
                                            : std::next(note);
  }
}

void Collector::abort(const Endpoint& target, wire::PeerRange sources, wire::SequenceNumber first,
                      wire::SequenceNumber last) {
  const wire::MachineId machine = sources.first.machine;
  const auto found = target.collecting_bytes > 0 ? routes_.find(machine) : routes_.end();
  if (found == routes_.end()) return;
  Route& route = found->second;
  for (auto note = route.notes.lower_bound(first);
       note != route.notes.end() && note->first <= last;) {
    const bool is_meant = note->second.target == &target &&
                          sources.contains({machine, note->second.ticket.source.slot});
    note = is_meant ? end(route, note, Collection::uncollected) : std::next(note);
  }
}

void Collector::queue(wire::MachineId machine, Route& route, wire::SequenceNumber sequence) {
  if (route.unasked.empty()) turns_.push_back(machine);
  route.unasked.push_back(sequence);
}

/// Returns the next note.
Collector::Notes::iterator Collector::end(Route& route, Notes::iterator note, Collection outcome,
                                          ByteView payload) {
  const Note& ended = note->second;
  ended.target->collecting_bytes -= wire::charge_for(ended.length);
  Admission::charge_payload(*ended.target, payload.size());
  endpoints_.notify(
      *ended.target,
      wire::PayloadNotice{.outcome = outcome, .context = ended.context, .ticket = ended.ticket},
      payload, outcome == Collection::uncollected || outcome == Collection::offered);
  return route.notes.erase(note);
}

/// A receive that waits for the payload is better off with a fetch of its own.
void Collector::put_off(Route& route, Notes::iterator note) {
  if (note->second.is_matched) {
    end(route, note, Collection::uncollected);
    return;
  }
  note->second.is_asked = false;
  route.put_off.push_back(note->first);
  has_put_off_ = true;
}

void Collector::do_without_room(Route& route, Notes::iterator note) {
  const bool room_is_coming = note->second.target->credit.needs_rings_back;
  if (room_is_coming || environment_.now - note->second.noted_at < patience_with_budget)
    return put_off(route, note);
  ++environment_.statistics.declined_messages;
  end(route, note, Collection::uncollected);
}

void Collector::ask(Machine& machine, Route& route) {
  const auto found = route.notes.find(route.unasked.front());
  route.unasked.pop_front();
  if (found == route.notes.end() || found->second.is_asked) return;
  Note& note = found->second;
  if (!admission_.fits(*note.target, note.length)) return do_without_room(route, found);
  note.is_asked = true;
  ingress_.wake(route.source, environment_.now, machine.lease.round_trip());
  ingress_.asked(route.source, note.length, 1, environment_.now);
  route.questions.push_back({found->first, next_slice_, note.length, environment_.now});
  links_.reply(machine, wire::FetchFrame{.protocol = Protocol::eager,
                                         .slice = {next_slice_.value++},
                                         .source = found->first.value,
                                         .length = note.length,
                                         .transfers = wire::collecting,
                                         .reach = note.length});
}

/// Ends the note, or puts it off. False unless the send has succeeded.
bool Collector::store(Machine& machine, Route& route, Notes::iterator note, ByteView payload) {
  Endpoint& target = *note->second.target;
  const wire::Ticket ticket = note->second.ticket;
  // No send may succeed for a rank that has died, and the host may know of that first.
  const bool is_welcome =
      endpoints_.addressed(target.id.slot, endpoints_.seat_of(target).member.life) &&
      target.receiving && !target.closed.find(note->second.context);
  if (!is_welcome) {
    end(route, note, Collection::uncollected);
    return false;
  }
  if (!admission_.fits(target, payload.size())) {
    do_without_room(route, note);
    return false;
  }
  if (note->second.is_matched) {
    end(route, note, Collection::offered, payload);
    return false;
  }
  if (!target.matcher.try_to_collect(ticket)) {
    put_off(route, note);
    return false;
  }
  end(route, note, Collection::collected, payload);
  environment_.count_received(Protocol::eager, payload.size(), true);
  const Link& link = machine.link;
  links_.reply(machine, wire::FinishFrame{.protocol = Protocol::eager,
                                          .collected = 1,
                                          .sequence = ticket.sequence,
                                          .value = link.received});
  machine.collections.forget_heard(link.stream.acknowledged());
  machine.collections.note(ticket.sequence,
                           {ticket.source.slot, target.id.slot, link.received, link.stream.end()});
  return true;
}

}  // namespace orrery::core
