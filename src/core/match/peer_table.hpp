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

/// A peer gets a record once a receive or a message has had to do with it. Until then its standing
/// is kept only in a run, so that the loss of a machine costs the same whatever its size.
class PeerTable {
 public:
  struct Loss {
    Cause cause{};
    bool is_rank = false;
    friend bool operator==(Loss, Loss) = default;
  };
  template <typename Value>
  using PeerRuns = Runs<wire::PeerId, Value, reserve::Allocator>;

  /// The reference lasts until a peer is added.
  Peer& operator[](wire::PeerId peer) {
    if (peer != recent_name_ || recent_ == nullptr) {
      const auto [entry, is_new] = peers_.try_emplace(peer.packed());
      if (is_new) [[unlikely]] {
        begin(peer, entry->second);
      }
      recent_ = &entry->second;
      recent_name_ = peer;
    }
    return *recent_;
  }
  bool is_quarantined(wire::PeerId peer) {
    return has_quarantined() && (*this)[peer].is_quarantined();
  }
  /// Visits those of the peers that have records.
  template <typename Visit>
  void for_each_of(wire::PeerRange peers, Visit visit) const {
    for (const wire::PeerId peer : peers.each()) {
      if (peers_.contains(peer.packed())) visit(peer);
    }
  }

  /// For one peer.
  void set(const wire::StandingNotice& standing) {
    Peer& peer = (*this)[standing.peer];
    // The agent takes no lease for a peer that no receive may wait for.
    if (peer.is_quarantined() || peer.standing.obstacle != Cause::none) peer.is_watched = false;
    peer.standing = standing;
    peer.has_asked_about_leave = false;
    mark(done_sending_, standing.peer, standing.is_done_sending != 0);
    mark(neglected_, standing.peer, standing.is_neglected != 0);
    set_run(standing);
    if (standing.is_forgotten == 0 || peer.messages > 0) return;
    peers_.erase(standing.peer.packed());
    recent_ = nullptr;
  }
  /// It leaves the peers' records alone.
  void set_run(wire::StandingNotice standing) {
    const wire::PeerRange peers = wire::peers_of(standing);
    standing.peer = {};
    standing.further = 0;
    standing.quarantine != Cause::none ? quarantined_.assign(peers, standing)
                                       : quarantined_.erase(peers);
    standing.loss != Cause::none ? lost_.assign(peers, {standing.loss, standing.is_rank != 0})
                                 : lost_.erase(peers);
  }

  [[nodiscard]] auto all() const { return peers_ | std::views::values; }
  [[nodiscard]] std::size_t messages_of(wire::PeerRange peers) const {
    std::size_t messages = 0;
    for_each_of(peers, [&](wire::PeerId peer) { messages += peers_.at(peer.packed()).messages; });
    return messages;
  }
  [[nodiscard]] bool has_quarantined() const { return !quarantined_.empty(); }
  /// Those whose loss fails wildcard receives.
  [[nodiscard]] const PeerRuns<Loss>& lost() const { return lost_; }
  [[nodiscard]] const reserve::Set<wire::PeerId>& neglected() const { return neglected_; }
  [[nodiscard]] const reserve::Set<wire::PeerId>& done_sending() const { return done_sending_; }

 private:
  [[gnu::noinline]] void begin(wire::PeerId name, Peer& peer) const {
    const wire::StandingNotice* standing = quarantined_.find(name);
    peer.standing = standing != nullptr ? *standing : wire::StandingNotice{.machine = name.machine};
    peer.standing.peer = name;
  }
  static void mark(reserve::Set<wire::PeerId>& peers, wire::PeerId peer, bool is_in) {
    if (is_in) {
      peers.insert(peer);
    } else {
      peers.erase(peer);
    }
  }

  reserve::HashMap<std::uint32_t, Peer> peers_;
  Peer* recent_ = nullptr;
  wire::PeerId recent_name_;
  PeerRuns<wire::StandingNotice> quarantined_;  ///< Without their peers.
  PeerRuns<Loss> lost_;
  reserve::Set<wire::PeerId> neglected_;
  reserve::Set<wire::PeerId> done_sending_;
};

}  // namespace orrery::core
