#include "core/membership/failed_members.hpp"

namespace orrery::core {
namespace {

/// A failed endpoint is evicted this long after its last sign of life. Its own agent, which takes
/// up to 4.25 s, has had its say by then, unless the control stream is held up.
constexpr TimeLimit eviction_age = timing::last_resort;

/// A successor's transfers don't count. They have only just failed, and their answers are to come.
bool is_waited_for(const Machine& machine, const wire::Failure& failure, const Starts& awaited) {
  const Incarnation failed =
      wire::incarnation_of(machine.agent_id, failure.slot, failure.generation);
  for (auto next = awaited.lower_bound({failure.slot, {}});
       next != awaited.end() && next->first == failure.slot; ++next) {
    if (!wire::is_later(next->second, failed)) return true;
  }
  return false;
}

/// A stop stays listed for a while after the rank is back. It says nothing of its predecessors.
bool is_over(const Machine& machine, const wire::Failure& failure) {
  if (failure.slot.value >= machine.members.size()) return false;
  const Member& member = machine.members[failure.slot];
  return member.can_be_lost() && !machine.has_yet_to_lose(failure) &&
         member.incarnation ==
             wire::incarnation_of(machine.agent_id, failure.slot, failure.generation);
}

/// A new connection gets the time to end a stall. Or else each would be dropped for the same death.
bool calls_for_evictions(const Machine& machine, Instant now) {
  constexpr TimeLimit time_to_catch_up = at_most(300ms);
  const Link& link = machine.link;
  const bool is_new =
      link.connection == ConnectionState::up && now - link.connected_at < time_to_catch_up;
  return machine.answers_are_held_up() && (machine.lease.ignored() || !is_new);
}

/// The stream may have told of the failure and then stalled, or the lanes may be slow. Operations
/// on that member would still be waiting for its agent's answers or for their slices, which only an
/// eviction lets them do without.
void stop_waiting_for_answers(Links& links, Machine& machine, wire::Slot slot) {
  if (slot.value >= machine.members.size()) return;
  const Member& member = machine.members[slot];
  if (member.state == wire::MemberState::dead || member.state == wire::MemberState::stopped) {
    if (!machine.link.evictions.contains(slot)) links.evict(machine, slot, member.lost);
  } else if (member.follows_death) {
    links.evict_predecessors(machine, slot);
  }
}

}  // namespace

/// The failures that a pong has listed are not harmless, so no such eviction is a false alarm.
void evict_failed_members(Links& links, Machine& machine, Instant now) {
  const auto is_due = [&](const FailureList::Entry& entry) {
    return now - entry.silent_since >= eviction_age;
  };
  const bool any_is_due = std::ranges::any_of(machine.failures.entries(), is_due);
  const auto awaited = any_is_due ? links.members_with_unfinished_aborts(machine) : Starts{};
  for (const FailureList::Entry& entry : machine.failures.entries()) {
    const wire::Failure& failure = entry.failure;
    if (is_due(entry) && !is_over(machine, failure) &&
        (calls_for_evictions(machine, now) || is_waited_for(machine, failure, awaited)))
      stop_waiting_for_answers(links, machine, failure.slot);
    if (!machine.has_yet_to_lose(failure)) continue;
    const bool died = failure.state == wire::MemberState::dead;
    // The last messages of a dead rank may still be in the stream, so that gets all the time.
    if (is_due(entry) || (!died && machine.lease.suspect(now)))
      links.evict(machine, failure.slot, died ? Cause::peer_died : Cause::peer_stopped);
  }
}

}  // namespace orrery::core
