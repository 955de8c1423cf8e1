#include "core/endpoint/peer_failures.hpp"

#include "core/endpoint/lasting_loss.hpp"
#include "core/membership/absence.hpp"

namespace orrery::core {
namespace {

using wire::MemberState;

template <typename Wanted>
void collect(const Machine& machine, std::vector<wire::PeerId>& peers, Wanted wanted) {
  for (wire::Slot slot; slot.value < machine.members.size(); ++slot.value) {
    if (std::invoke(wanted, machine.members[slot.value])) peers.push_back({machine.id, slot});
  }
}

/// A sender that has left will never resume, and its sequence numbers may be of an earlier agent's
/// stream.
auto sent_past(const Machine& machine, std::uint64_t position) {
  return [&machine, position](const Envelope& envelope) {
    return envelope.source.machine == machine.id && !envelope.orphaned &&
           machine.collections.end_of(envelope.sequence) > position &&
           machine.members[envelope.source.slot.value].state != MemberState::left;
  };
}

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

/// Orphans come first, and keep their order, as their senders came before the present one.
void sort_into_send_order(std::vector<Kept>& messages) {
  std::ranges::stable_sort(messages, {}, [](const Kept& message) {
    return message.envelope.orphaned ? wire::SequenceNumber{} : message.envelope.sequence;
  });
}

}  // namespace

PeerFailures::PeerFailures(Environment& environment, Directory& directory, Endpoints& endpoints,
                           Admission& admission, Receiver& receiver, Sender& sender, Puller& puller,
                           AccessResponder& accesses, Ledger& ledger)
    : environment_(environment),
      directory_(directory),
      endpoints_(endpoints),
      admission_(admission),
      receiver_(receiver),
      sender_(sender),
      puller_(puller),
      accesses_(accesses),
      ledger_(ledger) {}

template <typename Dropped>
void PeerFailures::drop_set_aside(Endpoint& endpoint, Quarantine& quarantine, Cause cause,
                                  Dropped dropped) {
  std::erase_if(quarantine.set_aside, [&](const Kept& message) {
    if (message.envelope.orphaned || !dropped(message.envelope)) return false;
    admission_.drop(endpoint, message.envelope, cause);
    return true;
  });
}

void PeerFailures::drop_all_set_aside(Endpoint& endpoint, Quarantine& quarantine, Cause cause) {
  drop_set_aside(endpoint, quarantine, cause, [](auto&) { return true; });
}

bool PeerFailures::receive(Machine& machine, const wire::MemberFrame& frame) {
  if (frame.slot == wire::no_slot || !begin_tenure(machine, frame.slot, frame.generation))
    return false;
  if (frame.state == MemberState::left_earlier) return receive_earlier_leave(machine, frame);
  if (frame.state == MemberState::left_under_predecessor)
    return receive_inherited_leave(machine, frame);
  if (cause_of(frame.state) == Cause::bad_rank) return false;
  mourn_skipped_successor(machine, frame.slot, frame.generation);
  update(machine, frame.slot,
         {.incarnation = wire::incarnation_of(machine.agent_id, frame.slot, frame.generation),
          .life = frame.life,
          .state = frame.state,
          .successor_due = frame.state == MemberState::left && frame.successor_due != 0});
  if (Member& member = machine.members[frame.slot.value]; member.state == MemberState::left)
    member.failed_for_good |= frame.failed_for_good != 0;
  if (frame.state == MemberState::left) note_last_leaver(machine, frame.slot, frame.generation);
  return true;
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
  last_words_.add({machine.id, frame.slot}, frame.leaver, frame.context, frame.blame);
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
  if (!member.vouched && machine.link.state == LinkState::opening && !directory_.is_rank(peer))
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
  const bool follows_death = succeeded || member.follows_death;
  member = now;
  member.vouched = true;
  member.follows_death = follows_death;
  member.lost = away ? cause : Cause::none;

  if (now.state == MemberState::present) puller_.fence_writes(peer);
  if (now.state == MemberState::left) {
    // A roster can tell of thousands that nothing here has ever had to do with.
    if (was_known) {
      endpoints_.for_each(
          [&](Endpoint& endpoint) { accesses_.end_accesses(peer, endpoint, Cause::peer_left); });
      sender_.abort(peer, Cause::peer_left);
      puller_.note_left(peer);
    }
    expect_successor(peer, now.successor_due);
  }
  endpoints_.for_each([&](Endpoint& endpoint) {
    if (Quarantine* quarantine = endpoint.quarantine(peer)) {
      if (succeeded) drop_all_set_aside(endpoint, *quarantine, cause);
      if (away && peer != endpoint.id) quarantine->cause = cause;
      if (!away) report_return(endpoint, peer, *quarantine);
    }
    if (now.state == MemberState::left) receiver_.fail_receives_after_leave(endpoint, peer);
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
  if (!receive(machine, frame)) return false;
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
      report_return(endpoint, peer, *quarantine);
  });
}

void PeerFailures::note_departure(wire::PeerId leaver, bool refilled) {
  Machine& machine = directory_[leaver.machine];
  if (!directory_.is_rank(leaver)) return;
  const Incarnation first = wire::incarnation_of(machine.agent_id, leaver.slot, 0);
  machine.departures.note(leaver.slot, refilled || directory_.find(leaver)->incarnation != first);
}

/// The machine has never spoken for its endpoints here, so this one holds nothing of theirs.
void PeerFailures::believe_departures(Machine& machine) {
  const std::size_t slots =
      directory_.in_job(machine.id) ? directory_.ranks_on(machine.id) : machine.members.size();
  for (wire::Slot slot; slot.value < slots; ++slot.value) {
    const Member& member = machine.members[slot.value];
    if (member.vouched || !member.can_be_lost() || !machine.departures.has_left(slot)) continue;
    if (member.incarnation != wire::incarnation_of(machine.agent_id, slot, 0)) continue;
    receive(machine, {.state = MemberState::left, .slot = slot});
    const wire::PeerId peer{machine.id, slot};
    puller_.abort(peer, Cause::peer_left);
  }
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
  endpoints_.for_each([&](Endpoint& endpoint) {
    orphan_messages(endpoint, peer);
    receiver_.break_collectives_of(endpoint, peer);
    if (peer == endpoint.id) return;
    // Nothing else would keep a receive from skipping what has gone with the last agent.
    if (endpoint.bygone_leavers.contains(peer)) quarantine(endpoint, {&peer, 1}, Cause::agent_lost);
    const Quarantine no_loss{
        .cause = Cause::peer_left, .incarnation = member.incarnation, .acknowledged = true};
    Quarantine& quarantine = endpoint.quarantined.try_emplace(peer, no_loss).first->second;
    quarantine.returned_serial = 0;
    quarantine.returned_at = {UINT64_MAX};
    quarantine.follows_failure |= has_failed;
    endpoint.may_neglect_return |= has_failed;
  });
  // A slice that is refused from now on would wait for news of a death for ever.
  puller_.abort(peer, Cause::peer_left);
  member = {successor.incarnation, successor.life, MemberState::present};
  endpoints_.for_each([&](Endpoint& endpoint) {
    const bool messages_remain = endpoint.bygone_leavers.erase(peer) == 0;
    if (Quarantine* quarantine = endpoint.quarantine(peer))
      report_return(endpoint, peer, *quarantine, messages_remain);
  });
}

void PeerFailures::orphan_messages(Endpoint& endpoint, wire::PeerId leaver) {
  const auto orphan = [&](Envelope& envelope) {
    if (envelope.source == leaver && !envelope.orphaned) admission_.orphan(envelope);
  };
  endpoint.for_contexts_concerning({&leaver, 1}, [&](Context, ContextQueues& queues) {
    queues.unexpected.for_each_from(leaver, orphan);
  });
  for (auto& [request, claimed] : endpoint.claims) {
    if (claimed.voided == Cause::none) orphan(claimed.message.envelope);
  }
  if (Quarantine* quarantine = endpoint.quarantine(leaver)) {
    sort_into_send_order(quarantine->set_aside);
    for (Kept& message : quarantine->set_aside) orphan(message.envelope);
  }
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
    for (const Machine* machine : machines) {
      endpoint.declined.erase(machine->id);
      endpoint.held.erase(machine->id);
      endpoint.searches.end(machine->id);
    }
    quarantine(endpoint, peers, cause);
  });
  for (Machine* machine : machines) {
    sender_.abort(*machine, cause);
    puller_.abort(*machine, cause);
  }
}

