#include "core/endpoint/peer_failures.hpp"

namespace orrery::core {

using wire::MemberState;
using wire::PeerRange;

bool PeerFailures::receive(Machine& machine, const wire::MemberFrame& frame) {
  const std::size_t last = frame.slot.value + frame.slots_alike;
  if (frame.slots_alike > wire::slots_alike_limit || last >= wire::slot_limit) return false;
  if (frame.state == MemberState::unknown || frame.state > MemberState::done_sending) return false;
  PeerRange rest{{machine.id, frame.slot}, {machine.id, frame.slot + frame.slots_alike}};
  while (rest.first <= rest.last) {
    if (!begin_tenure(machine, rest.first.slot, frame.generation)) return false;
    machine.make_member(rest.first.slot);
    const PeerRange peers =
        frame.state == MemberState::present ? directory_.alike_from(rest) : rest.first;
    learn(peers, frame);
    rest.first = peers.last + 1;
  }
  return true;
}

bool PeerFailures::receive(Machine& machine, const wire::DeathNoticeFrame& frame) {
  const wire::PeerId peer{machine.id, frame.slot};
  if (directory_.find(peer) != nullptr) learn(peer, frame);
  return true;
}

bool PeerFailures::receive(Machine& machine, const wire::LastWordFrame& frame) {
  const wire::PeerId peer{machine.id, frame.slot};
  last_words_.add(peer, directory_.ranks_on(machine.id), frame.leaver, frame.context, frame.blame);
  return true;
}

std::optional<std::uint64_t> PeerFailures::last_word_of(wire::PeerId peer, Context context) {
  const Member* member = directory_.find(peer);
  return member != nullptr ? last_words_.find(peer, member->incarnation, context) : std::nullopt;
}

Joined PeerFailures::join_with(wire::PeerId peer, const Fact& fact) {
  Machine& machine = directory_[peer.machine];
  return join(machine.make_member(peer.slot), fact,
              {.agent = machine.agent_id,
               .slot = peer.slot,
               .is_rank = directory_.is_rank(peer),
               .link_is_opening = machine.link.state == LinkState::opening,
               .link_is_lost = machine.link.state == LinkState::lost});
}

void PeerFailures::store(PeerRange peers, const Member& first) {
  Machine& machine = directory_[peers.first.machine];
  machine.alike.reset();
  for (const wire::PeerId peer : peers.each())
    machine.members[peer.slot] = MemberFolding::moved(first, peer - peers.first);
}

bool PeerFailures::learn(PeerRange peers, const Fact& fact) {
  const Joined joined = join_with(peers.first, fact);
  Machine& machine = directory_[peers.first.machine];
  const auto lasting_part = [](const Member& member) {
    return std::tie(member.incarnation, member.life, member.state, member.successor_due,
                    member.vouched);
  };
  // A successor of this agent must know all that an application may have been told.
  if (lasting_part(joined.member) != lasting_part(machine.members[peers.first.slot])) {
    for (const wire::PeerId peer : peers.each())
      ledger_.note_member(machine, peer.slot,
                          MemberFolding::moved(joined.member, peer - peers.first));
  }
  for (const MemberEvent& event : joined.events) {
    store(peers, event.member);
    act_on(peers, event);
  }
  store(peers, joined.member);
  return !joined.events.empty();
}

/// Only peers that are present come in runs, and those are only lost, settled or back.
void PeerFailures::act_on(PeerRange peers, const MemberEvent& event) {
  using enum MemberEvent::Kind;
  const wire::PeerId peer = peers.first;
  switch (event.kind) {
    case missed: return miss_foretold(peer);
    case lost: return lose(peers, event.member.lost);
    case settled: return settle(peers, event);
    case back:
      return endpoints_.for_each(
          [&](Endpoint& endpoint) { quarantines_.report_return(endpoint, peers); });
    case done_sending:
      return endpoints_.for_each([&](Endpoint& endpoint) { standings_.update(endpoint, peer); });
    case died_leaving:
      return endpoints_.for_each([&](Endpoint& endpoint) {
        endpoint.peers.change(peer, [&](PeerRecord& record) {
          if (record.knows_as_leaver(event.member)) record.leaver->incarnation = event.successor;
        });
      });
    case left:
      endpoints_.for_each([&](Endpoint& endpoint) {
        accesses_.end_accesses(peer, endpoint, Cause::peer_left);
        standings_.update(endpoint, peer);
      });
      sender_.abort(peer, Cause::peer_left);
      return puller_.note_left(peer);
    case successor_news: return note_departure(peer, event.member.successor_due);
    case makes_way:
      note_departure(peer, true);
      endpoints_.for_each([&](Endpoint& endpoint) {
        quarantines_.await_successor(endpoint, peer, event.has_failed);
      });
      // A slice that is refused from now on would wait for news of a death for ever.
      return puller_.abort(peer, Cause::peer_left);
    case succeeded:
      return endpoints_.for_each([&](Endpoint& endpoint) {
        const bool messages_remain = !endpoint.peers[peer].is_bygone_leaver;
        endpoint.peers.set(peer, &PeerRecord::is_bygone_leaver, false);
        quarantines_.report_return(endpoint, peer, messages_remain);
        standings_.update(endpoint, peer);
      });
  }
}

/// The link is alive, so whatever the peers' agent was asked, it will answer.
void PeerFailures::lose(PeerRange peers, Cause cause) {
  for (const wire::PeerId peer : peers.each()) puller_.recall_slices(peer);
  endpoints_.for_each([&](Endpoint& endpoint) { quarantines_.quarantine(endpoint, peers, cause); });
  for (const wire::PeerId peer : peers.each()) {
    sender_.abort(peer, cause);
    puller_.abort(peer, cause);
  }
}

void PeerFailures::settle(PeerRange range, const MemberEvent& event) {
  const Member& member = event.member;
  if (member.state == MemberState::present) {
    for (const wire::PeerId peer : range.each()) puller_.fence_writes(peer);
  }
  endpoints_.for_each([&](Endpoint& endpoint) {
    endpoints_.for_each_run(endpoint, range, [&](PeerRange peers) {
      if (endpoint.quarantine(peers.first) != nullptr) {
        if (event.follows_loss) standings_.discard(endpoint, peers, {.cause = Cause::peer_died});
        if (member.lost == Cause::none) {
          quarantines_.report_return(endpoint, peers);
        } else if (endpoint.peers[peers.first].leaver) {
          // The leaver's own end may be no loss to this endpoint, but its successor's is.
          quarantines_.quarantine(endpoint, peers, member.lost);
        } else if (peers.first != endpoint.id) {
          endpoint.peers.change(
              peers, [&](PeerRecord& record) { record.quarantine->cause = member.lost; });
        }
      } else if (member.state == MemberState::left) {
        endpoint.peers.set(peers, &PeerRecord::leaver, std::nullopt);
      }
      standings_.update(endpoint, peers);
    });
  });
}

bool PeerFailures::presume(Machine& machine, wire::Slot slot, std::uint16_t generation) {
  const Member& member = machine.make_member(slot);
  const bool is_speaking = directory_.is_self(machine) || (member.vouched && member.can_be_lost());
  if (!is_speaking && !begin_tenure(machine, slot, generation)) return false;
  if (directory_.alias_for(machine, slot, generation) != machine.alias_in(slot)) return false;
  // A stranger whose members have all left is no longer pinged. This may be a new one.
  if (machine.link.state == LinkState::lost && !machine.lease.held())
    machine.lease.start(environment_.now);
  learn(wire::PeerId{machine.id, slot}, fact::Named{generation});
  return true;
}

/// Visits the members that are `wanted`, in runs that are alike.
template <typename Wanted, typename Visit>
void PeerFailures::for_each_run(const Machine& machine, Wanted wanted, Visit visit) {
  std::vector<PeerRange> ranges;
  machine.collect_members(ranges, wanted);
  for (PeerRange rest : ranges) {
    while (rest.first <= rest.last) {
      const PeerRange peers = directory_.alike_from(rest);
      rest.first = peers.last + 1;
      visit(peers);
    }
  }
}

void PeerFailures::lose(std::span<Machine* const> machines, Cause cause) {
  std::vector<PeerRange> lost;
  const auto lose_with_machine = [&](PeerRange peers) {
    const Joined joined = join_with(peers.first, fact::Silent{cause});
    store(peers, joined.member);
    if (joined.events.empty()) return;
    lost.push_back(peers);
    if (!joined.member.successor_due) return;
    endpoints_.for_each(
        [&](Endpoint& endpoint) { standings_.orphan_messages(endpoint, peers.first); });
  };
  for (Machine* machine : machines) {
    puller_.strand_slices(*machine);
    believe_departures(*machine);
    for_each_run(*machine, &Member::successor_due, lose_with_machine);
    for_each_run(
        *machine, [](const Member& member) { return member.evicted || member.can_be_lost(); },
        lose_with_machine);
  }
  endpoints_.for_each([&](Endpoint& endpoint) {
    for (const Machine* machine : machines) backpressure_.forget(endpoint, machine->id);
    quarantines_.quarantine(endpoint, lost, cause);
  });
  for (Machine* machine : machines) {
    sender_.abort(*machine, cause);
    puller_.abort(*machine, cause);
  }
}

void PeerFailures::restore(Machine& machine) {
  const auto has_not_left = [](const Member& member) {
    return member.state != MemberState::left && member.state != MemberState::unknown;
  };
  for_each_run(machine, has_not_left, [&](PeerRange peers) { learn(peers, fact::Restored{}); });
}

void PeerFailures::forsake(wire::PeerId peer, Cause cause) {
  learn(peer, fact::Evicted{cause});
  sender_.forsake(peer, cause);
  puller_.forsake(peer, cause);
}

void PeerFailures::forsake_predecessors(wire::PeerId peer) {
  Member member = *directory_.find(peer);
  member.follows_death = false;
  store(peer, member);
  sender_.forsake(peer, Cause::peer_died, member.incarnation);
  puller_.forsake(peer, Cause::peer_died);
}

}  // namespace orrery::core
