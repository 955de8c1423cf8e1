#pragma once

#include <map>
#include <optional>

#include "base/cursor_map.hpp"
#include "base/time.hpp"
#include "orrery/orrery.hpp"
#include "rank/memory/node_reserve.hpp"
#include "rank/session/members.hpp"
#include "wire/blame.hpp"

namespace orrery::rank {

/// What one agent has reported of lost peers. It holds at most three events for each of them.
///
/// Only the library can know which incarnation of a peer the application is in good standing with
/// when an agent dies. So that is kept across agents, and a new agent's reports are judged by it.
class PeerLog {
 public:
  /// Orders the events, from 1.
  using Stamp = std::uint64_t;

  /// Events come unasked, so no call could be refused for them. For that many peers and some more,
  /// there is room even when the heap has none.
  explicit PeerLog(std::size_t peers = 0) : reserve_(nodes_for_a_peer * (peers + further_peers)) {}

  /// `black_hole` and `own_absence` are as in a wire::PeerReport.
  void record(PeerEvent event, bool black_hole = false, bool own_absence = false);
  /// The application starts out with that incarnation, unless it knows the peer already.
  void acquaint(wire::PeerId peer, Incarnation incarnation);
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
  [[nodiscard]] bool knows(const PeerEvent& event) const { return peers_.contains(event.peer); }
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

  template <typename Value>
  using ByPeer = CursorMap<std::uint32_t, Value, std::pmr::map<std::uint32_t, Value>>;

  enum class Standing : std::uint8_t { good, lost, returned };

  struct Incarnations {
    Incarnation latest;
    Incarnation acknowledged;
    std::optional<wire::Digest> digest;  ///< Only an outsider has one.
  };

  void correct(PeerEvent& event);
  /// That of the peer's latest loss, or 0.
  [[nodiscard]] Stamp outage_of(wire::PeerId peer) const;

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
  };

  bool has_outlived_an_agent_ = false;
  Stamp now_ = 0;
  /// Losses with no return between them are one outage, known by the stamp after the last return.
  Stamp outage_ = 1;
  NodeReserve<96> reserve_;
  ByPeer<Peer> peers_{&reserve_};
  std::pmr::map<Stamp, PeerEvent> untaken_{&reserve_};
  ByPeer<Incarnations> known_{&reserve_};
};

}  // namespace orrery::rank
