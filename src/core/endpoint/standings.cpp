#include "core/endpoint/standings.hpp"

namespace orrery::core {

template <typename Record>
void Standings::send(Endpoint& endpoint, const Record& notice) {
  if (!endpoint.matcher.is_briefed) return;
  begin_news(endpoint);
  endpoints_.notify(endpoint, notice, {}, false);
}

void Standings::brief(Endpoint& endpoint) {
  if (std::exchange(endpoint.matcher.is_briefed, true)) return;
  endpoints_.for_each_quarantined(endpoint, [&](wire::PeerRange peers) { tell(endpoint, peers); });
}

void Standings::tell(Endpoint& endpoint, wire::PeerRange peers, Occasion occasion) {
  const wire::PeerId peer = peers.first;
  MatcherLink& matcher = endpoint.matcher;
  if (!matcher.is_briefed) return;
  wire::StandingNotice standing = standing_of(endpoint, peer);
  // The matcher needs a record of each peer whose return is neglected.
  if (standing.is_neglected != 0 && peers.size() > 1) {
    for (const wire::PeerId one : peers.each()) tell(endpoint, one, occasion);
    return;
  }
  const bool is_withheld = standing.obstacle != Cause::none &&
                           endpoints_.would_withhold(endpoint, peer, standing.obstacle);
  if (is_withheld) matcher.withheld.insert(standing.peer);
  standing.is_withheld = is_withheld || occasion == Occasion::before_event ? 1 : 0;
  // A wildcard that went on failing would give the withheld loss away.
  if (is_withheld && occasion == Occasion::overtaken_acknowledgement) standing.loss = Cause::none;
  standing.frees_orphans = occasion == Occasion::acknowledgement ? 1 : 0;
  standing.further = wire::further_in(peers);
  // Several are either in quarantine, which `update` looks at, or have nothing to tell of.
  if (standing.further == 0) matcher.known.insert(standing.peer.packed());
  send(endpoint, standing);
}

void Standings::update(Endpoint& endpoint, wire::PeerRange peers) {
  if (endpoint.quarantine(peers.first) != nullptr ||
      (peers.size() == 1 &&
       endpoint.matcher.known.contains(directory_.name_of(peers.first).packed()))) {
    tell(endpoint, peers);
  }
}

void Standings::update_leavers(Endpoint& endpoint) {
  // The table's order would differ between replays of one run.
  const std::set known(endpoint.matcher.known.begin(), endpoint.matcher.known.end());
  for (const std::uint32_t name : known) {
    const wire::PeerId peer = directory_.peer_named(wire::PeerId::unpack(name));
    const Member* member = directory_.find(peer);
    if (member != nullptr && (member->state == wire::MemberState::left ||
                              endpoint.peers[peer].knows_as_leaver(*member))) {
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

void Standings::discard(Endpoint& endpoint, wire::PeerRange peers, wire::DiscardNotice notice) {
  // A collection would make the send of such a message succeed.
  collector_.abort(endpoint, peers, notice.first, notice.last);
  notice.peer = directory_.name_of(peers.first);
  notice.further = wire::further_in(peers);
  send(endpoint, notice);
}

void Standings::orphan_messages(Endpoint& endpoint, wire::PeerId leaver) {
  collector_.abort(endpoint, leaver, {}, {UINT64_MAX});
  send(endpoint, wire::OrphanNotice{.peer = directory_.name_of(leaver)});
}

void Standings::break_collectives(Endpoint& endpoint, wire::PeerRange peers) {
  const Quarantine& quarantine = *endpoint.quarantine(peers.first);
  wire::InterruptionNotice notice = interruption_by(peers, endpoint);
  notice.last = quarantine.returned_at;
  notice.own_absence = quarantine.own_absence;
  send(endpoint, notice);
}

void Standings::break_collectives_of_leaver(Endpoint& endpoint, wire::PeerId leaver) {
  wire::InterruptionNotice notice = interruption_by(leaver, endpoint);
  notice.by_leave = 1;
  send(endpoint, notice);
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
    const bool is_known = endpoint.peers[peer].knows_as_leaver(*member);
    standing.is_done_sending = is_known || member->is_done_sending;
    if (is_known) standing.obstacle = Endpoints::cause_for_leaver(endpoint, peer);
  }
  if (standing.loss == Cause::none && endpoint.peers[peer].is_bygone_leaver)
    standing.loss = Cause::agent_lost;
  return standing;
}

wire::InterruptionNotice Standings::interruption_by(wire::PeerRange peers,
                                                    const Endpoint& witness) {
  const wire::AgentId& own = directory_.self().agent_id;
  const wire::AgentId& other = directory_[peers.first.machine].agent_id;
  return {.further = wire::further_in(peers),
          .peer = directory_.name_of(peers.first),
          .job = other.job,
          .machine = other.machine,
          .witness = wire::digest_of(own.job, {own.machine, witness.id.slot})};
}

}  // namespace orrery::core