void PeerFailures::restore(Machine& machine) {
  for (wire::Slot slot; slot.value < machine.members.size(); ++slot.value) {
    const wire::PeerId peer{machine.id, slot};
    machine.members[slot.value].lost = Cause::none;
    endpoints_.for_each([&](Endpoint& endpoint) {
      if (Quarantine* quarantine = endpoint.quarantine(peer))
        report_return(endpoint, peer, *quarantine);
    });
  }
}

/// Returns the members that are lost with the machine.
std::vector<wire::PeerId> PeerFailures::mark_as_lost(Machine& machine, Cause cause) {
  believe_departures(machine);
  // The epoch's end fences their frames, and their agent may never hear of the evictions.
  for (Member& member : machine.members) member.evicted = false;
  std::vector<wire::PeerId> peers;
  collect(machine, peers,
          [](const Member& member) { return member.successor_due && member.lost == Cause::none; });
  for (const wire::PeerId leaver : peers)
    endpoints_.for_each([&](Endpoint& endpoint) { orphan_messages(endpoint, leaver); });
  collect(machine, peers, &Member::can_be_lost);
  for (const wire::PeerId peer : peers) machine.members[peer.slot.value].lost = cause;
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

void PeerFailures::fence(const Machine& machine, std::uint64_t acknowledged) {
  endpoints_.for_each(
      [&](Endpoint& endpoint) { fence_set_aside(endpoint, machine, acknowledged); });
}

void PeerFailures::fence(Endpoint& endpoint, const Machine& machine, std::uint64_t acknowledged) {
  fence_set_aside(endpoint, machine, acknowledged);
  for (const Context context : endpoint.context_index.concerning(machine.id)) {
    UnexpectedQueue& unexpected = endpoint.queues(context).unexpected;
    for (const Envelope& envelope : unexpected.take_if(sent_past(machine, acknowledged)))
      admission_.drop(endpoint, envelope, Cause::peer_unreachable);
  }
  for (auto& [request, claimed] : endpoint.claims) {
    const Envelope& envelope = claimed.message.envelope;
    if (claimed.voided != Cause::none || !sent_past(machine, acknowledged)(envelope)) continue;
    admission_.drop(endpoint, envelope, Cause::peer_unreachable);
    claimed.voided = Cause::message_withdrawn;
    // Its receive names this sender, though there may be a successor by then.
    claimed.message.envelope.orphan(directory_.find(envelope.source)->incarnation);
  }
}

void PeerFailures::brief(Endpoint& endpoint) {
  // A rank that attaches late has missed the reports, but not what they were about.
  for (auto& [peer, quarantine] : endpoint.quarantined) {
    if (quarantine.lost_serial != 0) {
      announce(endpoint, {.change = PeerChange::lost,
                          .cause = quarantine.cause,
                          .peer = peer,
                          .serial = quarantine.lost_serial,
                          .own_absence = quarantine.own_absence,
                          .incarnation = quarantine.incarnation});
    }
    if (std::exchange(quarantine.returned_serial, 0) != 0)
      report_return(endpoint, peer, quarantine);
  }
  std::vector<Machine*> records = directory_.met();
  for (const auto& [alias, id] : directory_.aliases()) records.push_back(&directory_[id]);
  for (const Machine* machine : records) {
    std::vector<wire::PeerId> peers;
    collect(*machine, peers, [](const Member& member) { return member.lost != Cause::none; });
    for (const wire::PeerId peer : peers)
      quarantine(endpoint, {&peer, 1}, directory_.find(peer)->lost);
  }
}

void PeerFailures::acquaint(Endpoint& endpoint) {
  for (const Machine* machine : directory_.met()) {
    for (wire::PeerId rank{machine->id}; directory_.is_rank(rank); ++rank.slot.value) {
      const Incarnation incarnation = machine->members[rank.slot.value].incarnation;
      if (incarnation == directory_.first_start_of(rank)) continue;
      environment_.host.acquaint(
          *endpoint.session,
          {.kind = wire::ReportKind::acquaintance, .peer = rank, .incarnation = incarnation});
    }
  }
}

void PeerFailures::quarantine_from_all(Endpoint& endpoint, Cause cause) {
  directory_.meet_whole_job();
  std::vector<wire::PeerId> peers;
  for (const Machine* machine : directory_.met()) collect(*machine, peers, &Member::can_be_lost);
  // What waits for a start that has not been met must not go ahead for a stopped endpoint.
  for (const auto& [peer, start] : endpoint.later_starts) {
    const Member* member = directory_.find(peer);
    if (member != nullptr && member->foretold) peers.push_back(peer);
  }
  if (cause == Cause::agent_lost) {
    note_bygone_leavers(endpoint);
    // Only the last agent knew which of them have sent to it.
    endpoint.heard_from.insert(peers.begin(), peers.end());
  }
  quarantine(endpoint, peers, cause);
}

void PeerFailures::note_bygone_leavers(Endpoint& survivor) {
  std::vector<wire::PeerId> leavers;
  for (const Machine* machine : directory_.met()) {
    collect(*machine, leavers,
            [](const Member& member) { return member.state == MemberState::left; });
  }
  survivor.bygone_leavers.insert(leavers.begin(), leavers.end());
}

void PeerFailures::reconcile(Endpoint& endpoint) {
  for (auto& [peer, quarantine] : endpoint.quarantined) {
    if (directory_.find(peer)->lost == Cause::none && !awaits_word_of(peer))
      report_return(endpoint, peer, quarantine);
  }
}

/// Whether its agent has yet to tell if it is there, and as which incarnation.
bool PeerFailures::awaits_word_of(wire::PeerId peer) {
  const Machine& machine = directory_[peer.machine];
  if (directory_.is_self(machine)) return endpoints_.seats()[peer.slot.value].awaited;
  const Member& member = machine.members[peer.slot.value];
  return member.foretold || (!member.vouched && machine.link.wanted());
}

/// A survivor knew this machine's endpoints by the incarnations that they had before.
Incarnation PeerFailures::lost_incarnation(wire::PeerId peer, Cause cause) {
  const Incarnation latest = directory_.find(peer)->incarnation;
  if (cause != Cause::agent_lost || peer.machine != directory_.self().id) return latest;
  return endpoints_.seats()[peer.slot.value].former.value_or(latest);
}

void PeerFailures::acknowledge(Endpoint& endpoint, const wire::AcknowledgeCommand& command) {
  Quarantine* quarantine = endpoint.quarantine(command.peer);
  if (quarantine == nullptr || command.serial < quarantine->lost_serial) return;
  if (!std::exchange(quarantine->acknowledged, true)) --endpoint.unacknowledged_losses;
  if (command.peer == endpoint.id) endpoint.bygone_leavers.clear();
  if (command.give_up != 0) {
    drop_set_aside(endpoint, *quarantine, Cause::cancelled, [&](const Envelope& envelope) {
      return envelope.sequence <= quarantine->returned_at;
    });
  }
  const bool resumes =
      quarantine->returned_serial != 0 && command.serial >= quarantine->returned_serial;
  if (resumes) receiver_.break_interrupted_collectives(endpoint, command.peer, *quarantine);
  std::vector<Kept> messages = std::exchange(quarantine->set_aside, {});
  if (resumes) endpoint.quarantined.erase(command.peer);
  // Unless the peer resumes, all but the orphans are set aside again.
  sort_into_send_order(messages);
  for (const Kept& message : messages) receiver_.present(endpoint, message);
  if (resumes) admission_.note_resumption(endpoint, command.peer);
}

/// The link is alive, so whatever the peer's agent was asked, it will answer.
void PeerFailures::lose(wire::PeerId peer, Cause cause) {
  directory_.find(peer)->lost = cause;
  puller_.recall_slices(peer);
  endpoints_.for_each([&](Endpoint& endpoint) { quarantine(endpoint, {&peer, 1}, cause); });
  sender_.abort(peer, cause);
  puller_.abort(peer, cause);
}

void PeerFailures::quarantine(Endpoint& endpoint, std::span<const wire::PeerId> peers,
                              Cause cause) {
  // An endpoint that was out of touch has lost messages to itself too. Any other news of its own
  // slot is known to it already, or is of its predecessor.
  const bool out_of_touch = cause == Cause::self_stopped || cause == Cause::agent_lost;
  const auto spared = [&](wire::PeerId peer) { return peer == endpoint.id && !out_of_touch; };
  for (const wire::PeerId peer : peers) accesses_.end_accesses(peer, endpoint, cause);
  bool changed = false;
  for (const wire::PeerId peer : peers) {
    if (spared(peer)) continue;
    const auto [entry, first] = endpoint.quarantined.try_emplace(peer);
    Quarantine& quarantine = entry->second;
    quarantine.cause = cause;
    if (!first && quarantine.returned_serial == 0) continue;
    if (first || std::exchange(quarantine.acknowledged, false)) ++endpoint.unacknowledged_losses;
    if (first) quarantine.incarnation = lost_incarnation(peer, cause);
    quarantine.own_absence = comes_of_own_absence(cause, directory_[peer.machine], environment_);
    quarantine.lost_serial = ++endpoint.last_serial;
    quarantine.returned_serial = 0;
    quarantine.ticks_unacknowledged = 0;
    // All that a survivor's new agent holds was sent after the loss.
    quarantine.returned_at = {cause == Cause::agent_lost ? 0 : UINT64_MAX};
    announce_loss(endpoint, peer, quarantine);
    changed = true;
  }
  if (changed) set_messages_aside(endpoint, peers, cause);
  // Even if the loss is no news: a peer that was forsaken may have gone on sending since.
  // A survivor's first messages from its new agent were sent to its new incarnation, and stand.
  if (cause != Cause::agent_lost) {
    for (const wire::PeerId peer : peers) {
      if (spared(peer)) continue;
      // Its parts of collectives may be dropped from now on, and later ones taken for them.
      receiver_.break_interrupted_collectives(endpoint, peer, endpoint.quarantined.at(peer));
      drop_set_aside(endpoint, endpoint.quarantined.at(peer), cause,
                     [](const Envelope& envelope) { return envelope.at_sender; });
    }
  }
  if (changed) receiver_.fail_receives_after_loss(endpoint, peers);
}

void PeerFailures::announce_loss(Endpoint& endpoint, wire::PeerId peer,
                                 const Quarantine& quarantine) {
  Incarnation lost = lost_incarnation(peer, quarantine.cause);
  if (directory_.find(peer)->successor_due && endpoint.session) {
    // The library would take the successor for the incarnation that the application has known.
    environment_.host.acquaint(
        *endpoint.session,
        {.kind = wire::ReportKind::acquaintance, .peer = peer, .incarnation = lost});
    lost = wire::successor_of(lost);
  }
  announce(endpoint, {.change = PeerChange::lost,
                      .cause = quarantine.cause,
                      .peer = peer,
                      .serial = quarantine.lost_serial,
                      .own_absence = quarantine.own_absence,
                      .incarnation = lost});
}

void PeerFailures::fence_set_aside(Endpoint& endpoint, const Machine& machine,
                                   std::uint64_t acknowledged) {
  for (auto entry = endpoint.quarantined.lower_bound({machine.id, {}});
       entry != endpoint.quarantined.end() && entry->first.machine == machine.id; ++entry) {
    drop_set_aside(endpoint, entry->second, Cause::peer_unreachable,
                   sent_past(machine, acknowledged));
  }
}

void PeerFailures::set_messages_aside(Endpoint& endpoint, std::span<const wire::PeerId> peers,
                                      Cause cause) {
  const auto quarantined = [&](const Envelope& envelope) {
    return !envelope.orphaned && endpoint.quarantine(envelope.source) != nullptr;
  };
  endpoint.for_contexts_concerning(peers, [&](Context context, ContextQueues& queues) {
    for (const Envelope& envelope : queues.unexpected.take_from(peers, quarantined))
      receiver_.present(endpoint, {envelope, context});
  });
  for (auto& [request, claimed] : endpoint.claims) {
    if (claimed.voided != Cause::none || !quarantined(claimed.message.envelope)) continue;
    receiver_.present(endpoint, {claimed.message.envelope, claimed.message.context, request});
    claimed.voided = cause;
  }
  // Only after this loss do messages stay that lack their payloads. They are found by their
  // sequence numbers.
  if (cause != Cause::agent_lost) return;
  for (const wire::PeerId peer : peers) {
    if (Quarantine* quarantine = endpoint.quarantine(peer))
      sort_into_send_order(quarantine->set_aside);
  }
}

/// A leave is the cause even if a cut had hidden it, as that says that the leaver's messages
/// remain.
void PeerFailures::report_return(Endpoint& endpoint, wire::PeerId peer, Quarantine& quarantine,
                                 bool follows_leave) {
  if (quarantine.returned_serial != 0) return;
  const Incarnation incarnation = directory_.find(peer)->incarnation;
  // An address can be newer than the roster that follows it. The stream will catch up.
  if (wire::is_later(quarantine.incarnation, incarnation)) return;
  if (quarantine.awaits_successor_of(*directory_.find(peer))) return;
  if (const auto later = endpoint.later_starts.find(peer); later != endpoint.later_starts.end()) {
    if (later->second.succeeds(directory_[peer.machine].agent_id)) return;
    endpoint.later_starts.erase(later);
  }
  quarantine.returned_serial = ++endpoint.last_serial;
  quarantine.returned_at =
      std::min(quarantine.returned_at, {directory_[peer.machine].link.received});
  const bool is_rank = directory_.is_rank(peer);
  endpoint.may_neglect_return |= !is_rank;
  // Measured against the last incarnation that the application was in good standing with.
  const bool same = incarnation == quarantine.incarnation;
  const bool is_stranger =
      !is_rank && !endpoint.heard_from.contains(peer) && !is_providers_member(endpoint, peer);
  // A new agent may not have been told of the members yet.
  quarantine.returned_as_stranger = is_stranger && same && quarantine.cause != Cause::agent_lost;
  announce(endpoint, {.change = same ? PeerChange::resumed : PeerChange::restarted,
                      .cause = follows_leave ? Cause::peer_left : quarantine.cause,
                      .peer = peer,
                      .serial = quarantine.returned_serial,
                      .never_heard = is_stranger,
                      .incarnation = incarnation});
}

void PeerFailures::announce(Endpoint& endpoint, wire::PeerReport report) {
  Machine& machine = directory_[report.peer.machine];
  // An application may keep an event for as long as it likes.
  machine.named_for_good = true;
  report.black_hole = machine.link.ended_in_black_hole() ? 1 : 0;
  endpoints_.announce(endpoint, report);
}

}  // namespace orrery::core
