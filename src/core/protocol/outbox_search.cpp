// How a line that is shut picks out the messages that its receiver wants.
//
//   waiting --not wanted--> passed_over --a search begins--> searched --not wanted--> passed_over
//      |                        ^                               |
//      +--wanted--> offered ----+ comes back, by `returned`     +--wanted--> offered
//
// A search begins only when no offer is under way, so that every message is in its place.
#include "core/protocol/outbox.hpp"

namespace orrery::core {

bool Outbox::receive(Machine& machine, const wire::WantFrame& frame) {
  if (directory_.find({machine.id, frame.target}) == nullptr) return false;
  Route& route = route_to(machine.id);
  Line& line = line_to(route, frame.target);
  line.wants.add(frame);
  give_turn(machine, route, line);
  return true;
}

void Outbox::shut(const Machine& machine, Line& line) {
  if (!line.gate.is_shut()) line.passed_over = std::exchange(line.waiting, {});
  line.gate.shut(directory_.is_self(machine));
}

void Outbox::reopen(Line& line) {
  gather(line);
  line.waiting.prepend(operations_, line.searched);
  line.wants = {};
  line.gate.open();
}

/// Puts all that has come back or been passed over into `searched`, oldest first.
void Outbox::gather(Line& line) {
  line.searched.prepend(operations_, line.passed_over);
  PoolQueue merged;
  while (!line.returned.empty()) {
    const bool older = line.searched.empty() || operations_[line.returned.front()].serial <
                                                    operations_[line.searched.front()].serial;
    merged.push(operations_, (older ? line.returned : line.searched).pop(operations_));
  }
  line.searched.prepend(operations_, merged);
}

PoolQueue* Outbox::find_offer(Machine& machine, Line& line) {
  if (line.must_settle()) {
    // The first search comes before an invitation, or frequent ones would keep it from ever
    // running.
    if (line.gate.is_invited() && (line.wants.has_searched() || !line.wants.has_news())) {
      reopen(line);
      return line.waiting.empty() ? nullptr : &line.waiting;
    }
    gather(line);
    links_.reply(machine, line.wants.begin_search());
  }
  if (line.wants.is_searching() && skip_unwanted(line, line.searched)) return &line.searched;
  line.searched.prepend(operations_, line.passed_over);
  line.passed_over = std::exchange(line.searched, {});
  return skip_unwanted(line, line.waiting) ? &line.waiting : nullptr;
}

/// False if that empties the queue. It also stops at a message that has ended, to have it removed.
bool Outbox::skip_unwanted(Line& line, PoolQueue& queue) {
  while (!queue.empty()) {
    const Outgoing& operation = operations_[queue.front()];
    if (operation.stage == Stage::ended ||
        line.wants.accept(std::get<wire::EnvelopeFrame>(operation.frame),
                          &queue == &line.searched)) {
      return true;
    }
    line.passed_over.push(operations_, queue.pop(operations_));
  }
  return false;
}

}  // namespace orrery::core
