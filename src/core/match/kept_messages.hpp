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

  /// Whether it is a short message whose payload could be collected, and is not.
  static bool is_left_behind(const Envelope& envelope) {
    return envelope.at_sender && envelope.collectable && !envelope.collecting &&
           !envelope.orphaned && envelope.length <= wire::inline_limit;
  }
  /// Whether so many are that a ReadAhead is worth its part of the budget.
  [[nodiscard]] bool are_many_left_behind() const { return reads_ahead_; }
  [[nodiscard]] std::uint64_t read_ahead_bytes() const {
    return wire::read_ahead_share(budget_bytes_);
  }
  [[nodiscard]] bool has_room_for(std::uint64_t length) const {
    return payloads_.used_bytes() + due_bytes_ + wire::charge_for(length) <= budget_bytes_;
  }
  /// Asks for the payload of a collectable message.
  void collect(Envelope& envelope, Context context);

  void release(const Envelope& envelope);
  /// Releases a message that will never be received, and tells a sender that still waits.
  void drop(const Envelope& envelope, Cause cause, std::uint64_t value = 0);
  /// Between these two a message counts as one of its sender's, as it may yet be kept again.
  void begin_loan(const Envelope& envelope, Incarnation sender);
  void end_loan(wire::PeerId source);
  /// Tells the agent if nothing is left of a leaver, and that is of use to it.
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
  void set_reads_ahead(bool reads_ahead);
  void collect_if_room(Envelope& envelope, Context context);
  // An envelope is counted out before each change, and in again after it.
  void count_in(const Envelope& envelope);
  void count_out(const Envelope& envelope);

  MatcherOutput& output_;
  wire::MatcherStatus& status_;
  Credits& credits_;
  PeerTable& peers_;
  std::size_t size_ = 0;
  PayloadStore payloads_;
  std::uint64_t budget_bytes_;
  std::uint64_t due_bytes_ = 0;  ///< Of the payloads that are being collected.
  std::size_t left_behind_ = 0;
  bool reads_ahead_ = false;  ///< As in the status.
};

}  // namespace orrery::core
