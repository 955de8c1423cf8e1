#include "core/membership/ledger.hpp"

namespace orrery::core {

using wire::LedgerKind;
using wire::LedgerLine;
using wire::MemberState;

std::vector<LedgerLine> Ledger::open(std::span<const LedgerLine> lines) {
  for (const LedgerLine& line : lines) {
    if (line.kind == LedgerKind::start) {
      directory_.add_predecessor(line.agent_id);
    } else if (line.kind == LedgerKind::machine) {
      directory_.restore(line.peer.machine, line.agent_id);
    } else if (line.kind == LedgerKind::alias) {
      directory_.restore_alias(line.peer.machine, {line.under, {line.seated_at, line.generation}},
                               line.agent_id);
    } else if (line.kind == LedgerKind::blank && line.peer.slot == wire::no_slot) {
      directory_.restore_vacancy(line.peer.machine, line.agent_id);
    }
  }
  std::vector<LedgerLine> seats;
  const LedgerLine start{.kind = LedgerKind::start, .agent_id = directory_.self().agent_id};
  for (const LedgerLine& line : lines_.open(lines, start)) {
    if (line.peer.machine != directory_.self().id) {
      restore_member(line);
      continue;
    }
    for (auto [slot, last] = range_of(line); slot <= last; ++slot.value)
      seats.push_back(part_of(line, {slot, slot}));
  }
  return seats;
}

/// It is hearsay, like the table, until the machine's roster comes.
void Ledger::restore_member(const LedgerLine& line) {
  Machine& machine = directory_[line.peer.machine];
  const bool outlived = !wire::is_start_under(machine.agent_id, line.incarnation);
  const bool left = line.state == MemberState::left;
  if (outlived && !left && directory_.is_rank(line.peer)) return;
  const bool dead = line.state == MemberState::dead;
  Cause lost = dead || (outlived && !left) ? Cause::peer_died : Cause::none;
  // It was foretold, and its start has not been met.
  if (machine.alias && !left && !dead) lost = Cause::peer_unreachable;
  if (line.under != machine.id) machine.aliases.assign(range_of(line), line.under);
  machine.members.fill(range_of(line), {.incarnation = line.incarnation,
                                        .life = line.life,
                                        .state = left || dead ? line.state : MemberState::present,
                                        .lost = lost,
                                        .successor_due = line.successor_due != 0,
                                        .seniority = line.seniority});
}

void Ledger::note_member(const Machine& machine, wire::Slot slot, const Member& member) {
  if (!lines_.is_open() || directory_.is_self(machine)) return;
  const wire::PeerId peer{machine.id, slot};
  if (!machine.agent_id.original() || !directory_.is_rank(peer) || lines_.has(peer) ||
      !directory_.is_as_presumed(peer, member)) {
    write_machine(machine);
    write({.kind = LedgerKind::member,
           .state = member.state,
           .life = member.life,
           .peer = peer,
           .incarnation = member.incarnation,
           .under = machine.alias_in(slot),
           .successor_due = member.successor_due,
           .seniority = member.seniority});
  }
}

void Ledger::note_alias(const Machine& machine, wire::MachineId alias) {
  if (!lines_.is_open()) return;
  if (!directory_.is_self(machine)) write_machine(machine);
  write_machine(directory_[directory_.first_alias_of(machine.id)]);
  write_machine(directory_[alias]);
}

/// The machine's line is the last to change, so that no member outlasts it.
void Ledger::note_vacancy(const Machine& machine) {
  if (!lines_.is_open()) return;
  lines_.erase_members_of(machine.id);
  write({.kind = LedgerKind::blank,
         .peer = {machine.id, wire::no_slot},
         .agent_id = machine.agent_id});
}

void Ledger::write_machine(const Machine& machine) {
  const Alias alias = machine.alias.value_or(Alias{});
  write({.kind = machine.alias ? LedgerKind::alias : LedgerKind::machine,
         .peer = {machine.id, wire::no_slot},
         .agent_id = machine.agent_id,
         .under = alias.machine,
         .generation = alias.tenure.first_generation,
         .seated_at = alias.tenure.seated_at});
}

void Ledger::note_seat(const wire::MemberFrame& seat, std::int32_t process,
                       const std::optional<wire::DeathNoticeFrame>& death_notice,
                       bool stopped_receiving) {
  if (!lines_.is_open()) return;
  const Machine& self = directory_.self();
  write({.kind = LedgerKind::member,
         .state = seat.state,
         .peer = {self.id, seat.slot},
         .incarnation = wire::incarnation_of(self.agent_id, seat.slot, seat.generation),
         .process = process,
         .generation = wire::first_of_tenure(seat.generation),
         .has_death_notice = death_notice.has_value(),
         .stopped_receiving = stopped_receiving,
         .last_dead = death_notice ? death_notice->incarnation : Incarnation{},
         .seniority = death_notice ? death_notice->seniority : wire::Seniority{}});
}

void Ledger::write(const LedgerLine& line) {
  // A successor reads the line of a rank by other rules, so that is never shared.
  lines_.write(line, {directory_.ranks_on(line.peer.machine)});
}

}  // namespace orrery::core
