#include "core/endpoint/standings.hpp"

#include "wire/blame.hpp"

namespace orrery::core {

template <typename Record>
void Standings::send(Endpoint& endpoint, const Record& notice) {
  if (!endpoint.matcher.is_briefed) return;
  begin_news(endpoint);
  endpoints_.notify(endpoint, notice, {}, false);
}

void Standings::brief(Endpoint& endpoint) {
  if (std::exchange(endpoint.matcher.is_briefed, true)) return;
  for (const auto& [peer, quarantine] : endpoint.quarantined) tell(endpoint, peer);
}

void Standings::tell(Endpoint& endpoint, wire::PeerId peer, Occasion occasion) {
  MatcherLink& matcher = endpoint.matcher;
  if (!matcher.is_briefed) return;
  wire::StandingNotice standing = standing_of(endpoint, peer);
  const bool is_withheld = standing.obstacle != Cause::none &&
                           endpoints_.would_withhold(endpoint, peer, standing.obstacle);
  if (is_withheld) matcher.withheld.insert(standing.peer);
  standing.is_withheld = is_withheld || occasion == Occasion::before_event ? 1 : 0;
  // A wildcard that went on failing would give the withheld loss away.
  if (is_withheld && occasion == Occasion::overtaken_acknowledgement) standing.loss = Cause::none;
  standing.frees_orphans = occasion == Occasion::acknowledgement ? 1 : 0;
  matcher.known.insert(standing.peer.packed());
  send(endpoint, standing);
}

void Standings::update(Endpoint& endpoint, wire::PeerId peer) {
  if (endpoint.matcher.known.contains(directory_.name_of(peer).packed())) tell(endpoint, peer);
}

void Standings::update_leavers(Endpoint& endpoint) {
  // The table's order would differ between replays of one run.
  const std::set known(endpoint.matcher.known.begin(), endpoint.matcher.known.end());
  for (const std::uint32_t name : known) {
    const wire::PeerId peer = directory_.peer_named(wire::PeerId::unpack(name));
    const Member* member = directory_.find(peer);
    if (member != nullptr &&
        (member->state == wire::MemberState::left || endpoint.knows_as_leaver(peer, *member))) {
      tell(endpoint, peer);
    }
  }
}

void Standings::forget(Endpoint& endpoint, const Machine& machine) {
  for (wire::PeerId peer{machine.id}; peer.slot.value < machine.members.size(); ++peer.slot.value)
    forget(endpoint, peer);
}

void Standings::forget(Endpoint& endpoint, wire::PeerId peer) {
  const wire::PeerId name = directory_.name_of(peer);
  if (endpoint.matcher.known.erase(name.packed()) > 0)
    send(endpoint, wire::StandingNotice{.peer = name, .machine = peer.machine, .is_forgotten = 1});
}

void Standings::release_withheld(Endpoint& endpoint) {
  if (endpoint.matcher.withheld.empty()) return endpoints_.release_reports(endpoint);
  begin_news(endpoint);
  endpoints_.release_reports(endpoint);
  for (const wire::PeerId name : std::exchange(endpoint.matcher.withheld, {}))
    tell(endpoint, directory_.peer_named(name));
}

void Standings::discard(Endpoint& endpoint, wire::PeerId peer, wire::DiscardNotice notice) {
  // A collection would make the send of such a message succeed.
  collector_.abort(endpoint, peer, notice.first, notice.last);
  notice.peer = directory_.name_of(peer);
  send(endpoint, notice);
}

void Standings::orphan_messages(Endpoint& endpoint, wire::PeerId leaver) {
  collector_.abort(endpoint, leaver, {}, {UINT64_MAX});
  send(endpoint, wire::OrphanNotice{.peer = directory_.name_of(leaver)});
}

void Standings::break_collectives(Endpoint& endpoint, wire::PeerId peer,
                                  const Quarantine& quarantine) {
  const wire::PeerId culprit = quarantine.own_absence ? endpoint.id : peer;
  send(endpoint, wire::InterruptionNotice{.peer = directory_.name_of(peer),
                                          .last = quarantine.returned_at,
                                          .blame = blame(endpoint, culprit)});
}

void Standings::break_collectives_of_leaver(Endpoint& endpoint, wire::PeerId leaver) {
  send(endpoint,
       wire::InterruptionNotice{
           .by_leave = 1, .peer = directory_.name_of(leaver), .blame = blame(endpoint, leaver)});
}

void Standings::begin_news(Endpoint& endpoint) {
  if (std::exchange(endpoint.matcher.is_amid_news, true)) return;
  amid_news_.push_back(endpoint.id.slot);
  endpoints_.notify(endpoint, wire::NewsNotice{.begins = 1}, {}, false);
}

void Standings::end_news(Endpoint& endpoint) {
  if (endpoint.session && std::exchange(endpoint.matcher.is_amid_news, false))
    endpoints_.notify(endpoint, wire::NewsNotice{});
}

void Standings::flush() {
  for (const wire::Slot slot : amid_news_) {
    if (Endpoint* endpoint = endpoints_.in(slot)) end_news(*endpoint);
  }
  amid_news_.clear();
}

wire::StandingNotice Standings::standing_of(Endpoint& endpoint, wire::PeerId peer) {
  const Member* member = directory_.find(peer);
  wire::StandingNotice standing{
      .obstacle = endpoints_.obstacle(endpoint, peer),
      .peer = directory_.name_of(peer),
      .machine = peer.machine,
      .is_rank = directory_.is_rank(peer),
      .has_left = member != nullptr && member->state == wire::MemberState::left};
  if (const Quarantine* quarantine = endpoint.quarantine(peer)) {
    standing.quarantine = quarantine->cause;
    standing.loss = quarantine->acknowledged ? Cause::none : quarantine->cause;
    standing.is_neglected = quarantine->is_neglected() ? 1 : 0;
  } else if (standing.obstacle == Cause::self_stopped) {
    // That lasts only until a store has landed, and no notice would follow.
    standing.obstacle = Cause::none;
  }
  if (standing.obstacle == Cause::none && member != nullptr) {
    const bool is_known = endpoint.knows_as_leaver(peer, *member);
    standing.is_done_sending = is_known || member->is_done_sending;
    if (is_known) standing.obstacle = Endpoints::cause_for_leaver(endpoint, peer);
  }
  if (standing.loss == Cause::none && endpoint.bygone_leavers.contains(peer))
    standing.loss = Cause::agent_lost;
  return standing;
}

std::uint64_t Standings::blame(const Endpoint& witness, wire::PeerId culprit) {
  const auto digest_of = [&](wire::PeerId peer) {
    const wire::AgentId& agent_id = directory_[peer.machine].agent_id;
    return wire::digest_of(agent_id.job, {agent_id.machine, peer.slot});
  };
  return wire::Blame{digest_of(culprit), digest_of(witness.id)}.packed();
}

}  // namespace orrery::core
