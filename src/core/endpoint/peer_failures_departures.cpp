// Leaves that this machine knows only from the news, as it has no link to the leavers' machine.
#include "core/endpoint/peer_failures.hpp"

namespace orrery::core {
namespace {

using wire::MemberState;

/// The news can overtake a leaver's messages. After this long, its machine has either opened a link
/// for them or given this one up.
constexpr TimeLimit time_until_belief = error_deadline + at_most(1s);
constexpr std::size_t gaps_filled_at_once = 1024;

/// Its own agent has never spoken for it here, so this machine holds nothing of it.
bool is_only_presumed(const Member& member) {
  return !member.vouched && member.can_be_lost();
}

/// Nothing unless it is a start under the machine's present agent.
std::optional<std::uint16_t> generation_of(const Machine& machine, const Member& member) {
  if (!wire::is_start_under(machine.agent_id, member.incarnation)) return std::nullopt;
  return wire::seniority_of(machine.agent_id, member.incarnation).generation;
}

}  // namespace

void PeerFailures::tick() {
  if (!directory_.is_large_job()) return;
  ++ticks_;
  for (Machine* machine : directory_.met()) {
    if ((ticks_ + machine->id.value) % (time_until_belief / tick_interval) != 0) continue;
    const SlotRuns<std::uint16_t> tenures = machine->departures.take_aged_tenures();
    if (machine->link.state == LinkState::dormant && !directory_.is_self(*machine))
      catch_up_with(*machine, tenures);
  }
}

/// Otherwise each further endpoint that an address has ever named would count as present for good.
/// Those between them are believed gone too, so that they all form a run.
void PeerFailures::catch_up_with(Machine& machine, const SlotRuns<std::uint16_t>& tenures) {
  std::vector<std::pair<SlotRange, std::uint16_t>> leavers;
  std::size_t room = gaps_filled_at_once;
  machine.members.for_each_run([&](SlotRange range, const Member& member) {
    const std::optional<std::uint16_t> generation = generation_of(machine, member);
    while (range.first <= range.last) {
      const auto [part, ended] = tenures.start_of(range);
      range.first = part.last + 1;
      if (ended == nullptr) continue;
      const bool is_gap = member.state == MemberState::unknown ||
                          (member.state == MemberState::left && generation && *generation < *ended);
      if (is_gap && room > 0) {
        const std::size_t count = std::min(room, part.size());
        leavers.push_back({{part.first, part.first + static_cast<int>(count - 1)}, *ended});
        room -= count;
      } else if (is_only_presumed(member) && generation && *generation <= *ended) {
        leavers.emplace_back(part, *ended);
      }
    }
  });
  for (auto [range, tenure] : leavers) {
    for (; range.first <= range.last; ++range.first.value)
      believe_leave(machine, range.first, tenure);
  }
}

void PeerFailures::note_departure(wire::PeerId leaver, bool refilled) {
  if (!directory_.is_announced(leaver)) return;
  Machine& machine = directory_[leaver.machine];
  const std::optional<std::uint16_t> generation = generation_of(machine, *directory_.find(leaver));
  if (directory_.is_rank(leaver)) {
    // After a rejoin the bits are about a new first start, which follows the leaver.
    if (!generation && machine.agent_id.rejoined()) return;
    machine.departures.note(leaver.slot, refilled || generation != 0);
  } else if (generation && !refilled) {
    machine.departures.note_tenure({leaver.slot, leaver.slot}, wire::first_of_tenure(*generation));
  }
}

/// For a machine that is being lost.
void PeerFailures::believe_departures(Machine& machine) {
  for (const wire::Slot slot : machine.members.slots_where(is_only_presumed)) {
    const std::optional<std::uint16_t> generation = generation_of(machine, machine.members[slot]);
    if (!generation || *generation != wire::first_of_tenure(*generation)) continue;
    const std::uint16_t* ended = machine.departures.ended_tenures().find(slot);
    if (ended != nullptr ? *generation <= *ended
                         : *generation == 0 && machine.departures.has_left(slot)) {
      believe_leave(machine, slot, *generation);
    }
  }
}

void PeerFailures::believe_leave(Machine& machine, wire::Slot slot, std::uint16_t generation) {
  receive(
      machine,
      {.state = MemberState::left, .slot = slot, .generation = generation, .life = {generation}});
  puller_.abort(wire::PeerId{machine.id, slot}, Cause::peer_left);
}

/// Its own machine may be cut off from this one, or gone. The successor is then lost with it.
void PeerFailures::believe_refill(wire::PeerId leaver) {
  Machine& machine = directory_[leaver.machine];
  if (directory_.find(leaver) != nullptr && learn(leaver, fact::Refilled{}) &&
      machine.link.state == LinkState::lost) {
    lose(std::array{&machine}, Cause::peer_unreachable);
  }
}

}  // namespace orrery::core
