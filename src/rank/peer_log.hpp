#pragma once

#include <map>
#include <optional>

#include "orrery/orrery.hpp"
#include "rank/members.hpp"

namespace orrery::rank {

/// What one agent has reported of lost peers. It holds at most two events for each of them.
class PeerLog {
 public:
  /// Orders the events, from 1.
  using Stamp = std::uint64_t;

  /// `black_hole` is as in a wire::PeerReport.
  void record(PeerEvent event, bool black_hole = false);
  /// For a new agent. It knows nothing of the restarts that the application has seen, so its
  /// reports are corrected by what is kept of those.
  void start_over();
  /// False for an event that the application has made up.
  [[nodiscard]] bool knows(const PeerEvent& event) const { return peers_.contains(event.peer); }
  void acknowledge(const PeerEvent& event);

  [[nodiscard]] bool has_events() const { return !untaken_.empty(); }
  std::optional<PeerEvent> take_event();

  /// Whether the peer's latest event came from a path that drops large packets.
  [[nodiscard]] bool is_behind_black_hole(wire::PeerId peer) const;

  [[nodiscard]] Stamp now() const { return now_; }
  /// Of the members lost after `since`, or whose return has not been acknowledged, the first lost.
  [[nodiscard]] Rank lost_member(const RankTable& members, Stamp since) const;

 private:
  enum class Standing : std::uint8_t { good, lost, returned };

  /// Of a rank that has returned at some time.
  struct Incarnations {
    Incarnation latest;
    std::optional<Incarnation> acknowledged;
  };

  void correct(PeerEvent& event);

  struct Peer {
    Standing standing = Standing::good;
    bool black_hole = false;
    std::uint32_t serial = 0;  ///< Of the latest event.
    Stamp lost_at = 0;
    Stamp returned_at = 0;
  };

  Stamp now_ = 0;
  std::map<std::uint32_t, Peer> peers_;
  std::map<Stamp, PeerEvent> untaken_;
  std::map<std::uint32_t, Incarnations> returned_;
};

}  // namespace orrery::rank
