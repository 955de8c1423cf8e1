// A slot that is not a rank's passes to an endpoint that has nothing to do with the last one.
#include "core/protocol/losses.hpp"

namespace orrery::core {
namespace {

using wire::MemberState;

/// Gives all that the endpoint has of a peer to another name.
void rename(Endpoint& endpoint, wire::PeerId from, wire::PeerId to, Stamp now) {
  const auto is_from_peer = [&](const Envelope& envelope) { return envelope.source == from; };
  for (auto& [context, queues] : endpoint.contexts) {
    for (Envelope& envelope : queues.unexpected.take_if(is_from_peer)) {
      envelope.source = to;
      queues.unexpected.push(envelope, now);
    }
  }
  for (auto& [context, members] : endpoint.members) members.rename(from, to);
  for (auto& [request, claimed] : endpoint.claims) {
    if (is_from_peer(claimed.message.envelope)) claimed.message.envelope.source = to;
  }
  if (auto entry = endpoint.estranged.extract(from)) {
    for (Kept& message : entry.mapped().set_aside) message.envelope.source = to;
    entry.key() = to;
    endpoint.estranged.insert(std::move(entry));
  }
}

}  // namespace

bool Losses::begin_tenure(Machine& machine, wire::Slot slot, std::uint16_t generation) {
  const auto alias = directory_.alias_for(machine, slot, generation);
  if (!alias) return false;
  const Tenure last = directory_.tenure_under(machine.alias_in(slot));
  const Tenure next = directory_.tenure_under(*alias);
  if (next <= last) return true;
  ledger_.note_alias(machine, *alias);
  if (machine.make_member(slot).state != MemberState::unknown)
    end_tenure(machine, slot, next.seated_at == last.seated_at);
  machine.aliases[slot] = *alias;
  return true;
}

void Losses::end_tenure(Machine& machine, wire::Slot slot, bool has_left) {
  const wire::PeerId peer{machine.id, slot};
  Member& member = machine.members[slot.value];
  // The messages of a leaver whose agent was replaced before it was heard of have been dropped.
  const bool is_whole = !member.vouched || wire::is_start_under(machine.card, member.incarnation);
  if (has_left && is_whole && member.state != MemberState::dead)
    update(machine, slot, {member.incarnation, member.life, MemberState::left});
  if (member.state != MemberState::left) {
    if (member.lost == Cause::none) lose(peer, Cause::peer_died);
    member.state = MemberState::dead;
    member.lost = Cause::peer_died;
  }
  puller_.abort_if([&](const Pull& pull) { return pull.report.peer == peer; },
                   cause_of(member.state));

  const wire::PeerId gone = directory_.resting_place_of(peer);
  endpoints_.for_each([&](Endpoint& endpoint) {
    if (member.state == MemberState::left) {
      orphan_messages(endpoint, peer);
    } else if (Estrangement* estrangement = endpoint.estrangement(peer)) {
      estrangement->cause = Cause::peer_died;
      drop_all_set_aside(endpoint, *estrangement, Cause::peer_died);
    }
    rename(endpoint, peer, gone, Stamp(environment_.now));
  });
  Machine& record = directory_[gone.machine];
  if (member.state == MemberState::dead) ledger_.note_member(record, slot, member);
  record.make_member(slot) = std::exchange(member, {});
}

}  // namespace orrery::core
