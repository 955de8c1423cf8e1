#pragma once

#include <map>
#include <optional>

#include "base/runs.hpp"
#include "base/time.hpp"
#include "orrery/orrery.hpp"
#include "rank/memory/node_reserve.hpp"
#include "rank/session/members.hpp"
#include "wire/blame.hpp"

namespace orrery::rank {

/// What one agent has reported of lost peers. It holds at most three events for each of them.
/// Peers that one report has told of share their records, and an event is made as it is taken.
///
/// Only the library can know which incarnation of a peer the application is in good standing with
/// when an agent dies. So that is kept across agents, and a new agent's reports are judged by it.
class PeerLog {
 public:
  /// Orders the reports, from 1.
  using Stamp = std::uint64_t;

  /// Events come unasked, so no call could be refused for them. For that many peers and some more,
  /// there is room even when the heap has none.
  explicit PeerLog(std::size_t peers = 0) : reserve_(nodes_for_a_peer * (peers + further_peers)) {}

  /// The last three are as in a wire::PeerReport. The further peers' ranks must follow the event's.
  void record(const PeerEvent& event, bool black_hole = false, bool own_absence = false,
              int further = 0);
  /// The application starts out with that incarnation of the first, and the like of the others,
  /// unless it knows them already.
  void acquaint(wire::PeerRange peers, Incarnation first);
  /// For an acquaintance that is no rank of this job.
  void note_digest(wire::PeerId peer, wire::Digest digest);
  /// The acquaintance that was noted with that digest. Of several, it is the one lost last.
  [[nodiscard]] std::optional<wire::PeerId> outsider_with(wire::Digest digest) const;
  /// For a new agent, which has the same names for peers.
  void start_over();
  /// For one that has not.
  void forget_peers();
  /// For a name that is free again, and that no event has ever had.
  void forget_machine(wire::MachineId name);
  void forget_leaver(wire::PeerId peer);
  /// False for an event that the application has made up.
  [[nodiscard]] bool knows(const PeerEvent& event) const {
    return peers_.find(wire::PeerId::unpack(event.peer)) != nullptr;
  }
  /// True if the peer is in good standing again.
  bool acknowledge(const PeerEvent& event);

  [[nodiscard]] bool has_events() const { return !untaken_.empty(); }
  std::optional<PeerEvent> take_event();

  /// Whether the peer's latest event came from a path that drops large packets.
  [[nodiscard]] bool is_behind_black_hole(wire::PeerId peer) const;
  /// Whether the peer's latest loss came of this endpoint's own absence.
  [[nodiscard]] bool was_lost_while_away(wire::PeerId peer) const;

  /// Whether the latest news of the peer is that its process has ended.
  [[nodiscard]] bool is_dead(wire::PeerId peer) const;
  /// Whether that news came after this time.
  [[nodiscard]] bool has_died_since(wire::PeerId peer, Instant since) const;
  /// Whether it is in good standing, and has been ever since then.
  [[nodiscard]] bool is_sound_since(wire::PeerId peer, Stamp since) const;
  [[nodiscard]] Stamp now() const { return now_; }
  /// Of the members lost after `since`, or whose return has not been acknowledged, the first lost.
  /// One that was added later counts from its own stamp in `added_at`.
  [[nodiscard]] Rank lost_member(const RankTable& members, Stamp since,
                                 std::span<const Stamp> added_at = {}) const;
  /// Whether the losses here suggest that it was the `witness` who was cut off, and not the peer
  /// that it has lost. They don't if this endpoint has lost most of the job's `ranks` and of the
  /// outsiders along with the witness.
  [[nodiscard]] bool points_to_witness(std::size_t ranks, wire::PeerId culprit,
                                       wire::PeerId witness) const;

 private:
  static constexpr std::size_t nodes_for_a_peer = 5;
  static constexpr std::size_t further_peers = 256;

  template <typename Key, typename Value>
  using RunsOf = Runs<Key, Value, std::pmr::polymorphic_allocator>;

  enum class Standing : std::uint8_t { good, lost, returned };

  /// As they would be in slot 0.
  struct Incarnations {
    Incarnation latest;
    Incarnation acknowledged;
    friend bool operator==(Incarnations, Incarnations) = default;
  };

  /// An event's place in the order.
  struct Turn {
    Stamp stamp = 0;
    wire::PeerId peer;

    Turn operator+(int slots) const { return {stamp, peer + slots}; }
    friend auto operator<=>(Turn, Turn) = default;
  };
  /// The event of some peer of its run. No two runs share a stamp unless they have been one.
  struct Untaken {
    PeerEvent event;
    friend bool operator==(const Untaken&, const Untaken&) { return true; }
  };

  struct Peer {
    Standing standing = Standing::good;
    bool black_hole = false;
    bool lost_while_away = false;
    bool is_dead = false;
    bool returned_without_loss = false;  ///< Its latest event is a return that no loss came before.
    std::uint32_t serial = 0;            ///< Of the latest event.
    Instant heard_at;                    ///< The same.
    Stamp lost_at = 0;
    Stamp outage = 0;  ///< Of its latest loss.
    Stamp returned_at = 0;
    Stamp left_at = 0;  ///< Of an earlier return, which told of a leaver's successor.

    [[nodiscard]] bool is_sound_since(Stamp since) const {
      return standing == Standing::good && lost_at <= since;
    }
    friend bool operator==(const Peer&, const Peer&) = default;
  };

  static Range<Turn> turns_of(Stamp stamp, wire::PeerRange peers) {
    return {{stamp, peers.first}, {stamp, peers.last}};
  }
  /// A peer that has had no event has a blank record.
  [[nodiscard]] Peer operator[](wire::PeerId peer) const {
    const Peer* found = peers_.find(peer);
    return found != nullptr ? *found : Peer{};
  }
  void correct(wire::PeerRange peers, PeerEvent& event);
  void record(wire::PeerRange peers, PeerEvent event, bool black_hole, bool own_absence);

  bool has_outlived_an_agent_ = false;
  Stamp now_ = 0;
  /// Losses with no return between them are one outage, known by the stamp after the last return.
  Stamp outage_ = 1;
  NodeReserve<96> reserve_;
  RunsOf<wire::PeerId, Peer> peers_{&reserve_};
  std::size_t peer_count_ = 0;  ///< In those runs.
  RunsOf<Turn, Untaken> untaken_{&reserve_};
  RunsOf<wire::PeerId, Incarnations> known_{&reserve_};
  std::pmr::map<wire::PeerId, wire::Digest> outsiders_{&reserve_};
};

}  // namespace orrery::rank
