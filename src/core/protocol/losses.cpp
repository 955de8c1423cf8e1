#include "core/protocol/losses.hpp"

namespace orrery::core {
namespace {

using wire::Directive;
using wire::MemberState;

template <typename Wanted>
void collect(const Machine& machine, std::vector<wire::PeerId>& peers, Wanted wanted) {
  for (wire::Slot slot; slot.value < machine.members.size(); ++slot.value) {
    if (std::invoke(wanted, machine.members[slot.value])) peers.push_back({machine.id, slot});
  }
}

Member& make_member(Machine& machine, wire::Slot slot) {
  if (slot.value >= machine.members.size()) machine.members.resize(slot.value + 1);
  return machine.members[slot.value];
}

}  // namespace

Losses::Losses(Environment& environment, Directory& directory, Endpoints& endpoints,
               Admission& admission, HeadStarts& head_starts, Outbox& outbox, Puller& puller)
    : environment_(environment),
      directory_(directory),
      endpoints_(endpoints),
      admission_(admission),
      head_starts_(head_starts),
      outbox_(outbox),
      puller_(puller) {}

bool Losses::receive(Machine& machine, const wire::MemberFrame& frame) {
  if (frame.state == MemberState::left_earlier) return receive_earlier_leave(machine, frame);
  if (frame.slot == wire::no_slot || cause_of(frame.state) == Cause::bad_rank) return false;
  const wire::PeerId peer{machine.id, frame.slot};
  const Member now{wire::incarnation_of(machine.card, frame.slot, frame.generation), frame.life,
                   frame.state};
  Member& member = make_member(machine, frame.slot);
  if (member.state == MemberState::unknown)
    member = {now.incarnation, now.life, MemberState::present};
  // Each roster repeats the leave of a predecessor, which may be old news. And an address can be
  // newer than all that the stream has told so far.
  if (wire::is_later(member.incarnation, now.incarnation)) return true;
  if (member.state == MemberState::left) {
    if (now.state == MemberState::left) return true;
    succeed_leaver(peer, now);
  }

  // A death or stop may be over by the time that it is heard of. It counts all the same.
  const bool succeeded = now.incarnation != member.incarnation;
  const bool away = now.state == MemberState::stopped || now.state == MemberState::dead;
  const Cause cause =
      succeeded || now.state == MemberState::dead ? Cause::peer_died : Cause::peer_stopped;
  // One that was forsaken may have gone on sending until its agent heard of that.
  const bool forsaken = member.state == MemberState::present &&
                        (member.lost == Cause::peer_stopped || member.lost == Cause::peer_died);
  const bool lost_anew = member.lost == Cause::none || succeeded || forsaken;
  if (lost_anew && (away || succeeded || now.life != member.life)) lose(peer, cause);
  const bool follows_death = succeeded || member.follows_death;
  member = now;
  member.vouched = true;
  member.follows_death = follows_death;
  member.lost = away ? cause : Cause::none;

  if (now.state == MemberState::present) puller_.fence_writes(peer);
  if (now.state == MemberState::left) {
    outbox_.abort(peer, Cause::peer_left);
    puller_.note_left(peer);
    head_starts_.drop(peer);
  }
  endpoints_.for_each([&](Endpoint& endpoint) {
    if (Estrangement* estrangement = endpoint.estrangement(peer)) {
      if (succeeded) direct(endpoint, Directive::superseded, peer);
      if (away && peer != endpoint.id && std::exchange(estrangement->cause, cause) != cause)
        direct(endpoint, Directive::still_lost, peer, cause);
      if (!away) report_return(endpoint, peer, *estrangement);
    }
    if (now.state == MemberState::left) direct(endpoint, Directive::left, peer);
  });
  return true;
}

/// It matters only if this machine knows of somebody in that slot.
bool Losses::receive_earlier_leave(Machine& machine, wire::MemberFrame frame) {
  if (frame.slot == wire::no_slot) return false;
  if (make_member(machine, frame.slot).state == MemberState::unknown) return true;
  frame.state = MemberState::left;
  return receive(machine, frame);
}

/// The slot passes to the successor without a loss. If that one is away already, its loss follows.
void Losses::succeed_leaver(wire::PeerId peer, const Member& successor) {
  Member& member = *directory_.find(peer);
  endpoints_.for_each([&](Endpoint& endpoint) {
    direct(endpoint, Directive::leaver_replaced, peer);
    if (peer == endpoint.id) return;
    Estrangement& estrangement =
        endpoint.estranged.try_emplace(peer, Estrangement{.incarnation = member.incarnation})
            .first->second;
    // Also if a cut had hidden the leave, since this cause says that the leaver's messages remain.
    estrangement.cause = Cause::peer_left;
    estrangement.returned_serial = 0;
  });
  // A read of the leaver would be refused as if it had died, and wait for that news for ever.
  puller_.abort_if(
      [&](const Pull& pull) {
        return pull.purpose == Pull::Purpose::read && pull.report.peer == peer;
      },
      Cause::peer_left);
  member = {successor.incarnation, successor.life, MemberState::present};
  endpoints_.for_each([&](Endpoint& endpoint) {
    if (Estrangement* estrangement = endpoint.estrangement(peer))
      report_return(endpoint, peer, *estrangement);
  });
}

void Losses::presume(Machine& machine, wire::Slot slot, std::uint16_t generation) {
  Member& member = make_member(machine, slot);
  // A stranger whose members have all left is no longer challenged. This may be a new one.
  if (machine.link.state == LinkState::lost && !machine.lease.held())
    machine.lease.start(environment_.now);
  if (member.state != MemberState::unknown) return;
  // Each restart has begun a new life. A further one means a stop, which is worth reporting.
  member = {wire::incarnation_of(machine.card, slot, generation), wire::Life{generation},
            MemberState::present};
  if (machine.link.state == LinkState::lost) lose({machine.id, slot}, Cause::peer_unreachable);
}

void Losses::lose(Machine& machine, Cause cause) {
  std::vector<wire::PeerId> peers;
  collect(machine, peers, &Member::can_be_lost);
  for (const wire::PeerId peer : peers) machine.members[peer.slot.value].lost = cause;
  endpoints_.for_each([&](Endpoint& endpoint) {
    estrange(endpoint, peers, cause);
    admission_.forget(endpoint, machine.id);
  });
  outbox_.abort(machine, cause);
  puller_.abort(machine, cause);
}

void Losses::forsake(wire::PeerId peer, Cause cause) {
  lose(peer, cause);
  outbox_.forsake(peer, cause);
  puller_.forsake(peer, cause);
}

void Losses::forsake_predecessors(wire::PeerId peer) {
  Member& member = *directory_.find(peer);
  member.follows_death = false;
  outbox_.forsake(peer, Cause::peer_died, member.incarnation);
  puller_.forsake(peer, Cause::peer_died);
}

void Losses::fence(const Machine& machine, std::uint64_t acknowledged) {
  endpoints_.for_each([&](Endpoint& endpoint) {
    const auto first = endpoint.estranged.lower_bound({machine.id, {}});
    if (first != endpoint.estranged.end() && first->first.machine == machine.id)
      direct(endpoint, Directive::fence_set_aside, first->first, Cause::none, acknowledged);
  });
}

void Losses::fence(Endpoint& endpoint, const Machine& machine, std::uint64_t acknowledged) {
  direct(endpoint, Directive::fence_all, {machine.id, wire::no_slot}, Cause::none, acknowledged);
}

void Losses::brief(Endpoint& endpoint) {
  for (const Machine* machine : directory_.met()) {
    for (wire::Slot slot; slot.value < machine->members.size(); ++slot.value) {
      const wire::PeerId peer{machine->id, slot};
      const Member& member = machine->members[slot.value];
      if (member.lost != Cause::none) estrange(endpoint, {&peer, 1}, member.lost);
      if (member.state == MemberState::left) direct(endpoint, Directive::left, peer);
    }
  }
}

void Losses::estrange_from_all(Endpoint& endpoint, Cause cause) {
  directory_.meet_whole_job();
  std::vector<wire::PeerId> peers;
  for (const Machine* machine : directory_.met()) collect(*machine, peers, &Member::can_be_lost);
  estrange(endpoint, peers, cause);
}

void Losses::reconcile(Endpoint& endpoint) {
  for (auto& [peer, estrangement] : endpoint.estranged) {
    const Member& member = *directory_.find(peer);
    // The roster will tell whether it is back, and as which incarnation.
    if (!member.vouched && directory_[peer.machine].link.state == LinkState::opening) continue;
    if (member.lost == Cause::none) report_return(endpoint, peer, estrangement);
  }
}

void Losses::acknowledge(Endpoint& endpoint, const wire::AcknowledgeCommand& command) {
  Estrangement* estrangement = endpoint.estrangement(command.peer);
  if (estrangement != nullptr && estrangement->returned_serial != 0 &&
      command.serial >= estrangement->returned_serial) {
    endpoint.estranged.erase(command.peer);
  }
}

/// The link is alive, so whatever the peer's agent was asked, it will answer.
void Losses::lose(wire::PeerId peer, Cause cause) {
  directory_.find(peer)->lost = cause;
  endpoints_.for_each([&](Endpoint& endpoint) { estrange(endpoint, {&peer, 1}, cause); });
  head_starts_.drop(peer);
  outbox_.abort(peer, cause);
  puller_.abort_if([&](const Pull& pull) { return pull.report.peer == peer; }, cause);
}

void Losses::estrange(Endpoint& endpoint, std::span<const wire::PeerId> peers, Cause cause) {
  // An endpoint that was out of touch has lost messages to itself too. Any other news of its own
  // slot is known to it already, or is of its predecessor.
  const bool out_of_touch = cause == Cause::self_stopped || cause == Cause::agent_lost;
  for (const wire::PeerId peer : peers) {
    if (peer == endpoint.id && !out_of_touch) continue;
    const auto [entry, first] = endpoint.estranged.try_emplace(peer);
    Estrangement& estrangement = entry->second;
    estrangement.cause = cause;
    if (!first && estrangement.returned_serial == 0) {
      // The loss is no news, but a peer that was forsaken may have gone on sending since.
      direct(endpoint, Directive::still_lost, peer, cause);
      continue;
    }
    if (first) estrangement.incarnation = directory_.find(peer)->incarnation;
    estrangement.returned_serial = 0;
    announce(endpoint, {.change = PeerChange::lost,
                        .cause = cause,
                        .peer = peer,
                        .serial = ++endpoint.last_serial,
                        .incarnation = directory_.find(peer)->incarnation});
  }
}

void Losses::direct(Endpoint& endpoint, Directive directive, wire::PeerId peer, Cause cause,
                    std::uint64_t value) {
  endpoints_.report(
      endpoint,
      wire::DirectiveReport{.directive = directive, .cause = cause, .peer = peer, .value = value});
}

void Losses::report_return(Endpoint& endpoint, wire::PeerId peer, Estrangement& estrangement) {
  if (estrangement.returned_serial != 0) return;
  const Incarnation incarnation = directory_.find(peer)->incarnation;
  estrangement.returned_serial = ++endpoint.last_serial;
  // Measured against the last incarnation that the application was in good standing with.
  const bool same = incarnation == estrangement.incarnation;
  announce(endpoint, {.change = same ? PeerChange::resumed : PeerChange::restarted,
                      .cause = estrangement.cause,
                      .peer = peer,
                      .serial = estrangement.returned_serial,
                      .incarnation = incarnation});
}

void Losses::announce(Endpoint& endpoint, wire::PeerReport report) {
  report.black_hole = directory_[report.peer.machine].link.ended_in_black_hole() ? 1 : 0;
  endpoints_.report(endpoint, report);
}

}  // namespace orrery::core
