#include "core/endpoint/quarantines.hpp"

#include "core/endpoint/lasting_loss.hpp"
#include "core/membership/absence.hpp"

namespace orrery::core {

using wire::MemberState;

void Quarantines::brief(Endpoint& endpoint) {
  standings_.brief(endpoint);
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
    machine->collect_members(peers,
                             [](const Member& member) { return member.lost != Cause::none; });
    for (const wire::PeerId peer : peers)
      quarantine(endpoint, {&peer, 1}, directory_.find(peer)->lost);
  }
}

void Quarantines::acquaint(Endpoint& endpoint) {
  for (const Machine* machine : directory_.met()) {
    for (wire::PeerId rank{machine->id}; directory_.is_rank(rank); ++rank.slot.value) {
      const Incarnation incarnation = machine->members[rank.slot].incarnation;
      if (incarnation == directory_.first_start_of(rank)) continue;
      environment_.host.acquaint(
          *endpoint.session,
          {.kind = wire::ReportKind::acquaintance, .peer = rank, .incarnation = incarnation});
    }
  }
}

void Quarantines::quarantine(Endpoint& endpoint, std::span<const wire::PeerId> peers, Cause cause) {
  // An endpoint that was out of touch has lost messages to itself too. Any other news of its own
  // slot is known to it already, or is of its predecessor.
  const bool out_of_touch = cause == Cause::self_stopped || cause == Cause::agent_lost;
  const auto has_left = [&](wire::PeerId peer) {
    if (endpoint.known_leavers.empty() || peer == endpoint.id) return false;
    // Once it has finished its leave, only its successor can be lost.
    const Member& member = *directory_.find(peer);
    return member.state != MemberState::left && endpoint.knows_as_leaver(peer, member) &&
           !endpoint.known_leavers.at(peer).is_drained;
  };
  const auto spared = [&](wire::PeerId peer) {
    return (peer == endpoint.id && !out_of_touch) || has_left(peer);
  };
  for (const wire::PeerId peer : peers) accesses_.end_accesses(peer, endpoint, cause);
  for (const wire::PeerId peer : peers) endpoints_.direct().note_loss(endpoint, peer, cause);
  for (const wire::PeerId peer : peers) {
    if (has_left(peer)) end_leave(endpoint, peer, cause);
    if (spared(peer)) continue;
    endpoint.known_leavers.erase(peer);
    const auto [entry, first] = endpoint.quarantined.try_emplace(peer);
    Quarantine& quarantine = entry->second;
    quarantine.cause = cause;
    const bool is_news = std::exchange(quarantine.loss_would_be_news, false) || first;
    if (!is_news && quarantine.returned_serial == 0) {
      // A return that has waited for a fence is over before it was reported.
      if (quarantine.returned_at.value != 0) quarantine.returned_at = {UINT64_MAX};
      standings_.tell(endpoint, peer);
      continue;
    }
    if (first || std::exchange(quarantine.acknowledged, false)) ++endpoint.unacknowledged_losses;
    if (first) quarantine.incarnation = lost_incarnation(peer, cause);
    quarantine.own_absence = comes_of_own_absence(cause, directory_[peer.machine], environment_);
    if (!endpoint.withheld.has_event(quarantine.lost_serial))
      quarantine.earlier_lost_serial = quarantine.lost_serial;
    quarantine.lost_serial = ++endpoint.last_serial;
    quarantine.returned_serial = 0;
    quarantine.ticks_unacknowledged = 0;
    // All that a survivor's new agent holds was sent after the loss.
    quarantine.returned_at = {cause == Cause::agent_lost ? 0 : UINT64_MAX};
    announce_loss(endpoint, peer, quarantine);
  }
  // A survivor's first messages from its new agent were sent to its new incarnation, and stand.
  if (cause == Cause::agent_lost) return;
  // Even if the loss is no news: a peer that was forsaken may have gone on sending since.
  for (const wire::PeerId peer : peers) {
    if (spared(peer)) continue;
    // Its parts of collectives may be dropped from now on, and later ones taken for them.
    standings_.break_collectives(endpoint, peer, *endpoint.quarantine(peer));
    standings_.discard(endpoint, peer, {.which = wire::Discarded::waiting, .cause = cause});
  }
}

