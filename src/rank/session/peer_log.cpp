#include "rank/session/peer_log.hpp"

#include <algorithm>
#include <limits>
#include <utility>

namespace orrery::rank {

void PeerLog::start_over() {
  has_outlived_an_agent_ = true;
  now_ = 0;
  outage_ = 1;
  peers_.clear();
  untaken_.clear();
}

void PeerLog::forget_peers() {
  known_.clear();
}

void PeerLog::forget_machine(wire::MachineId name) {
  known_.erase(known_.lower_bound(wire::PeerId{name, {}}.packed()),
               known_.upper_bound(wire::PeerId{name, wire::no_slot}.packed()));
}

void PeerLog::forget_leaver(wire::PeerId peer) {
  if (!peers_.contains(peer.packed())) known_.erase(peer.packed());
}

void PeerLog::acquaint(wire::PeerId peer, Incarnation incarnation) {
  known_.try_emplace(peer.packed(), Incarnations{incarnation, incarnation});
}

void PeerLog::note_digest(wire::PeerId peer, wire::Digest digest) {
  if (const auto found = known_.find(peer.packed()); found != known_.end())
    found->second.digest = digest;
}

std::optional<wire::PeerId> PeerLog::outsider_with(wire::Digest digest) const {
  std::optional<wire::PeerId> found;
  for (const auto& [packed, known] : known_) {
    const wire::PeerId peer = wire::PeerId::unpack(packed);
    if (known.digest == digest && (!found || outage_of(peer) > outage_of(*found))) found = peer;
  }
  return found;
}

void PeerLog::correct(PeerEvent& event) {
  const bool lost = event.change == PeerChange::lost;
  if (lost) acquaint(wire::PeerId::unpack(event.peer), event.incarnation);
  // Only the successor of a leaver returns without a loss, and is none that the application knows.
  Incarnations& known = known_[event.peer];
  if (lost) {
    if (event.cause == Cause::agent_lost) event.incarnation = known.latest;
    return;
  }
  known.latest = event.incarnation;
  if (!has_outlived_an_agent_) return;
  event.change =
      event.incarnation == known.acknowledged ? PeerChange::resumed : PeerChange::restarted;
}

void PeerLog::record(PeerEvent event, bool black_hole, bool own_absence) {
  correct(event);
  Peer& peer = peers_[event.peer];
  const bool lost = event.change == PeerChange::lost;
  if (lost || peer.standing == Standing::good) {
    peer.lost_while_away = lost && own_absence;
    peer.outage = outage_;
  }
  // A return implies a loss, even if none was reported.
  if (!lost && peer.standing == Standing::good) {
    untaken_.erase(std::exchange(peer.lost_at, ++now_));
  }
  auto superseded = untaken_.extract(lost ? peer.lost_at : peer.returned_at);
  // Whoever missed the restart must not take the successor for the peer that it knew.
  if (superseded && superseded.mapped().change == PeerChange::restarted) {
    event.change = PeerChange::restarted;
  }
  // Only this event explains why a predecessor's messages can still be received, or tells of a
  // loss.
  if (superseded && (superseded.mapped().cause == Cause::peer_left
                         ? event.cause != Cause::peer_left
                         : peer.returned_without_loss && event.cause == Cause::peer_left)) {
    untaken_.erase(std::exchange(peer.left_at, superseded.key()));
    untaken_.insert(std::move(superseded));
  }
  (lost ? peer.lost_at : peer.returned_at) = ++now_;
  if (!lost) outage_ = now_ + 1;
  peer.returned_without_loss = !lost && peer.standing == Standing::good;
  peer.standing = lost ? Standing::lost : Standing::returned;
  peer.serial = event.serial;
  peer.heard_at = Clock::now();
  peer.black_hole = black_hole;
  peer.is_dead = lost && event.cause == Cause::peer_died;
  untaken_.emplace_hint(untaken_.end(), now_, event);
}

bool PeerLog::acknowledge(const PeerEvent& event) {
  const auto found = peers_.find(event.peer);
  if (found == peers_.end() || event.change == PeerChange::lost) return false;
  Peer& peer = found->second;
  if (peer.standing != Standing::returned || peer.serial != event.serial) return false;
  peer.standing = Standing::good;
  Incarnations& known = known_[event.peer];
  known.acknowledged = known.latest;
  return true;
}

std::optional<PeerEvent> PeerLog::take_event() {
  if (untaken_.empty()) return std::nullopt;
  return untaken_.extract(untaken_.begin()).mapped();
}

bool PeerLog::is_behind_black_hole(wire::PeerId peer) const {
  const auto found = peers_.find(peer.packed());
  return found != peers_.end() && found->second.black_hole;
}

bool PeerLog::was_lost_while_away(wire::PeerId peer) const {
  const auto found = peers_.find(peer.packed());
  return found != peers_.end() && found->second.lost_while_away;
}

PeerLog::Stamp PeerLog::outage_of(wire::PeerId peer) const {
  const auto found = peers_.find(peer.packed());
  return found != peers_.end() ? found->second.outage : 0;
}

bool PeerLog::points_to_witness(std::size_t ranks, wire::PeerId culprit,
                                wire::PeerId witness) const {
  const Stamp outage = outage_of(witness);
  if (outage <= outage_of(culprit) || was_lost_while_away(witness)) return false;
  const auto lost_with_it =
      std::ranges::count_if(peers_, [&](const auto& peer) { return peer.second.outage == outage; });
  const auto outsiders = std::ranges::count_if(
      known_, [](const auto& peer) { return peer.second.digest.has_value(); });
  return std::cmp_less_equal(2 * lost_with_it, ranks + outsiders);
}

bool PeerLog::is_dead(wire::PeerId peer) const {
  const auto found = peers_.find(peer.packed());
  return found != peers_.end() && found->second.is_dead;
}

bool PeerLog::has_died_since(wire::PeerId peer, Instant since) const {
  return is_dead(peer) && peers_.find(peer.packed())->second.heard_at > since;
}

bool PeerLog::is_sound_since(wire::PeerId peer, Stamp since) const {
  const auto found = peers_.find(peer.packed());
  return found == peers_.end() ||
         (found->second.standing == Standing::good && found->second.lost_at <= since);
}

Rank PeerLog::lost_member(const RankTable& members, Stamp since,
                          std::span<const Stamp> added_at) const {
  Rank first = no_rank;
  Stamp first_lost_at = std::numeric_limits<Stamp>::max();
  const auto consider = [&](std::uint32_t packed, const Peer& peer) {
    if (peer.standing == Standing::good && peer.lost_at <= since) return;
    const Rank rank = members.rank_of(wire::PeerId::unpack(packed));
    if (rank == no_rank || peer.lost_at > first_lost_at) return;
    const bool before_its_time = !added_at.empty() && peer.lost_at <= added_at[rank.value];
    if (peer.standing == Standing::good && before_its_time) return;
    first = rank;
    first_lost_at = peer.lost_at;
  };
  // Each whole group asks after each event, and a cut brings thousands. So walk the shorter list.
  if (peers_.size() <= members.size()) {
    for (const auto& [packed, peer] : peers_) consider(packed, peer);
    return first;
  }
  for (Rank rank{0}; std::cmp_less(rank.value, members.size()); ++rank.value) {
    const auto found = peers_.find(members.peer_of(rank).packed());
    if (found != peers_.end()) consider(found->first, found->second);
  }
  return first;
}

}  // namespace orrery::rank
