// The unmatched messages of one rank: their payloads, and the credit that they have used.
//
// It refuses nothing. The agent admits messages on the credit that is returned here, and a pair's
// ring admits them while `rings_have_room`.
#pragma once

#include "core/match/pattern.hpp"
#include "core/match/payload_store.hpp"
#include "wire/usage.hpp"

namespace orrery::core {

class Inventory {
 public:
  explicit Inventory(wire::Usage& usage) : usage_(usage) { payloads_.prepare(); }

  /// Stores the payload, unless the envelope says that it is with the sender.
  void keep(Envelope& envelope, ByteView payload) {
    ++envelopes_;
    if (envelope.origin == Origin::ring) count_from_ring(envelope, 1);
    if (envelope.at_sender) return;
    envelope.payload = payloads_.store(payload);
    usage_.unexpected_bytes.set(payloads_.used_bytes());
    usage_.unexpected_peak_bytes.set(payloads_.peak_bytes());
  }

  /// Undoes `keep`, and copies the start of a stored payload to `into`.
  void release(const Envelope& envelope, ByteSpan into = {}) {
    --envelopes_;
    if (envelope.origin == Origin::ring) count_from_ring(envelope, -1);
    payloads_.take(envelope.payload, into);
    usage_.unexpected_bytes.set(payloads_.used_bytes());
    return_credit(envelope);
  }

  /// For a message that is never kept.
  void return_credit(const Envelope& envelope) {
    if (envelope.origin != Origin::agent) return;
    usage_.released_envelopes.add(1);
    return_payload_credit(stored_length(envelope));
  }
  /// For a payload that came with a send that waits, and so is never stored.
  void return_payload_credit(std::uint64_t length) {
    usage_.released_bytes.add(wire::charge_for(length));
  }

  void count_eager(std::uint64_t length) {
    usage_.eager_messages.add(1);
    usage_.eager_bytes.add(length);
  }

  /// The rank may keep as much from its rings as they can hold, for which the agent leaves room.
  void add_ring_allowance(std::uint64_t bytes) { ring_allowance_ += bytes; }
  [[nodiscard]] bool rings_have_room() const { return ring_bytes_ <= ring_allowance_; }

  [[nodiscard]] std::uint64_t envelopes() const { return envelopes_; }

 private:
  static std::uint64_t stored_length(const Envelope& envelope) {
    return envelope.at_sender ? 0 : envelope.length;
  }
  void count_from_ring(const Envelope& envelope, std::int64_t sign) {
    usage_.ring_envelopes.add(sign);
    ring_bytes_ += sign * std::max(wire::charge_for(stored_length(envelope)), cache_line_bytes);
  }

  wire::Usage& usage_;
  PayloadStore payloads_;
  std::uint64_t envelopes_ = 0;
  std::uint64_t ring_bytes_ = 0;
  std::uint64_t ring_allowance_ = 0;
};

}  // namespace orrery::core
