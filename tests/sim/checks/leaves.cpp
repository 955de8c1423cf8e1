#include "sim/checks/leaves.hpp"

#include <ranges>

namespace orrery::sim {
namespace {

/// In a larger job a leave may wait for its turn on an idle link, and only then meet a fault.
constexpr std::size_t machines_told_at_once = 64;

/// Whether it is a cut between the two, or a pause or crash of the other.
bool hides(const Outage& outage, Site here, Site other) {
  if (outage.kind == Outage::Kind::reset) return false;
  return outage.kind == Outage::Kind::cut ? outage.touches(here, other) : outage.near[other];
}

}  // namespace

void LeaveCheck::posted(Operation& operation) {
  if (operation.kind != Operation::Kind::leave) return;
  Agent& here = operation.owner->agent();
  Leave& leave = pending_[operation.number] = {.operation = &operation};
  for (const core::Machine* machine : here.engine().directory().met()) {
    if (machine->agent_id != here.agent_id() && machine->link.wanted() &&
        machine->has_live_members())
      leave.linked.push_back(&world_.agent_believed(here, machine->id));
  }
}

void LeaveCheck::completed(Operation& operation) {
  if (const auto entry = pending_.extract(operation.number)) check(entry.mapped(), world_.now());
}

/// A leave that never ended was pending for as long as its process and its agent lived.
void LeaveCheck::conclude(bool /*drained*/) {
  for (const Leave& leave : pending_ | std::views::values) {
    const Process& process = *leave.operation->owner;
    Instant until = process.state == Process::State::dead ? process.changed_at : world_.now();
    if (!process.agent().alive()) until = std::min(until, process.agent().halted_at());
    check(leave, until);
  }
}

void LeaveCheck::check(const Leave& leave, Instant pending_until) {
  if (pending_until <= leave.operation->called_at + error_deadline) return;
  const Operation& operation = *leave.operation;
  const Instant due = due_for(leave);
  if (pending_until <= due) return;
  Operation taken_late = operation;
  taken_late.called_at = operation.called_at;
  blame_late_error(world_, operation, pending_until, due,
                   operation.owner->hears_by(due_for({&taken_late, leave.linked}), all_memory));
}

Instant LeaveCheck::due_for(const Leave& leave) {
  const Operation& operation = *leave.operation;
  if (world_.sites() <= machines_told_at_once && !operation.owner->flushed_before_leaving)
    return error_due(world_, operation.owner->agent(), operation.called_at);
  Instant due = due_after_last_fault(operation, std::nullopt);
  for (const Agent* other : leave.linked) {
    // One that has heard of the leave may have answered before a later fault.
    const bool heard = other->has_heard_leave_of(*operation.owner);
    const Instant began_by = heard ? operation.posted.time : Instant::max();
    due = std::min(due, due_for_lasting_silence(operation, other->site(), began_by));
  }
  if (!operation.lost_its_peer()) return due;
  const Site named =
      world_.agent_named(operation.owner->agent(), operation.report->peer.machine).site();
  return std::min({due, due_for_lasting_silence(operation, named, Instant::max()),
                   due_after_last_fault(operation, named)});
}

/// The deadline of the first silence of the other machine that lasts for all of its 5 s.
Instant LeaveCheck::due_for_lasting_silence(const Operation& leave, Site other, Instant began_by) {
  const Agent& here = leave.owner->agent();
  Instant start = Instant::min();
  Instant end = Instant::min();
  for (const Outage& outage : world_.outages.all()) {
    if (!hides(outage, here.site(), other)) continue;
    if (outage.start > end) start = outage.start;
    if (start > began_by) break;
    end = std::max(end, outage.end);
    const Instant since = std::max(start, leave.called_at);
    if (end >= since + error_deadline) return error_due(world_, here, since);
  }
  return Instant::max();
}

/// Where no silence lasts, any fault that began before the leave was due may be the one that
/// counts.
Instant LeaveCheck::due_after_last_fault(const Operation& leave, std::optional<Site> only_with) {
  const Agent& here = leave.owner->agent();
  Instant due = error_due(world_, here, leave.called_at);
  for (const Outage& outage : world_.outages.all()) {
    if (outage.start > due) break;
    const auto counts = [&](Site other) {
      return other != here.site() && only_with.value_or(other) == other &&
             hides(outage, here.site(), other);
    };
    if (std::ranges::any_of(std::views::iota(Site{0}, world_.sites()), counts))
      due = std::max(due, error_due(world_, here, outage.start));
  }
  return due;
}

}  // namespace orrery::sim