void Quarantines::note_drained(Endpoint& endpoint, wire::PeerId peer) {
  const Member& member = *directory_.find(peer);
  if (!endpoint.knows_as_leaver(peer, member)) return;
  endpoint.known_leavers.at(peer).is_drained = true;
  if (member.lost != Cause::none) quarantine(endpoint, {&peer, 1}, member.lost);
}

/// The loss ends the sends that the leave has waited for. Nothing more can come of that
/// incarnation, so it doesn't return from a loss that has not been told.
void Quarantines::end_leave(Endpoint& endpoint, wire::PeerId leaver, Cause cause) {
  endpoint.known_leavers.at(leaver).untold_loss = cause;
  directory_[leaver.machine].named_for_good = true;
  await_successor(endpoint, leaver, false);
  standings_.tell(endpoint, leaver);
}

void Quarantines::await_successor(Endpoint& endpoint, wire::PeerId leaver, bool has_failed) {
  standings_.orphan_messages(endpoint, leaver);
  standings_.break_collectives_of_leaver(endpoint, leaver);
  if (leaver == endpoint.id) return;
  // Nothing else would keep a receive from skipping what has gone with the last agent.
  if (endpoint.bygone_leavers.contains(leaver))
    quarantine(endpoint, {&leaver, 1}, Cause::agent_lost);
  const Quarantine no_loss{.cause = Cause::peer_left,
                           .incarnation = directory_.find(leaver)->incarnation,
                           .acknowledged = true};
  const auto [entry, first] = endpoint.quarantined.try_emplace(leaver, no_loss);
  Quarantine& quarantine = entry->second;
  quarantine.loss_would_be_news |= first || quarantine.returned_serial != 0;
  quarantine.returned_serial = 0;
  quarantine.returned_at = {UINT64_MAX};
  quarantine.follows_failure |= has_failed;
  endpoint.may_neglect_return |= has_failed;
}

void Quarantines::quarantine_from_all(Endpoint& endpoint, Cause cause) {
  directory_.meet_whole_job();
  std::vector<wire::PeerId> peers;
  for (const Machine* machine : directory_.met())
    machine->collect_members(peers, &Member::can_be_lost);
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
  for (const wire::PeerId leaver : endpoint.bygone_leavers) standings_.tell(endpoint, leaver);
}

