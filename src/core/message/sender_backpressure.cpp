// The lines that ranks at their caps hold back, and the accesses that slow targets do.
#include "core/message/sender.hpp"

namespace orrery::core {
namespace {

constexpr std::size_t filed_in_a_turn = 256;

}  // namespace

std::pair<std::uint16_t, std::uint16_t> Sender::ends_of(const Outgoing& access) {
  const auto& frame = std::get<wire::AccessFrame>(access.frame);
  return {frame.source.value, frame.target.value};
}

/// If so, the access has been put aside.
bool Sender::waits_for_window(Route& route, PoolIndex index) {
  if (route.access_windows.empty() || !operations_[index].is_small_access()) return false;
  const auto found = route.access_windows.find(ends_of(operations_[index]));
  if (found == route.access_windows.end() || found->second.bytes < AccessWindow::most_bytes)
    return false;
  found->second.waiting.push(operations_, index);
  return true;
}

void Sender::enter_window(Route& route, Outgoing& access) {
  if (!std::exchange(access.is_at_target, true))
    route.access_windows[ends_of(access)].bytes += access.window_share;
}

/// Each access that ends and leaves room lets two more go, so the window fills again, and the work
/// for an access stays the same however many wait.
void Sender::leave_window(const Outgoing& access) {
  Machine& machine = directory_[access.report.peer.machine];
  Route& route = route_to(machine.id);
  if (route.access_windows.empty()) return;
  const auto found = route.access_windows.find(ends_of(access));
  if (found == route.access_windows.end()) return;
  AccessWindow& window = found->second;
  if (access.is_at_target) window.bytes -= access.window_share;
  if (window.bytes >= AccessWindow::most_bytes) return;
  for (int count = 0; count < 2 && !window.waiting.empty(); ++count) {
    const PoolIndex index = window.waiting.pop(operations_);
    route.accesses.push(index, operations_[index].buffer.length);
    bring_up_access(route);
    give_turn(machine, route, route.lines.front());
  }
  if (window.bytes == 0 && window.waiting.empty()) route.access_windows.erase(found);
}

bool Sender::receive(Machine& machine, const wire::SearchFrame& frame) {
  if (frame.step > wire::SearchStep::pattern) return false;
  if (directory_.find({machine.id, frame.target}) == nullptr) return false;
  Line& line = line_to(route_to(machine.id), frame.target);
  // The receiver is about to hear that the line is over.
  if (!line.held) return true;
  list_held({machine.id, frame.target}, line);
  return line.held->receive(frame);
}

void Sender::shut(wire::PeerId target, Line& line) {
  if (!line.held) line.held = std::make_unique<HeldLine>();
  line.held->refused();
  list_held(target, line);
}

/// For a message that has come back.
void Sender::hold(Line& line, PoolIndex index) {
  Outgoing& operation = operations_[index];
  shut(operation.report.peer, line);
  end_doubt(operation);
  if (operation.doom != Cause::none && !operation.abandoned) return finish(index, operation.doom);
  // No receive that its pass had looked for wanted it, so no search is lost with it.
  if (operation.recalled && !operation.abandoned) return finish(index, Cause::cancelled);
  if (operation.abandoned) end_request(operation, operation.doom);
  operation.stage = Stage::queued;
  std::get<wire::EnvelopeFrame>(operation.frame).repeats = 1;
  route_to(operation.report.peer.machine).lengths.add(operation.buffer.length);
  line.held->put_back(operation.place, as_held(index));
}

void Sender::expect_verdict(Line& line, Outgoing& pick) {
  if (std::exchange(pick.awaits_verdict, true)) return;
  ++line.under_way.undecided;
  line.under_way.first_undecided = std::min(line.under_way.first_undecided, pick.place);
}

/// The verdict needs the receiving rank to run, so no request that has been aborted waits for it.
void Sender::await_verdict(Route& route, PoolIndex index) {
  Outgoing& operation = operations_[index];
  if (operation.doom != Cause::none && !operation.abandoned) return finish(index, operation.doom);
  if (operation.abandoned) end_request(operation, operation.doom);
  operation.stage = Stage::undecided;
  route.parked.emplace(operation.sequence.value, index);
}

bool Sender::receive_verdict(Machine& machine, const wire::NackFrame& frame) {
  Route& route = route_to(machine.id);
  if (!acknowledge(machine, route, frame.sequence.value)) return false;
  const bool is_returned = frame.nack == wire::Nack::returned;
  const auto found = route.parked.find(frame.sequence.value);
  if (found == route.parked.end() || operations_[found->second].stage != Stage::undecided)
    return true;
  const PoolIndex index = route.parked.extract(found).mapped();
  is_returned ? hold(line_of(route, operations_[index]), index) : park(route, index);
  return true;
}

/// For each operation that is parked, comes back or ends.
void Sender::end_doubt(Outgoing& operation) {
  if (!std::exchange(operation.awaits_verdict, false)) return;
  Line& line = line_of(route_to(operation.report.peer.machine), operation);
  if (--line.under_way.undecided == 0) line.under_way.first_undecided = no_place;
  if (line.held) list_held(operation.report.peer, line);
}

/// Whether it is a message that every further search of its receiver will come by.
bool Sender::is_held_back(const Machine& machine, const Outgoing& operation) const {
  if (operation.stage != Stage::queued ||
      !std::holds_alternative<wire::EnvelopeFrame>(operation.frame)) {
    return false;
  }
  const Line* line = find_line(*find_route(machine), operation.report.peer.slot);
  return line != nullptr && line->held && line->waiting.empty();
}

HeldMessage Sender::as_held(PoolIndex index) const {
  const auto& envelope = std::get<wire::EnvelopeFrame>(operations_[index].frame);
  return {envelope.tag, envelope.context, index, envelope.source};
}

/// For a message that has ended, as no search may ever come by it. False if it waits for its turn.
bool Sender::drop_from_hold(PoolIndex index) {
  const wire::PeerId target = operations_[index].report.peer;
  Route& route = route_to(target.machine);
  Line& line = line_to(route, target.slot);
  if (!line.held || !line.held->take_unless_picked(operations_[index].place)) return false;
  list_held(target, line);
  return drop_if_ended(route, index);
}

/// Called whenever a held line may have got something to do.
void Sender::list_held(wire::PeerId target, Line& line) {
  if (!std::exchange(line.held->listed, true)) held_lines_.push_back(target);
}

void Sender::tend_held_lines() {
  // Looking has an effort of its own, so that it neither starves sending nor is starved by it.
  const Effort left_for_sending = std::exchange(effort_, {});
  while (!held_lines_.empty() && !effort_.is_spent()) {
    const wire::PeerId target = held_lines_.front();
    held_lines_.pop_front();
    Machine& machine = directory_[target.machine];
    Route& route = route_to(target.machine);
    Line& line = line_to(route, target.slot);
    if (!line.held) continue;
    line.held->listed = false;
    for (std::size_t left = filed_in_a_turn; left > 0 && !line.waiting.empty(); --left)
      file_next(route, line, effort_);
    if (line.held->has_to_look(line.under_way)) look(machine, route, line, target.slot);
    if (!line.waiting.empty() || line.held->has_to_look(line.under_way)) list_held(target, line);
    end_hold_if_over(machine, line, target.slot);
    give_turn(machine, route, line);
  }
  effort_ = left_for_sending;
}

void Sender::file_next(Route& route, Line& line, Effort& effort) {
  const PoolIndex index = line.waiting.pop(operations_);
  effort.spend();
  if (!drop_if_ended(route, index))
    line.held->file(operations_[index].place, as_held(index), effort);
}

/// For a message that has been taken out of its line.
bool Sender::drop_if_ended(Route& route, PoolIndex index) {
  if (operations_[index].stage != Stage::ended) return false;
  route.lengths.remove(operations_[index].buffer.length);
  remove(index);
  return true;
}

void Sender::look(Machine& machine, Route& route, Line& line, wire::Slot target) {
  auto pass =
      line.held->look([&](PoolIndex index) { return drop_if_ended(route, index); }, effort_);
  if (!pass) return;
  pass->target = target;
  links_.reply(machine, *pass);
}

void Sender::send_held(Machine& machine, Route& route, Line& line, const HeldLine::Next& next) {
  Outgoing& operation = operations_[next.operation];
  const wire::PeerId target = operation.report.peer;
  effort_.spend(2);
  if (!line.held->take_next(operation.stage == Stage::ended))
    links_.reply(machine, wire::PassFrame{.asks_for_series = 1, .target = target.slot});
  if (!drop_if_ended(route, next.operation)) {
    route.lengths.remove(operation.buffer.length);
    transmit(machine, route, line, next.operation, {}, next.manner);
    line.held->count_envelope(operation.carried ? operation.buffer.length : 0);
  }
  if (const auto pass = line.held->complete_pass(target.slot)) links_.reply(machine, *pass);
  if (line.held->has_to_look(line.under_way)) list_held(target, line);
  end_hold_if_over(machine, line, target.slot);
}

void Sender::end_hold_if_over(Machine& machine, Line& line, wire::Slot target) {
  if (!line.waiting.empty() || line.under_way.undecided > 0 || !line.held->is_over()) return;
  line.held.reset();
  links_.reply(machine, wire::PassFrame{.ends = 1, .target = target});
}

/// All its operations have ended.
void Sender::drop_hold(Route& route, Line& line) {
  if (!line.held) return;
  line.held->for_each_operation([&](PoolIndex index) { drop_if_ended(route, index); });
  line.held.reset();
}

}  // namespace orrery::core
