#include "rank/session/peer_log.hpp"

#include <algorithm>
#include <limits>
#include <utility>

namespace orrery::rank {
namespace {

/// The like event of another peer of its run.
PeerEvent event_of(wire::PeerId peer, PeerEvent event) {
  const int slots = peer - wire::PeerId::unpack(std::exchange(event.peer, peer.packed()));
  event.incarnation = wire::in_other_slot(event.incarnation, slots);
  if (event.rank != no_rank) event.rank.value += slots;
  return event;
}

}  // namespace

void PeerLog::start_over() {
  has_outlived_an_agent_ = true;
  now_ = 0;
  outage_ = 1;
  peers_.clear();
  peer_count_ = 0;
  untaken_.clear();
}

void PeerLog::forget_peers() {
  known_.clear();
  outsiders_.clear();
}

void PeerLog::forget_machine(wire::MachineId name) {
  const wire::PeerRange peers = wire::peers_on(name);
  known_.erase(peers);
  outsiders_.erase(outsiders_.lower_bound(peers.first), outsiders_.upper_bound(peers.last));
}

void PeerLog::forget_leaver(wire::PeerId peer) {
  if (peers_.find(peer) != nullptr) return;
  known_.erase(peer);
  outsiders_.erase(peer);
}

void PeerLog::acquaint(wire::PeerRange peers, Incarnation first) {
  const Incarnation folded = wire::in_other_slot(first, -peers.first.slot.value);
  while (peers.first <= peers.last) {
    const auto [part, known] = known_.start_of(peers);
    if (known == nullptr) known_.assign(part, {folded, folded});
    peers.first = part.last + 1;
  }
}

void PeerLog::note_digest(wire::PeerId peer, wire::Digest digest) {
  if (known_.find(peer) != nullptr) outsiders_[peer] = digest;
}

std::optional<wire::PeerId> PeerLog::outsider_with(wire::Digest digest) const {
  std::optional<wire::PeerId> found;
  for (const auto& [peer, its_digest] : outsiders_) {
    if (its_digest == digest && (!found || (*this)[peer].outage > (*this)[*found].outage))
      found = peer;
  }
  return found;
}

void PeerLog::correct(wire::PeerRange peers, PeerEvent& event) {
  const int slot = peers.first.slot.value;
  // Only the successor of a leaver returns without a loss, and is none that the application knows.
  const Incarnations* found = known_.find(peers.first);
  Incarnations known = found != nullptr ? *found : Incarnations{};
  if (event.change == PeerChange::lost) {
    if (event.cause == Cause::agent_lost)
      event.incarnation = wire::in_other_slot(known.latest, slot);
    return;
  }
  known.latest = wire::in_other_slot(event.incarnation, -slot);
  known_.assign(peers, known);
  if (!has_outlived_an_agent_) return;
  event.change = known.latest == known.acknowledged ? PeerChange::resumed : PeerChange::restarted;
}

void PeerLog::record(const PeerEvent& event, bool black_hole, bool own_absence, int further) {
  const bool lost = event.change == PeerChange::lost;
  wire::PeerRange rest = wire::PeerId::unpack(event.peer);
  rest.last = rest.first + further;
  if (lost) acquaint(rest, event.incarnation);
  while (rest.first <= rest.last) {
    wire::PeerRange peers = peers_.start_of(known_.start_of(rest).first).first;
    const Peer peer = (*this)[peers.first];
    peers.last =
        untaken_.start_of(turns_of(lost ? peer.lost_at : peer.returned_at, peers)).first.last.peer;
    record(peers, event_of(peers.first, event), black_hole, own_absence);
    rest.first = peers.last + 1;
  }
}

/// For peers whose stories have been alike.
void PeerLog::record(wire::PeerRange peers, PeerEvent event, bool black_hole, bool own_absence) {
  correct(peers, event);
  if (peers_.find(peers.first) == nullptr) peer_count_ += peers.size();
  Peer peer = (*this)[peers.first];
  const bool lost = event.change == PeerChange::lost;
  if (lost || peer.standing == Standing::good) {
    peer.lost_while_away = lost && own_absence;
    peer.outage = outage_;
  }
  // A return implies a loss, even if none was reported.
  if (!lost && peer.standing == Standing::good)
    untaken_.erase(turns_of(std::exchange(peer.lost_at, ++now_), peers));
  Stamp& stamp = lost ? peer.lost_at : peer.returned_at;
  if (const Untaken* untaken = untaken_.find({stamp, peers.first})) {
    const PeerEvent& superseded = untaken->event;
    // Whoever missed the restart must not take the successor for the peer that it knew.
    if (superseded.change == PeerChange::restarted) event.change = PeerChange::restarted;
    // Only that event explains why a predecessor's messages can still be received, or tells of a
    // loss.
    const bool stays = superseded.cause == Cause::peer_left
                           ? event.cause != Cause::peer_left
                           : peer.returned_without_loss && event.cause == Cause::peer_left;
    untaken_.erase(turns_of(stays ? std::exchange(peer.left_at, stamp) : stamp, peers));
  }
  stamp = ++now_;
  if (!lost) outage_ = now_ + 1;
  peer.returned_without_loss = !lost && peer.standing == Standing::good;
  peer.standing = lost ? Standing::lost : Standing::returned;
  peer.serial = event.serial;
  peer.heard_at = Clock::now();
  peer.black_hole = black_hole;
  peer.is_dead = lost && event.cause == Cause::peer_died;
  peers_.assign(peers, peer);
  untaken_.assign(turns_of(now_, peers), {event});
}

bool PeerLog::acknowledge(const PeerEvent& event) {
  const wire::PeerId name = wire::PeerId::unpack(event.peer);
  if (event.change == PeerChange::lost) return false;
  Peer peer = (*this)[name];
  if (peer.standing != Standing::returned || peer.serial != event.serial) return false;
  peer.standing = Standing::good;
  peers_.assign(name, peer);
  const Incarnations* known = known_.find(name);
  if (known != nullptr && known->acknowledged != known->latest)
    known_.assign(name, {known->latest, known->latest});
  return true;
}

std::optional<PeerEvent> PeerLog::take_event() {
  std::optional<PeerEvent> event;
  Turn first;
  untaken_.find_run([&](Range<Turn> turns, const Untaken& untaken) {
    first = turns.first;
    event = event_of(first.peer, untaken.event);
    return true;
  });
  untaken_.erase(first);
  return event;
}

bool PeerLog::is_behind_black_hole(wire::PeerId peer) const {
  return (*this)[peer].black_hole;
}

bool PeerLog::was_lost_while_away(wire::PeerId peer) const {
  return (*this)[peer].lost_while_away;
}

bool PeerLog::points_to_witness(std::size_t ranks, wire::PeerId culprit,
                                wire::PeerId witness) const {
  const Stamp outage = (*this)[witness].outage;
  if (outage <= (*this)[culprit].outage || was_lost_while_away(witness)) return false;
  std::size_t lost_with_it = 0;
  peers_.for_each([&](wire::PeerRange peers, const Peer& peer) {
    if (peer.outage == outage) lost_with_it += peers.size();
  });
  return 2 * lost_with_it <= ranks + outsiders_.size();
}

bool PeerLog::is_dead(wire::PeerId peer) const {
  return (*this)[peer].is_dead;
}

bool PeerLog::has_died_since(wire::PeerId peer, Instant since) const {
  return is_dead(peer) && (*this)[peer].heard_at > since;
}

bool PeerLog::is_sound_since(wire::PeerId peer, Stamp since) const {
  return (*this)[peer].is_sound_since(since);
}

Rank PeerLog::lost_member(const RankTable& members, Stamp since,
                          std::span<const Stamp> added_at) const {
  Rank first = no_rank;
  Stamp first_lost_at = std::numeric_limits<Stamp>::max();
  const auto consider = [&](wire::PeerRange names, const Peer& peer) {
    for (const wire::PeerId name : names.each()) {
      if (peer.is_sound_since(since) || peer.lost_at >= first_lost_at) return;
      const Rank rank = members.rank_of(name);
      if (rank == no_rank || (!added_at.empty() && peer.is_sound_since(added_at[rank.value])))
        continue;
      first = rank;
      first_lost_at = peer.lost_at;
    }
  };
  // Each whole group asks after each event, and a cut brings thousands. So walk the shorter list.
  if (peer_count_ <= members.size()) {
    peers_.for_each(consider);
    return first;
  }
  for (Rank rank{0}; std::cmp_less(rank.value, members.size()); ++rank.value)
    consider(members.peer_of(rank), (*this)[members.peer_of(rank)]);
  return first;
}

}  // namespace orrery::rank