/// A leave is the cause even if a cut had hidden it, as that says that the leaver's messages
/// remain. But an unfinished one is not if some may have been lost without a trace, since the
/// successor's messages would then pass for the next.
void Quarantines::report_return(Endpoint& endpoint, wire::PeerId peer, Quarantine& quarantine,
                                bool follows_leave) {
  if (quarantine.returned_serial != 0 || endpoint.knows_as_leaver(peer, *directory_.find(peer)))
    return;
  const Incarnation incarnation = directory_.find(peer)->incarnation;
  // An address can be newer than the roster that follows it. The stream will catch up.
  if (wire::is_later(quarantine.incarnation, incarnation)) return;
  if (quarantine.awaits_successor_of(*directory_.find(peer))) return;
  if (const auto later = endpoint.later_starts.find(peer); later != endpoint.later_starts.end()) {
    if (later->second.succeeds(directory_[peer.machine].agent_id)) return;
    endpoint.later_starts.erase(later);
  }
  quarantine.returned_at =
      std::min(quarantine.returned_at, {directory_[peer.machine].link.received});
  if (endpoints_.direct().defers_return(endpoint, peer)) return;
  quarantine.returned_serial = ++endpoint.last_serial;
  Cause cause = follows_leave ? Cause::peer_left : quarantine.cause;
  if (const auto known = endpoint.known_leavers.extract(peer)) {
    quarantine.follows_failure = endpoint.may_neglect_return = true;
    const KnownLeaver& leaver = known.mapped();
    if (leaver.was_held_back && leaver.untold_loss != Cause::none) cause = leaver.untold_loss;
  }
  // Its loss has broken its groups, and its farewell may have been lost too.
  standings_.break_collectives(endpoint, peer, quarantine);
  const bool is_rank = directory_.is_rank(peer);
  endpoint.may_neglect_return |= !is_rank;
  // Measured against the last incarnation that the application was in good standing with.
  const bool same = incarnation == quarantine.incarnation;
  const bool is_stranger =
      !is_rank && !endpoint.heard_from.contains(peer) && !is_providers_member(endpoint, peer);
  // A new agent may not have been told of the members yet.
  quarantine.returned_as_stranger = is_stranger && same && quarantine.cause != Cause::agent_lost;
  announce(endpoint, {.change = same ? PeerChange::resumed : PeerChange::restarted,
                      .cause = cause,
                      .peer = peer,
                      .serial = quarantine.returned_serial,
                      .never_heard = is_stranger,
                      .incarnation = incarnation});
}

void Quarantines::reconcile(Endpoint& endpoint) {
  for (const auto& [peer, quarantine] : endpoint.quarantined) reconcile(endpoint, peer);
}

void Quarantines::reconcile(Endpoint& endpoint, wire::PeerId peer) {
  Quarantine* quarantine = endpoint.quarantine(peer);
  if (quarantine != nullptr && directory_.find(peer)->lost == Cause::none && !awaits_word_of(peer))
    report_return(endpoint, peer, *quarantine);
}

void Quarantines::acknowledge(Endpoint& endpoint, const wire::AcknowledgeCommand& command) {
  Quarantine* quarantine = endpoint.quarantine(command.peer);
  if (quarantine == nullptr) return;
  // A stop that has overtaken the loss of the agent has nothing to do with the leavers.
  if (command.peer == endpoint.id && command.serial < quarantine->lost_serial &&
      !endpoint.bygone_leavers.empty()) {
    standings_.end_news(endpoint);
    endpoint.bygone_leavers.clear();
    standings_.update_leavers(endpoint);
  }
  if (command.serial < quarantine->earlier_lost_serial) return;
  // The receives that were posted before must start, and fail, before this takes effect.
  standings_.end_news(endpoint);
  if (command.serial < quarantine->lost_serial) {
    // A later loss that has been told needs an acknowledgement of its own.
    if (endpoint.withheld.has_event(quarantine->lost_serial))
      standings_.tell(endpoint, command.peer, Standings::Occasion::overtaken_acknowledgement);
    return;
  }
  if (!std::exchange(quarantine->acknowledged, true)) --endpoint.unacknowledged_losses;
  if (command.peer == endpoint.id) endpoint.bygone_leavers.clear();
  if (command.give_up != 0) {
    standings_.discard(endpoint, command.peer,
                       {.cause = Cause::cancelled, .last = quarantine->returned_at});
  }
  if (quarantine->returned_serial != 0 && command.serial >= quarantine->returned_serial)
    endpoint.quarantined.erase(command.peer);
  standings_.tell(endpoint, command.peer, Standings::Occasion::acknowledgement);
  if (command.peer == endpoint.id) standings_.update_leavers(endpoint);
}

void Quarantines::fence(const Machine& machine, std::uint64_t acknowledged) {
  endpoints_.for_each([&](Endpoint& endpoint) {
    std::vector<wire::PeerId> peers;
    for (auto entry = endpoint.quarantined.lower_bound({machine.id, {}});
         entry != endpoint.quarantined.end() && entry->first.machine == machine.id; ++entry) {
      peers.push_back(entry->first);
    }
    fence(endpoint, peers, acknowledged, wire::Discarded::set_aside);
  });
}

