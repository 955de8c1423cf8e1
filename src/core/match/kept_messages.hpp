// What a message takes while it waits for a receive, in whichever queue or claim it lies.
#pragma once

#include "core/match/credits.hpp"
#include "core/match/pattern.hpp"
#include "core/match/payload_store.hpp"
#include "core/match/peer_table.hpp"

namespace orrery::core {

inline Envelope envelope_of(const wire::Arrival& arrival) {
  const bool at_sender = arrival.sender_waits != 0;
  return Envelope{.tag = arrival.tag,
                  .immediate = arrival.immediate,
                  .length = arrival.length,
                  .proposal = arrival.proposal,
                  .at_sender = at_sender,
                  .collectable = arrival.collectable != 0,
                  .collecting = arrival.collecting != 0,
                  .is_past_cap = arrival.is_pick != 0,
                  .sequence = arrival.ticket.sequence,
                  .source = arrival.ticket.source,
                  .payload = at_sender ? arrival.ticket.proof : no_index};
}

/// Each arrival ends in `pass` or in `keep`, and each envelope that is kept in `release` or `drop`.
class KeptMessages {
 public:
  KeptMessages(MatcherOutput& output, wire::MatcherStatus& status, Credits& credits,
               PeerTable& peers, std::uint64_t budget_bytes)
      : output_(output),
        status_(status),
        credits_(credits),
        peers_(peers),
        budget_bytes_(budget_bytes) {}

  void pass(const wire::Arrival& arrival, ByteView payload) {
    if (arrival.is_charged != 0) credits_.give_back(arrival.is_pick != 0 ? 0 : 1, payload.size());
  }
  /// With `unfilled`, a long payload is not copied yet, and that gets the room for it.
  Envelope keep(const wire::Arrival& arrival, ByteView payload, SharedBytes* unfilled = nullptr);
  /// A PayloadNotice has come for the envelope, with the payload unless that stays where it is.
  void end_collection(Envelope& envelope, ByteView payload);
  /// Unties the message from its sender, which has left and is about to get a successor.
  void orphan(Envelope& envelope);

  void release(const Envelope& envelope);
  /// Releases a message that will never be received, and tells a sender that still waits.
  void drop(const Envelope& envelope, Cause cause, std::uint64_t value = 0);
  /// Tells the agent if the peer's name is no longer needed here.
  void report_if_drained(const Peer& peer);

  [[nodiscard]] std::size_t size() const { return size_; }
  /// Until the next call.
  ByteView payload_of(const Envelope& envelope) {
    return payloads_.view(envelope.payload, envelope.length);
  }
  Incarnation sender_of(const Envelope& envelope) {
    return envelope.orphaned ? envelope.sender_of_orphan() : peers_[envelope.source].incarnation;
  }

 private:
  void publish_bytes();
  void collect_if_room(Envelope& envelope, Context context);

  MatcherOutput& output_;
  wire::MatcherStatus& status_;
  Credits& credits_;
  PeerTable& peers_;
  std::size_t size_ = 0;
  PayloadStore payloads_;
  std::uint64_t budget_bytes_;
  std::uint64_t due_bytes_ = 0;  ///< Of the payloads that are being collected.
};

}  // namespace orrery::core
