#include "core/endpoint/quarantines.hpp"

#include "core/endpoint/lasting_loss.hpp"
#include "core/membership/absence.hpp"

namespace orrery::core {

using wire::MemberState;
using wire::PeerRange;

void Quarantines::brief(Endpoint& endpoint) {
  standings_.brief(endpoint);
  // A rank that attaches late has missed the reports, but not what they were about.
  endpoints_.for_each_quarantined(endpoint, [&](PeerRange peers) {
    Quarantine quarantine = *endpoint.quarantine(peers.first);
    if (quarantine.lost_serial != 0)
      announce_loss(endpoint, peers, quarantine.incarnation_of(peers.first));
    if (std::exchange(quarantine.returned_serial, 0) == 0) return;
    keep(endpoint, peers, quarantine);
    report_return(endpoint, peers);
  });
  std::vector<Machine*> records = directory_.met();
  for (const auto& [alias, id] : directory_.aliases()) records.push_back(&directory_[id]);
  std::vector<PeerRange> lost;
  for (const Machine* machine : records)
    machine->collect_members(lost, [](const Member& member) { return member.lost != Cause::none; });
  for (const PeerRange range : lost) {
    endpoints_.for_each_run(endpoint, range, [&](PeerRange peers) {
      quarantine(endpoint, peers, directory_.find(peers.first)->lost);
    });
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

void Quarantines::quarantine(Endpoint& endpoint, std::span<const PeerRange> lost, Cause cause) {
  // An endpoint that was out of touch has lost messages to itself too. Any other news of its own
  // slot is known to it already, or is of its predecessor.
  const bool out_of_touch = cause == Cause::self_stopped || cause == Cause::agent_lost;
  for (const PeerRange peers : lost) accesses_.end_accesses(peers, endpoint, cause);
  for (const PeerRange peers : lost) endpoints_.direct().note_loss(endpoint, peers, cause);
  std::vector<PeerRange> quarantined;
  for (const PeerRange range : lost) {
    endpoints_.for_each_run(endpoint, range, [&](PeerRange peers) {
      if (is_amid_known_leave(endpoint, peers.first))
        return end_leave(endpoint, peers.first, cause);
      if (peers.first == endpoint.id && !out_of_touch) return;
      note_loss(endpoint, peers, cause);
      quarantined.push_back(peers);
    });
  }
  // A survivor's first messages from its new agent were sent to its new incarnation, and stand.
  if (cause == Cause::agent_lost) return;
  // Even if the loss is no news: a peer that was forsaken may have gone on sending since.
  for (const PeerRange peers : quarantined) {
    // Its parts of collectives may be dropped from now on, and later ones taken for them.
    standings_.break_collectives(endpoint, peers);
    standings_.discard(endpoint, peers, {.which = wire::Discarded::waiting, .cause = cause});
  }
}

/// Once the peer has finished its leave, only its successor can be lost.
bool Quarantines::is_amid_known_leave(const Endpoint& endpoint, wire::PeerId peer) {
  const PeerRecord& record = endpoint.peers[peer];
  if (!record.leaver || record.leaver->is_drained || peer == endpoint.id) return false;
  const Member& member = *directory_.find(peer);
  return member.state != MemberState::left && record.knows_as_leaver(member);
}

void Quarantines::note_loss(Endpoint& endpoint, PeerRange peers, Cause cause) {
  const wire::PeerId peer = peers.first;
  PeerRecord record = endpoint.peers[peer];
  record.leaver.reset();
  const bool first = !record.quarantine;
  Quarantine& quarantine = first ? record.quarantine.emplace() : *record.quarantine;
  quarantine.cause = cause;
  const bool is_news = std::exchange(quarantine.loss_would_be_news, false) || first;
  if (!is_news && quarantine.returned_serial == 0) {
    // A return that has waited for a fence is over before it was reported.
    if (quarantine.returned_at.value != 0) quarantine.returned_at = {UINT64_MAX};
    endpoint.peers.set(peers, record);
    return standings_.tell(endpoint, peers);
  }
  Incarnation lost = lost_incarnation(peer, cause);
  if (first) quarantine.folded_incarnation = Quarantine::fold(peer, lost);
  quarantine.acknowledged = false;
  quarantine.own_absence = comes_of_own_absence(cause, directory_[peer.machine], environment_);
  if (!endpoint.withheld.has_event(quarantine.lost_serial))
    quarantine.earlier_lost_serial = quarantine.lost_serial;
  quarantine.lost_serial = ++endpoint.last_serial;
  quarantine.returned_serial = 0;
  quarantine.ticks_unacknowledged = 0;
  // All that a survivor's new agent holds was sent after the loss.
  quarantine.returned_at = {cause == Cause::agent_lost ? 0 : UINT64_MAX};
  endpoint.peers.set(peers, record);
  if (directory_.find(peer)->successor_due && endpoint.session) {
    // The library would take the successor for the incarnation that the application has known.
    environment_.host.acquaint(
        *endpoint.session,
        {.kind = wire::ReportKind::acquaintance, .peer = peer, .incarnation = lost});
    lost = wire::successor_of(lost);
  }
  announce_loss(endpoint, peers, lost);
}

void Quarantines::note_drained(Endpoint& endpoint, wire::PeerId peer) {
  const Member& member = *directory_.find(peer);
  if (!endpoint.peers[peer].knows_as_leaver(member)) return;
  endpoint.peers.change(peer, [](PeerRecord& record) { record.leaver->is_drained = true; });
  if (member.lost != Cause::none) quarantine(endpoint, peer, member.lost);
}

/// The loss ends the sends that the leave has waited for. Nothing more can come of that
/// incarnation, so it doesn't return from a loss that has not been told.
void Quarantines::end_leave(Endpoint& endpoint, wire::PeerId leaver, Cause cause) {
  endpoint.peers.change(leaver, [&](PeerRecord& record) { record.leaver->untold_loss = cause; });
  directory_[leaver.machine].named_for_good = true;
  await_successor(endpoint, leaver, false);
  standings_.tell(endpoint, leaver);
}

void Quarantines::await_successor(Endpoint& endpoint, wire::PeerId leaver, bool has_failed) {
  standings_.orphan_messages(endpoint, leaver);
  standings_.break_collectives_of_leaver(endpoint, leaver);
  if (leaver == endpoint.id) return;
  // Nothing else would keep a receive from skipping what has gone with the last agent.
  if (endpoint.peers[leaver].is_bygone_leaver) quarantine(endpoint, leaver, Cause::agent_lost);
  Quarantine quarantine = endpoint.peers[leaver].quarantine.value_or(Quarantine{
      .cause = Cause::peer_left,
      .folded_incarnation = Quarantine::fold(leaver, directory_.find(leaver)->incarnation),
      .acknowledged = true,
      .loss_would_be_news = true});
  quarantine.loss_would_be_news |= std::exchange(quarantine.returned_serial, 0) != 0;
  quarantine.returned_at = {UINT64_MAX};
  quarantine.follows_failure |= has_failed;
  endpoint.may_neglect_return |= has_failed;
  keep(endpoint, leaver, quarantine);
}

void Quarantines::quarantine_from_all(Endpoint& endpoint, Cause cause) {
  directory_.meet_whole_job();
  std::vector<PeerRange> lost;
  for (const Machine* machine : directory_.met())
    machine->collect_members(lost, &Member::can_be_lost);
  // What waits for a start that has not been met must not go ahead for a stopped endpoint.
  for (const PeerRange peers : endpoint.peers.where(&PeerRecord::later_start)) {
    for (const wire::PeerId peer : peers.each()) {
      const Member* member = directory_.find(peer);
      if (member != nullptr && member->foretold) lost.emplace_back(peer);
    }
  }
  if (cause == Cause::agent_lost) {
    note_bygone_leavers(endpoint);
    // Only the last agent knew which of them have sent to it.
    for (const PeerRange peers : lost) endpoint.peers.set(peers, &PeerRecord::was_heard, true);
  }
  quarantine(endpoint, lost, cause);
  for (const PeerRange leavers : endpoint.peers.where(&PeerRecord::is_bygone_leaver)) {
    for (const wire::PeerId leaver : leavers.each()) standings_.tell(endpoint, leaver);
  }
}

void Quarantines::report_return(Endpoint& endpoint, PeerRange peers, bool follows_leave) {
  endpoints_.for_each_quarantined(endpoint, peers, [&](PeerRange run) {
    if (!is_back(endpoint.peers[run.first], run.first)) return;
    // A return says whether the provider knows the peer.
    if (directory_.is_rank(run.first) || !endpoint.members.contains(wire::fabric_tagged_context))
      return note_return(endpoint, run, follows_leave);
    for (const wire::PeerId peer : run.each()) note_return(endpoint, peer, follows_leave);
  });
}

/// Whether the start that the Directory has for the peer is one to report.
bool Quarantines::is_back(const PeerRecord& record, wire::PeerId peer) {
  const Member& member = *directory_.find(peer);
  const Quarantine& quarantine = *record.quarantine;
  if (quarantine.returned_serial != 0 || record.knows_as_leaver(member)) return false;
  // An address can be newer than the roster that follows it. The stream will catch up.
  return !wire::is_later(quarantine.incarnation_of(peer), member.incarnation) &&
         !quarantine.awaits_successor_of(member) &&
         !(record.later_start && record.later_start->succeeds(directory_[peer.machine].agent_id));
}

/// A leave is the cause even if a cut had hidden it, as that says that the leaver's messages
/// remain. But an unfinished one is not if some may have been lost without a trace, since the
/// successor's messages would then pass for the next.
void Quarantines::note_return(Endpoint& endpoint, PeerRange peers, bool follows_leave) {
  const wire::PeerId peer = peers.first;
  PeerRecord record = endpoint.peers[peer];
  Quarantine& quarantine = *record.quarantine;
  record.later_start.reset();
  quarantine.returned_at =
      std::min(quarantine.returned_at, {directory_[peer.machine].link.received});
  if (endpoints_.direct().defers_return(endpoint, peer)) return endpoint.peers.set(peers, record);
  quarantine.returned_serial = ++endpoint.last_serial;
  Cause cause = follows_leave ? Cause::peer_left : quarantine.cause;
  if (const auto leaver = std::exchange(record.leaver, std::nullopt)) {
    quarantine.follows_failure = endpoint.may_neglect_return = true;
    if (leaver->was_held_back && leaver->untold_loss != Cause::none) cause = leaver->untold_loss;
  }
  const bool is_rank = directory_.is_rank(peer);
  endpoint.may_neglect_return |= !is_rank;
  const Incarnation incarnation = directory_.find(peer)->incarnation;
  const bool same = incarnation == quarantine.incarnation_of(peer);
  const bool is_stranger = !is_rank && !record.was_heard && !is_providers_member(endpoint, peer);
  // A new agent may not have been told of the members yet.
  quarantine.returned_as_stranger = is_stranger && same && quarantine.cause != Cause::agent_lost;
  endpoint.peers.set(peers, record);
  // Its loss has broken its groups, and its farewell may have been lost too.
  standings_.break_collectives(endpoint, peers);
  announce(endpoint, peers,
           {.change = same ? PeerChange::resumed : PeerChange::restarted,
            .cause = cause,
            .serial = quarantine.returned_serial,
            .never_heard = is_stranger,
            .incarnation = incarnation});
}

void Quarantines::reconcile(Endpoint& endpoint) {
  endpoints_.for_each_quarantined(endpoint, [&](PeerRange peers) { reconcile(endpoint, peers); });
}

void Quarantines::reconcile(Endpoint& endpoint, PeerRange peers) {
  if (endpoint.quarantine(peers.first) != nullptr &&
      directory_.find(peers.first)->lost == Cause::none && !awaits_word_of(peers.first)) {
    report_return(endpoint, peers);
  }
}

void Quarantines::acknowledge(Endpoint& endpoint, const wire::AcknowledgeCommand& command) {
  const auto acknowledge_run = [&](PeerRange peers) { acknowledge(endpoint, peers, command); };
  if (directory_.is_rank(command.peer) || directory_.aliases().empty())
    return endpoints_.for_each_quarantined(endpoint, wire::peers_of(command), acknowledge_run);
  // Some of the slots may have passed to others since the report.
  const wire::PeerId first = directory_.name_of(command.peer);
  for (const wire::PeerId name : PeerRange(first, first + command.further).each())
    endpoints_.for_each_quarantined(endpoint, directory_.peer_named(name), acknowledge_run);
}

void Quarantines::acknowledge(Endpoint& endpoint, PeerRange peers,
                              const wire::AcknowledgeCommand& command) {
  Quarantine quarantine = *endpoint.quarantine(peers.first);
  const bool is_own = peers.first == endpoint.id;
  // A stop that has overtaken the loss of the agent has nothing to do with the leavers.
  if (is_own && command.serial < quarantine.lost_serial && forget_bygone_leavers(endpoint)) {
    standings_.end_news(endpoint);
    standings_.update_leavers(endpoint);
  }
  if (command.serial < quarantine.earlier_lost_serial) return;
  // The receives that were posted before must start, and fail, before this takes effect.
  standings_.end_news(endpoint);
  if (command.serial < quarantine.lost_serial) {
    // A later loss that has been told needs an acknowledgement of its own.
    if (endpoint.withheld.has_event(quarantine.lost_serial))
      standings_.tell(endpoint, peers, Standings::Occasion::overtaken_acknowledgement);
    return;
  }
  quarantine.acknowledged = true;
  if (is_own) forget_bygone_leavers(endpoint);
  if (command.give_up != 0)
    standings_.discard(endpoint, peers,
                       {.cause = Cause::cancelled, .last = quarantine.returned_at});
  const bool is_over =
      quarantine.returned_serial != 0 && command.serial >= quarantine.returned_serial;
  keep(endpoint, peers, is_over ? std::nullopt : std::optional{quarantine});
  standings_.tell(endpoint, peers, Standings::Occasion::acknowledgement);
  if (is_own) standings_.update_leavers(endpoint);
}

void Quarantines::fence(const Machine& machine, std::uint64_t acknowledged) {
  endpoints_.for_each([&](Endpoint& endpoint) {
    std::vector<PeerRange> runs;
    endpoints_.for_each_quarantined(endpoint, wire::peers_on(machine.id),
                                    [&](PeerRange peers) { runs.push_back(peers); });
    fence(endpoint, runs, acknowledged, wire::Discarded::set_aside);
  });
}

void Quarantines::fence(Endpoint& endpoint, const Machine& machine, std::uint64_t acknowledged) {
  std::vector<PeerRange> known;
  machine.collect_members(
      known, [](const Member& member) { return member.state != MemberState::unknown; });
  std::vector<PeerRange> runs;
  for (const PeerRange range : known)
    endpoints_.for_each_run(endpoint, range, [&](PeerRange peers) { runs.push_back(peers); });
  fence(endpoint, runs, acknowledged, wire::Discarded::all);
}

void Quarantines::tick() {
  endpoints_.for_each([&](Endpoint& endpoint) {
    // A rank that has yet to attach has not been told.
    if (!endpoint.session || !std::exchange(endpoint.may_neglect_return, false)) return;
    endpoints_.for_each_quarantined(endpoint, [&](PeerRange peers) {
      Quarantine quarantine = *endpoint.quarantine(peers.first);
      if (!quarantine.may_be_neglected(directory_.is_rank(peers.first))) return;
      endpoint.may_neglect_return = true;
      const bool is_due = ++quarantine.ticks_unacknowledged == Quarantine::ticks_to_acknowledge;
      keep(endpoint, peers, quarantine);
      if (is_due) standings_.tell(endpoint, peers);
    });
  });
}

/// The peers are of one machine. One that has left will never resume, and its sequence numbers may
/// be of an earlier agent's stream.
void Quarantines::fence(Endpoint& endpoint, std::span<const PeerRange> runs,
                        std::uint64_t acknowledged, wire::Discarded which) {
  if (runs.empty()) return;
  const auto discard = [&](PeerRange peers, std::uint64_t first, std::uint64_t last) {
    if (directory_.find(peers.first)->state == MemberState::left) return;
    standings_.discard(
        endpoint, peers,
        {.which = which, .cause = Cause::peer_unreachable, .first = {first}, .last = {last}});
  };
  for (const PeerRange peers : runs) discard(peers, acknowledged + 1, UINT64_MAX);
  const Machine& machine = directory_[runs.front().first.machine];
  machine.collections.for_each_past(
      acknowledged, [&](wire::SequenceNumber sequence, const Collections::Collection& collection) {
        if (collection.target == endpoint.id.slot)
          discard(wire::PeerId{machine.id, collection.source}, sequence.value, sequence.value);
      });
}

void Quarantines::note_bygone_leavers(Endpoint& survivor) {
  std::vector<PeerRange> leavers;
  for (const Machine* machine : directory_.met()) {
    machine->collect_members(
        leavers, [](const Member& member) { return member.state == MemberState::left; });
  }
  for (const PeerRange peers : leavers)
    survivor.peers.set(peers, &PeerRecord::is_bygone_leaver, true);
}

/// False if there were none.
bool Quarantines::forget_bygone_leavers(Endpoint& survivor) {
  const std::vector<PeerRange> leavers = survivor.peers.where(&PeerRecord::is_bygone_leaver);
  for (const PeerRange peers : leavers)
    survivor.peers.set(peers, &PeerRecord::is_bygone_leaver, false);
  return !leavers.empty();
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

void Quarantines::announce_loss(Endpoint& endpoint, PeerRange peers, Incarnation first_lost) {
  const Quarantine& quarantine = *endpoint.quarantine(peers.first);
  announce(endpoint, peers,
           {.change = PeerChange::lost,
            .cause = quarantine.cause,
            .serial = quarantine.lost_serial,
            .own_absence = quarantine.own_absence,
            .incarnation = first_lost});
}

void Quarantines::announce(Endpoint& endpoint, PeerRange peers, wire::PeerReport report) {
  Machine& machine = directory_[peers.first.machine];
  // An application may keep an event for as long as it likes.
  machine.named_for_good = true;
  report.peer = peers.first;
  report.further = wire::further_in(peers);
  report.black_hole = machine.link.ended_in_black_hole() ? 1 : 0;
  // No message may match once the application has the event, and no error may come before it.
  standings_.tell(endpoint, peers, Standings::Occasion::before_event);
  endpoints_.announce(endpoint, report);
  standings_.tell(endpoint, peers);
}

}  // namespace orrery::core
