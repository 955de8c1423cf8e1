// All that one endpoint's agent keeps about that endpoint's dealings with one peer.
//
// Peers whose records are alike share one. So the ranks of a machine that are lost together, and
// return together, cost an endpoint no more than one of them would.
#pragma once

#include <optional>
#include <vector>

#include "core/membership/member.hpp"
#include "core/timing.hpp"

namespace orrery::core {

/// A peer that this endpoint has been told is lost. While there is one, nothing from the peer
/// matches and nothing goes to it, so no loss can pass unnoticed. It ends when the application
/// acknowledges the peer's return.
struct Quarantine {
  /// A leaver's successor comes without a loss, and the loss of a peer that is in no group fails no
  /// operation. So nothing has made the application look at its events. One that does so anyway
  /// gets this long, and then sees no wildcard fail.
  static constexpr std::uint32_t ticks_to_acknowledge = 3s / tick_interval.usual();

  Cause cause{};
  /// The last that the application was in good standing with, as it would be in slot 0.
  Incarnation folded_incarnation;
  std::uint32_t lost_serial = 0;  ///< 0 for the successor of a peer that left, which was no loss.
  std::uint32_t earlier_lost_serial = 0;  ///< Of the last loss that was told before that one.
  std::uint32_t returned_serial = 0;      ///< 0 until it has.
  bool acknowledged = false;              ///< The loss.
  bool own_absence = false;               ///< The loss came of this endpoint's stop or pause.
  bool returned_as_stranger =
      false;  ///< So the provider resumes, even if it enrols the peer first.
  /// Messages past this were sent after the return, so giving up on the loss leaves them alone.
  wire::SequenceNumber returned_at{UINT64_MAX};
  bool follows_failure = false;  ///< It is the successor of a peer that left, and then failed.
  /// The application does not take the peer for lost, though a successor has yet to be reported.
  bool loss_would_be_news = false;
  std::uint32_t ticks_unacknowledged = 0;  ///< Counted only for a return that may be neglected.
  /// The latest that an address has named under the peer's present agent.
  std::optional<Incarnation> successor;

  static Incarnation fold(wire::PeerId peer, Incarnation incarnation) {
    return wire::in_other_slot(incarnation, -peer.slot.value);
  }
  [[nodiscard]] Incarnation incarnation_of(wire::PeerId peer) const {
    return wire::in_other_slot(folded_incarnation, peer.slot.value);
  }
  [[nodiscard]] bool may_be_neglected(bool is_rank) const {
    if (lost_serial == 0) return follows_failure;
    return !is_rank && returned_serial != 0 && !acknowledged;
  }
  [[nodiscard]] bool is_neglected() const {
    return (lost_serial == 0 || !acknowledged) && ticks_unacknowledged >= ticks_to_acknowledge;
  }
  /// Whether that address is still ahead of the stream. A leaver's messages must stay receivable.
  [[nodiscard]] bool awaits_successor_of(const Member& member) const {
    return successor && member.state != wire::MemberState::left &&
           wire::is_later(*successor, member.incarnation);
  }
  friend bool operator==(const Quarantine&, const Quarantine&) = default;
};

/// A peer for which an endpoint has been given `peer_left` amid its leave. That promises that its
/// messages stay, so the endpoint must not hear that it was lost until it has taken them.
struct KnownLeaver {
  Incarnation incarnation;
  bool is_drained = false;
  /// Its machine was holding messages back, of which no envelope here would tell if they were lost.
  bool was_held_back = false;
  Cause untold_loss = Cause::none;
  friend bool operator==(const KnownLeaver&, const KnownLeaver&) = default;
};

struct PeerRecord {
  [[nodiscard]] bool knows_as_leaver(const Member& member) const {
    return leaver && leaver->incarnation == member.incarnation;
  }
  friend bool operator==(const PeerRecord&, const PeerRecord&) = default;

  std::optional<Quarantine> quarantine;
  std::optional<KnownLeaver> leaver;
  /// The start under which the endpoint has been given the peer's address, before that was met.
  std::optional<wire::AgentId> later_start;
  /// The latest incarnation that an address has named before the stream did. Accesses of earlier
  /// ones are refused, whether or not the peer counts as lost.
  std::optional<Incarnation> named_successor;
  /// It had left when the endpoint attached to a new agent, so that its messages went with the old
  /// one. No event tells of it, so it counts as lost until the endpoint acknowledges its own loss.
  bool is_bygone_leaver = false;
  /// It is no rank and has sent the endpoint a message, or it may have sent to an earlier agent.
  bool was_heard = false;
};

class PeerRecords {
 public:
  /// The reference lasts until the next change.
  const PeerRecord& operator[](wire::PeerId peer) const {
    const PeerRecord* record = runs_.find(peer);
    return record != nullptr ? *record : blank;
  }
  [[nodiscard]] std::size_t quarantined() const { return quarantined_; }
  /// The longest start of the range that has one record.
  [[nodiscard]] wire::PeerRange start_of(wire::PeerRange peers) const {
    return runs_.start_of(peers).first;
  }
  /// In order. What is `wanted` must not hold for a blank record.
  template <typename Wanted>
  [[nodiscard]] std::vector<wire::PeerRange> where(Wanted wanted) const {
    std::vector<wire::PeerRange> found;
    runs_.for_each([&](wire::PeerRange peers, const PeerRecord& record) {
      if (std::invoke(wanted, record)) found.push_back(peers);
    });
    return found;
  }

  /// The peers must have one record.
  void set(wire::PeerRange peers, const PeerRecord& record) {
    const PeerRecord& before = (*this)[peers.first];
    if (record == before) return;
    quarantined_ += peers.size() * (record.quarantine.has_value() - before.quarantine.has_value());
    record == blank ? runs_.erase(peers) : runs_.assign(peers, record);
  }
  template <typename Change>
  void change(wire::PeerRange peers, Change change) {
    while (peers.first <= peers.last) {
      const wire::PeerRange part = start_of(peers);
      PeerRecord record = (*this)[part.first];
      change(record);
      set(part, record);
      peers.first = part.last + 1;
    }
  }
  template <typename Field, typename Value>
  void set(wire::PeerRange peers, Field PeerRecord::*field, const Value& value) {
    change(peers, [&](PeerRecord& record) { record.*field = value; });
  }

 private:
  static constexpr PeerRecord blank{};

  Runs<wire::PeerId, PeerRecord> runs_;
  std::size_t quarantined_ = 0;
};

}  // namespace orrery::core
