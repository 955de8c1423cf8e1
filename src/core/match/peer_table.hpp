// What a matcher knows of the peers that it has had to do with.
#pragma once

#include <ranges>

#include "base/pool.hpp"
#include "core/match/hash_tables.hpp"
#include "wire/rank_protocol.hpp"

namespace orrery::core {

struct Peer {
  [[nodiscard]] bool is_quarantined() const { return standing.quarantine != Cause::none; }
  /// Whether its name is no longer needed here, and so may come to mean another.
  [[nodiscard]] bool is_drained() const {
    return standing.has_left != 0 && standing.is_rank == 0 && messages == 0;
  }
  /// Whether its leave is unfinished and has given `peer_left`, and its loss would drop nothing.
  [[nodiscard]] bool is_drained_amid_leave() const {
    return standing.obstacle == Cause::peer_left && standing.has_left == 0 && !may_send_more &&
           messages == withdrawn;
  }

  wire::StandingNotice standing;  ///< As the agent has last told it.
  Incarnation incarnation;        ///< Of its messages that are kept, other than orphans.
  std::uint32_t messages = 0;     ///< Those that are kept, or lent and may come back.
  std::uint32_t set_aside = 0;    ///< Of those, but without the claimed or lent ones.
  std::uint32_t withdrawn = 0;    ///< Of all that are kept, the orphans that have no payload.
  PoolIndex claims = no_index;    ///< The oldest of those that have had one of its messages.
  /// Why news has last taken its messages from the receivable ones. A copy may outlast the record
  /// of its sender, so a new one has a cause too.
  Cause last_removal = Cause::peer_unreachable;
  bool is_watched = false;             ///< Whether a WatchCommand for it is still in force.
  bool has_asked_about_leave = false;  ///< Since that standing came.
  bool may_send_more = false;          ///< Whether messages were held back when that standing came.
};

class PeerTable {
 public:
  /// The reference lasts until a peer is added.
  Peer& operator[](wire::PeerId peer) {
    if (peer != recent_name_ || recent_ == nullptr) {
      const auto [entry, is_new] = peers_.try_emplace(peer.packed());
      if (is_new) entry->second.standing = {.peer = peer, .machine = peer.machine};
      recent_ = &entry->second;
      recent_name_ = peer;
    }
    return *recent_;
  }
  bool is_quarantined(wire::PeerId peer) {
    return quarantined_ > 0 && (*this)[peer].is_quarantined();
  }

  void set(const wire::StandingNotice& standing) {
    Peer& peer = (*this)[standing.peer];
    quarantined_ -= peer.is_quarantined() ? 1 : 0;
    // The agent takes no lease for a peer that no receive may wait for.
    if (peer.is_quarantined() || peer.standing.obstacle != Cause::none) peer.is_watched = false;
    if (peer.standing.loss != standing.loss)
      mark(lost_, standing.peer, standing.loss != Cause::none);
    peer.standing = standing;
    peer.has_asked_about_leave = false;
    mark(done_sending_, standing.peer, standing.is_done_sending != 0);
    quarantined_ += peer.is_quarantined() ? 1 : 0;
    mark(neglected_, standing.peer, standing.is_neglected != 0);
    if (standing.is_forgotten == 0 || peer.messages > 0) return;
    peers_.erase(standing.peer.packed());
    recent_ = nullptr;
  }

  [[nodiscard]] auto all() const { return peers_ | std::views::values; }
  [[nodiscard]] std::size_t messages_of(wire::PeerId peer) const {
    const auto found = peers_.find(peer.packed());
    return found != peers_.end() ? found->second.messages : 0;
  }
  [[nodiscard]] bool has_quarantined() const { return quarantined_ > 0; }
  /// Those whose loss fails wildcard receives.
  [[nodiscard]] const reserve::Set<wire::PeerId>& lost() const { return lost_; }
  [[nodiscard]] const reserve::Set<wire::PeerId>& neglected() const { return neglected_; }
  [[nodiscard]] const reserve::Set<wire::PeerId>& done_sending() const { return done_sending_; }

 private:
  /// The peers of one cut are lost and acknowledged in ascending order.
  static void mark(reserve::Set<wire::PeerId>& peers, wire::PeerId peer, bool is_in) {
    if (is_in) {
      peers.insert(peers.end(), peer);
    } else if (!peers.empty() && *peers.begin() == peer) {
      peers.erase(peers.begin());
    } else {
      peers.erase(peer);
    }
  }

  reserve::HashMap<std::uint32_t, Peer> peers_;
  Peer* recent_ = nullptr;
  wire::PeerId recent_name_;
  std::size_t quarantined_ = 0;
  reserve::Set<wire::PeerId> lost_;
  reserve::Set<wire::PeerId> neglected_;
  reserve::Set<wire::PeerId> done_sending_;
};

}  // namespace orrery::core
