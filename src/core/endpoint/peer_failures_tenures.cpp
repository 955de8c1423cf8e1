// A slot that is not a rank's passes to an endpoint that has nothing to do with the last one.
#include "core/endpoint/peer_failures.hpp"
#include "wire/address_marks.hpp"

namespace orrery::core {
namespace {

using wire::MemberState;

/// Gives all that the agent has of a peer to another record. The rank's name for it stays the same.
void rename(Endpoint& endpoint, wire::PeerId from, wire::PeerId to) {
  for (auto& [context, members] : endpoint.members) members.rename(from, to);
  std::ranges::replace(endpoint.stranded_writers | std::views::values, from, to);
  endpoint.copies.rename_writer(from, to);
  const PeerRecord moved = endpoint.peers[from];
  endpoint.peers.set(from, {});
  endpoint.peers.change(to, [&](PeerRecord& record) {
    if (!record.quarantine) record.quarantine = moved.quarantine;
    record.is_bygone_leaver |= moved.is_bygone_leaver;
    record.was_heard |= moved.was_heard;
  });
}

void raise(std::optional<Incarnation>& latest, Incarnation named) {
  if (!latest || !wire::is_later(*latest, named)) latest = named;
}

/// Whether that incarnation, or a later one before the address's, has begun to leave.
bool tells_of_leave_since(const wire::EndpointAddress& address, Incarnation known) {
  const std::uint16_t next = wire::generation_after_leave(address);
  return next != 0 &&
         wire::is_later(wire::incarnation_of(address.agent, address.slot, next), known);
}

}  // namespace

bool PeerFailures::begin_tenure(Machine& machine, wire::Slot slot, std::uint16_t generation) {
  const auto alias = directory_.alias_for(machine, slot, generation);
  if (!alias) return false;
  const Tenure last = directory_.tenure_under(machine.alias_in(slot));
  const Tenure next = directory_.tenure_under(*alias);
  if (next <= last) return true;
  ledger_.note_alias(machine, *alias);
  const bool had_tenant = machine.make_member(slot).state != MemberState::unknown;
  const wire::PeerId gone = directory_.resting_place_of({machine.id, slot});
  if (had_tenant) end_tenure(machine, slot, next.seated_at == last.seated_at);
  machine.aliases.assign({slot, slot}, *alias);
  if (had_tenant)
    endpoints_.for_each([&](Endpoint& endpoint) { standings_.update(endpoint, gone); });
  const Member* foretold = directory_.find({*alias, slot});
  if (foretold != nullptr && foretold->state == MemberState::present)
    move_in(machine, {*alias, slot});
  return true;
}

/// Until its tenure began, it has been a member of its alias's record.
void PeerFailures::move_in(Machine& machine, wire::PeerId foretold) {
  const wire::Slot slot = foretold.slot;
  Machine& record = directory_[foretold.machine];
  machine.members[slot] = std::exchange(record.members[slot], {});
  ledger_.note_member(machine, slot, machine.members[slot]);
  // That is what the lack of a line would say, once the tenure is over.
  ledger_.note_member(record, slot, {.state = MemberState::left});
  endpoints_.for_each([&](Endpoint& endpoint) {
    rename(endpoint, foretold, {machine.id, slot});
    standings_.update(endpoint, wire::PeerId{machine.id, slot});
  });
}

std::optional<wire::PeerId> PeerFailures::make_way_for(Machine& machine,
                                                       const wire::EndpointAddress& address) {
  const auto alias = directory_.alias_for(machine, address.agent, address.slot, address.generation);
  if (!alias) return std::nullopt;
  const wire::PeerId name{*alias, address.slot};
  if (directory_.tenure_under(*alias) <= directory_.tenure_under(machine.alias_in(address.slot)))
    return directory_.peer_named(name);
  ledger_.note_alias(machine, *alias);
  return name;
}

void PeerFailures::miss_foretold(wire::PeerId peer) {
  if (!directory_.find(peer)->foretold) return;
  endpoints_.for_each([&](Endpoint& endpoint) {
    if (endpoint.peers[peer].later_start)
      quarantines_.quarantine(endpoint, peer, Cause::peer_unreachable);
  });
}

void PeerFailures::accept_none_before(Endpoint& endpoint, wire::PeerId peer,
                                      const wire::EndpointAddress& address) {
  endpoint.peers.change(peer, [&](PeerRecord& record) {
    if (!record.later_start || address.agent.succeeds(*record.later_start))
      record.later_start = address.agent;
  });
  const Member& member = *directory_.find(peer);
  if (member.state != MemberState::left && member.state != MemberState::dead &&
      !wire::is_start_under(address.agent, member.incarnation)) {
    quarantines_.quarantine(endpoint, peer,
                            member.lost != Cause::none ? member.lost : Cause::peer_died);
  }
}

/// A leaver's messages stay receivable, so an address can't always make the peer lost. Its stores
/// need not land, though: a leave fails those that are under way.
void PeerFailures::refuse_predecessors(Endpoint& endpoint, wire::PeerId peer, Incarnation named) {
  if (!wire::is_later(named, directory_.find(peer)->incarnation) && directory_.find(peer)->vouched)
    return;
  endpoint.peers.change(peer, [&](PeerRecord& record) { raise(record.named_successor, named); });
  end_accesses_of(endpoint, peer);
}

void PeerFailures::refuse_earlier_seats(Endpoint& endpoint, const wire::AgentId& named) {
  if (!named.rejoined() || named.job == directory_.self().agent_id.job) return;
  Duration& latest = endpoint.named_seats[{named.job, named.machine}];
  if (latest >= named.seated_at) return;
  latest = named.seated_at;
  for (const Machine* machine : directory_.met()) {
    if (!endpoint.knows_later_seat_than(machine->agent_id)) continue;
    for (wire::Slot slot; slot.value < machine->members.size(); ++slot.value)
      end_accesses_of(endpoint, {machine->id, slot});
  }
}

/// A leave ends only once this machine has heard of it or been given up. So if the address tells of
/// one that is news here, the two machines have lost touch, even if this one has yet to notice.
void PeerFailures::lose_predecessor(Endpoint& endpoint, wire::PeerId peer,
                                    const wire::EndpointAddress& address) {
  const Member& member = *directory_.find(peer);
  const Incarnation successor = wire::incarnation_of(address.agent, peer.slot, address.generation);
  if (!member.vouched || member.state == MemberState::left) return;
  if (!wire::is_later(successor, member.incarnation)) return;
  const bool missed_leave = tells_of_leave_since(address, member.incarnation);
  // That is no death, and no sign of a lasting cut either. The stream will tell of it.
  if (missed_leave && wire::is_leave_unfinished(address)) return;
  const Link& link = directory_[peer.machine].link;
  if (missed_leave && link.stream.acknowledged() < link.introduced_at) return;
  const Cause cause = missed_leave ? Cause::peer_unreachable : Cause::peer_died;
  quarantines_.quarantine(endpoint, peer, member.lost != Cause::none ? member.lost : cause);
  endpoint.peers.change(
      peer, [&](PeerRecord& record) { raise(record.quarantine->successor, successor); });
}

void PeerFailures::end_tenure(Machine& machine, wire::Slot slot, bool has_left) {
  const wire::PeerId peer{machine.id, slot};
  Member& member = machine.members[slot];
  learn(peer, fact::Vacated{has_left});
  puller_.abort(peer, cause_of(member.state));

  const wire::PeerId gone = directory_.resting_place_of(peer);
  endpoints_.for_each([&](Endpoint& endpoint) {
    if (member.state == MemberState::left) {
      standings_.orphan_messages(endpoint, peer);
    } else if (endpoint.quarantine(peer) != nullptr) {
      endpoint.peers.change(
          peer, [](PeerRecord& record) { record.quarantine->cause = Cause::peer_died; });
      standings_.discard(endpoint, peer, {.cause = Cause::peer_died});
    }
    rename(endpoint, peer, gone);
  });
  Machine& record = directory_[gone.machine];
  if (member.state == MemberState::dead) ledger_.note_member(record, slot, member);
  record.make_member(slot) = std::exchange(member, {});
}

}  // namespace orrery::core