void Quarantines::fence(Endpoint& endpoint, const Machine& machine, std::uint64_t acknowledged) {
  std::vector<wire::PeerId> peers;
  machine.collect_members(
      peers, [](const Member& member) { return member.state != MemberState::unknown; });
  fence(endpoint, peers, acknowledged, wire::Discarded::all);
}

void Quarantines::tick() {
  endpoints_.for_each([&](Endpoint& endpoint) {
    // A rank that has yet to attach has not been told.
    if (!endpoint.session || !std::exchange(endpoint.may_neglect_return, false)) return;
    for (auto& [peer, quarantine] : endpoint.quarantined) {
      if (!quarantine.may_be_neglected(directory_.is_rank(peer))) continue;
      endpoint.may_neglect_return = true;
      if (++quarantine.ticks_unacknowledged == Quarantine::ticks_to_acknowledge)
        standings_.tell(endpoint, peer);
    }
  });
}

/// The peers are of one machine. One that has left will never resume, and its sequence numbers may
/// be of an earlier agent's stream.
void Quarantines::fence(Endpoint& endpoint, std::span<const wire::PeerId> peers,
                        std::uint64_t acknowledged, wire::Discarded which) {
  if (peers.empty()) return;
  const auto discard = [&](wire::PeerId peer, std::uint64_t first, std::uint64_t last) {
    if (directory_.find(peer)->state == MemberState::left) return;
    standings_.discard(
        endpoint, peer,
        {.which = which, .cause = Cause::peer_unreachable, .first = {first}, .last = {last}});
  };
  for (const wire::PeerId peer : peers) discard(peer, acknowledged + 1, UINT64_MAX);
  const Machine& machine = directory_[peers.front().machine];
  machine.collections.for_each_past(
      acknowledged, [&](wire::SequenceNumber sequence, const Collections::Collection& collection) {
        if (collection.target == endpoint.id.slot)
          discard({machine.id, collection.source}, sequence.value, sequence.value);
      });
}

void Quarantines::note_bygone_leavers(Endpoint& survivor) {
  std::vector<wire::PeerId> leavers;
  for (const Machine* machine : directory_.met()) {
    machine->collect_members(
        leavers, [](const Member& member) { return member.state == MemberState::left; });
  }
  survivor.bygone_leavers.insert(leavers.begin(), leavers.end());
}

/// Whether its agent has yet to tell if it is there, and as which incarnation.
bool Quarantines::awaits_word_of(wire::PeerId peer) {
  const Machine& machine = directory_[peer.machine];
  if (directory_.is_self(machine)) return endpoints_.seats()[peer.slot].awaited;
  const Member& member = machine.members[peer.slot];
  return member.foretold || (!member.vouched && machine.link.wanted());
}

/// A survivor knew this machine's endpoints by the incarnations that they had before.
Incarnation Quarantines::lost_incarnation(wire::PeerId peer, Cause cause) {
  const Incarnation latest = directory_.find(peer)->incarnation;
  if (cause != Cause::agent_lost || peer.machine != directory_.self().id) return latest;
  return endpoints_.seats()[peer.slot].former.value_or(latest);
}

void Quarantines::announce_loss(Endpoint& endpoint, wire::PeerId peer,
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

void Quarantines::announce(Endpoint& endpoint, wire::PeerReport report) {
  Machine& machine = directory_[report.peer.machine];
  // An application may keep an event for as long as it likes.
  machine.named_for_good = true;
  report.black_hole = machine.link.ended_in_black_hole() ? 1 : 0;
  // No message may match once the application has the event, and no error may come before it.
  standings_.tell(endpoint, report.peer, Standings::Occasion::before_event);
  endpoints_.announce(endpoint, report);
  standings_.tell(endpoint, report.peer);
}

}  // namespace orrery::core
