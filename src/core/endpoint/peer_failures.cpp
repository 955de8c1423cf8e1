#include "core/endpoint/peer_failures.hpp"

#include "core/endpoint/lasting_loss.hpp"
#include "core/membership/absence.hpp"

namespace orrery::core {
namespace {

using wire::MemberState;

void note_last_leaver(Machine& machine, wire::Slot slot, std::uint16_t generation) {
  Member& member = machine.make_member(slot);
  const Incarnation leaver = wire::incarnation_of(machine.agent_id, slot, generation);
  if (member.state == MemberState::left &&
      !wire::is_later(member.last_leaver.value_or(member.incarnation), leaver)) {
    member.last_leaver = leaver;
  }
}

/// A roster may have been written before its agent heard of the eviction. That agent will yet tell
/// of the end of this life.
bool predates_eviction(const Member& member, const Member& news) {
  return member.evicted && news.state == MemberState::present &&
         news.incarnation == member.incarnation && news.life == member.life;
}

}  // namespace

PeerFailures::PeerFailures(Environment& environment, Directory& directory, Endpoints& endpoints,
                           Standings& standings, Quarantines& quarantines,
                           Backpressure& backpressure, Sender& sender, Puller& puller,
                           AccessResponder& accesses, Ledger& ledger)
    : environment_(environment),
      directory_(directory),
      endpoints_(endpoints),
      standings_(standings),
      quarantines_(quarantines),
      backpressure_(backpressure),
      sender_(sender),
      puller_(puller),
      accesses_(accesses),
      ledger_(ledger) {}

bool PeerFailures::receive(Machine& machine, const wire::MemberFrame& frame) {
  const std::size_t last = frame.slot.value + frame.slots_alike;
  if (frame.slots_alike > wire::slots_alike_limit || last >= wire::slot_limit) return false;
  for (wire::MemberFrame single = frame; single.slot.value <= last; ++single.slot.value) {
    if (!receive_for_slot(machine, single)) return false;
  }
  return true;
}

bool PeerFailures::receive_for_slot(Machine& machine, const wire::MemberFrame& frame) {
  if (!begin_tenure(machine, frame.slot, frame.generation)) return false;
  if (frame.state == MemberState::left_earlier) return receive_earlier_leave(machine, frame);
  if (frame.state == MemberState::left_under_predecessor)
    return receive_inherited_leave(machine, frame);
  if (frame.state == MemberState::done_sending) {
    note_last_send(machine, frame);
    return true;
  }
  if (cause_of(frame.state) == Cause::bad_rank) return false;
  mourn_skipped_successor(machine, frame.slot, frame.generation);
  update(machine, frame.slot,
         {.incarnation = wire::incarnation_of(machine.agent_id, frame.slot, frame.generation),
          .life = frame.life,
          .state = frame.state,
          .successor_due = frame.state == MemberState::left && frame.successor_due != 0});
  if (Member& member = machine.members[frame.slot]; member.state == MemberState::left)
    member.failed_for_good |= frame.failed_for_good != 0;
  if (frame.state == MemberState::left) note_last_leaver(machine, frame.slot, frame.generation);
  return true;
}

void PeerFailures::note_last_send(Machine& machine, const wire::MemberFrame& frame) {
  Member& member = machine.make_member(frame.slot);
  if (member.incarnation != wire::incarnation_of(machine.agent_id, frame.slot, frame.generation))
    return;
  member.is_done_sending = true;
  endpoints_.for_each([&](Endpoint& endpoint) {
    standings_.update(endpoint, {machine.id, frame.slot});
  });
}

/// A roster names every start that has left. So one that it skips after a leaver has died.
void PeerFailures::mourn_skipped_successor(Machine& machine, wire::Slot slot,
                                           std::uint16_t generation) {
  const Member& member = machine.make_member(slot);
  if (member.state != MemberState::left || !directory_.is_rank({machine.id, slot})) return;
  const Incarnation last = member.last_leaver.value_or(member.incarnation);
  const Incarnation next = wire::is_start_under(machine.agent_id, last)
                               ? wire::successor_of(last)
                               : wire::incarnation_of(machine.agent_id, slot, 0);
  if (wire::is_later(wire::incarnation_of(machine.agent_id, slot, generation), next))
    update(machine, slot, {next, member.life, MemberState::dead});
}

/// The death of any other member than a leaver is told by the loss of the agent that it was under.
bool PeerFailures::receive(Machine& machine, const wire::DeathNoticeFrame& frame) {
  // The ranks of another job are no ranks here.
  if (!directory_.is_rank({machine.id, frame.slot})) return true;
  const Member& member = machine.make_member(frame.slot);
  if (member.state == MemberState::left && member.seniority < frame.seniority)
    update(machine, frame.slot, {frame.incarnation, member.life, MemberState::dead});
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

void PeerFailures::update(Machine& machine, wire::Slot slot, Member now) {
  if (now.state == MemberState::left)
    now.seniority = wire::seniority_of(machine.agent_id, now.incarnation);
  const wire::PeerId peer{machine.id, slot};
  Member& member = machine.make_member(slot);
  const bool was_known = member.state != MemberState::unknown;
  // The start on record speaks of a predecessor of the endpoint that was foretold.
  if (member.foretold) miss_foretold(peer);
  if (!was_known || member.foretold) member = {now.incarnation, now.life, MemberState::present};
  // Each roster repeats the leave of a predecessor, which may be old news. And an address can be
  // newer than all that the stream has told so far.
  member.stream_is_behind = wire::is_later(member.incarnation, now.incarnation);
  if (member.stream_is_behind) return;
  if (member.state == MemberState::left && now.state == MemberState::left)
    return expect_successor(peer, now.successor_due);
  ledger_.note_member(machine, slot, now);
  if (predates_eviction(member, now)) {
    member.vouched = true;
    return;
  }
  // An address doesn't tell the life, and nothing goes out on that guess before the first roster.
  if (!member.vouched && machine.link.state == LinkState::opening && !directory_.is_rank(peer) &&
      !member.watched_by_news)
    member.life = now.life;
  if (member.state == MemberState::left) succeed_leaver(peer, now);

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
  // A new agent knows nothing of an unfinished leave, and tells of that process's end as a death.
  if (now.state == MemberState::dead &&
      !wire::is_start_under(machine.agent_id, member.incarnation)) {
    endpoints_.for_each([&](Endpoint& endpoint) {
      if (endpoint.knows_as_leaver(peer, member))
        endpoint.known_leavers[peer].incarnation = now.incarnation;
    });
  }
  const bool follows_death = succeeded || member.follows_death;
  member = now;
  member.vouched = true;
  member.follows_death = follows_death;
  member.lost = away ? cause : Cause::none;

  if (now.state == MemberState::present) puller_.fence_writes(peer);
  if (now.state == MemberState::left) {
    // A roster can tell of thousands that nothing here has ever had to do with.
    if (was_known) {
      endpoints_.for_each([&](Endpoint& endpoint) {
        accesses_.end_accesses(peer, endpoint, Cause::peer_left);
        standings_.update(endpoint, peer);
      });
      sender_.abort(peer, Cause::peer_left);
      puller_.note_left(peer);
    }
    expect_successor(peer, now.successor_due);
  }
  update_quarantines(peer, now, succeeded, cause);
}

void PeerFailures::update_quarantines(wire::PeerId peer, const Member& now, bool succeeded,
                                      Cause cause) {
  const bool away = now.state == MemberState::stopped || now.state == MemberState::dead;
  endpoints_.for_each([&](Endpoint& endpoint) {
    if (Quarantine* quarantine = endpoint.quarantine(peer)) {
      if (succeeded) standings_.discard(endpoint, peer, {.cause = cause});
      if (!away) {
        quarantines_.report_return(endpoint, peer, *quarantine);
      } else if (endpoint.known_leavers.contains(peer)) {
        // The leaver's own end may be no loss to this endpoint, but its successor's is.
        quarantines_.quarantine(endpoint, {&peer, 1}, cause);
      } else if (peer != endpoint.id) {
        quarantine->cause = cause;
      }
    } else if (now.state == MemberState::left) {
      endpoint.known_leavers.erase(peer);
    }
    standings_.update(endpoint, peer);
  });
}

/// No new incarnation has come of it, so nobody must be told of a restart.
bool PeerFailures::receive_inherited_leave(Machine& machine, wire::MemberFrame frame) {
  const Member& member = machine.make_member(frame.slot);
  const Incarnation first = wire::incarnation_of(machine.agent_id, frame.slot, frame.generation);
  if (member.state == MemberState::unknown || wire::is_later(member.incarnation, first))
    return true;
  // A machine that has had a link, and yet missed the leave, has dropped the leaver's messages.
  if (member.state != MemberState::left) {
    update(machine, frame.slot,
           member.vouched ? Member{first, {}, MemberState::dead}
                          : Member{member.incarnation, member.life, MemberState::left});
  }
  // The new agent may not know of a restart that was announced to its predecessor.
  if (member.state == MemberState::left && frame.successor_due != 0)
    expect_successor({machine.id, frame.slot}, true);
  note_last_leaver(machine, frame.slot, frame.generation);
  return true;
}

/// It matters only if this machine knows of somebody in that slot, and only for that incarnation.
bool PeerFailures::receive_earlier_leave(Machine& machine, wire::MemberFrame frame) {
  const Member& member = machine.make_member(frame.slot);
  if (member.state == MemberState::unknown) return true;
  const std::uint16_t last = frame.generation;
  mourn_skipped_successor(machine, frame.slot,
                          last - std::min<std::uint16_t>(last, frame.predecessors));
  note_last_leaver(machine, frame.slot, last);
  const auto follows_member = [&] {
    return wire::is_later(wire::incarnation_of(machine.agent_id, frame.slot, frame.generation),
                          member.incarnation);
  };
  for (; frame.predecessors > 0 && follows_member(); --frame.predecessors) {
    --frame.generation;
    --frame.life.value;
  }
  frame.state = MemberState::left;
  frame.successor_due = 1;
  if (!receive_for_slot(machine, frame)) return false;
  note_last_leaver(machine, frame.slot, last);
  return true;
}

/// For a peer that has left.
void PeerFailures::expect_successor(wire::PeerId peer, bool due) {
  Member& member = *directory_.find(peer);
  member.successor_due = due;
  ledger_.note_member(directory_[peer.machine], peer.slot, member);
  note_departure(peer, due);
  if (due || std::exchange(member.lost, Cause::none) == Cause::none) return;
  // The successor that was lost has left too, or has ended without joining.
  endpoints_.for_each([&](Endpoint& endpoint) {
    if (Quarantine* quarantine = endpoint.quarantine(peer))
      quarantines_.report_return(endpoint, peer, *quarantine);
  });
}

/// The slot passes to the successor without a loss. If that one is away already, its loss follows.
void PeerFailures::succeed_leaver(wire::PeerId peer, const Member& successor) {
  Member& member = *directory_.find(peer);
  note_departure(peer, true);
  // A launcher restarts only a rank that has failed, but a machine rejoins with all of its ranks.
  const wire::AgentId& agent_id = directory_[peer.machine].agent_id;
  const bool has_failed = member.successor_due || member.failed_for_good || !agent_id.rejoined() ||
                          wire::is_start_under(agent_id, member.incarnation);
  member.successor_due = false;
  endpoints_.for_each(
      [&](Endpoint& endpoint) { quarantines_.await_successor(endpoint, peer, has_failed); });
  // A slice that is refused from now on would wait for news of a death for ever.
  puller_.abort(peer, Cause::peer_left);
  member = {successor.incarnation, successor.life, MemberState::present};
  endpoints_.for_each([&](Endpoint& endpoint) {
    const bool messages_remain = endpoint.bygone_leavers.erase(peer) == 0;
    if (Quarantine* quarantine = endpoint.quarantine(peer))
      quarantines_.report_return(endpoint, peer, *quarantine, messages_remain);
    standings_.update(endpoint, peer);
  });
}

bool PeerFailures::presume(Machine& machine, wire::Slot slot, std::uint16_t generation) {
  Member& member = machine.make_member(slot);
  const bool is_speaking = directory_.is_self(machine) || (member.vouched && member.can_be_lost());
  if (!is_speaking && !begin_tenure(machine, slot, generation)) return false;
  if (directory_.alias_for(machine, slot, generation) != machine.alias_in(slot)) return false;
  // A stranger whose members have all left is no longer pinged. This may be a new one.
  if (machine.link.state == LinkState::lost && !machine.lease.held())
    machine.lease.start(environment_.now);
  if (member.state != MemberState::unknown) return true;
  // Each restart has begun a new life. So has each stop, which only its agent can tell of.
  member = {wire::incarnation_of(machine.agent_id, slot, generation), wire::Life{generation},
            MemberState::present};
  ledger_.note_member(machine, slot, member);
  if (machine.link.state == LinkState::lost) lose({machine.id, slot}, Cause::peer_unreachable);
  return true;
}

void PeerFailures::lose(std::span<Machine* const> machines, Cause cause) {
  std::vector<wire::PeerId> peers;
  for (Machine* machine : machines) {
    puller_.strand_slices(*machine);
    std::ranges::copy(mark_as_lost(*machine, cause), std::back_inserter(peers));
  }
  endpoints_.for_each([&](Endpoint& endpoint) {
    for (const Machine* machine : machines) backpressure_.forget(endpoint, machine->id);
    quarantines_.quarantine(endpoint, peers, cause);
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
  for (const wire::Slot slot : machine.members.slots_where(has_not_left)) {
    const wire::PeerId peer{machine.id, slot};
    machine.members[slot].lost = Cause::none;
    endpoints_.for_each([&](Endpoint& endpoint) {
      if (Quarantine* quarantine = endpoint.quarantine(peer))
        quarantines_.report_return(endpoint, peer, *quarantine);
    });
  }
}

/// Returns the members that are lost with the machine.
std::vector<wire::PeerId> PeerFailures::mark_as_lost(Machine& machine, Cause cause) {
  believe_departures(machine);
  // The epoch's end fences their frames, and their agent may never hear of the evictions.
  for (const wire::Slot slot : machine.members.slots_where(&Member::evicted))
    machine.members[slot].evicted = false;
  std::vector<wire::PeerId> peers;
  machine.collect_members(peers, [](const Member& member) {
    return member.successor_due && member.lost == Cause::none;
  });
  for (const wire::PeerId leaver : peers)
    endpoints_.for_each([&](Endpoint& endpoint) { standings_.orphan_messages(endpoint, leaver); });
  machine.collect_members(peers, &Member::can_be_lost);
  for (const wire::PeerId peer : peers) machine.members[peer.slot].lost = cause;
  return peers;
}

void PeerFailures::forsake(wire::PeerId peer, Cause cause) {
  // Once the stream has told of the loss, all that follows in it is from after a return.
  Member& member = *directory_.find(peer);
  member.evicted = member.state == MemberState::present;
  lose(peer, cause);
  sender_.forsake(peer, cause);
  puller_.forsake(peer, cause);
}

void PeerFailures::forsake_predecessors(wire::PeerId peer) {
  Member& member = *directory_.find(peer);
  member.follows_death = false;
  sender_.forsake(peer, Cause::peer_died, member.incarnation);
  puller_.forsake(peer, Cause::peer_died);
}

/// The link is alive, so whatever the peer's agent was asked, it will answer.
void PeerFailures::lose(wire::PeerId peer, Cause cause) {
  directory_.find(peer)->lost = cause;
  puller_.recall_slices(peer);
  endpoints_.for_each([&](Endpoint& endpoint) {
    quarantines_.quarantine(endpoint, {&peer, 1}, cause);
  });
  sender_.abort(peer, cause);
  puller_.abort(peer, cause);
}

}  // namespace orrery::core
