// What a receive asks for, and what a message offers.
#pragma once

#include "base/pool.hpp"
#include "wire/rank_protocol.hpp"

namespace orrery::core {

struct Pattern;

/// Which parts of an envelope a receive looks at. Among receives of one shape, matching is plain
/// equality, which a hash table can answer.
struct Shape {
  std::uint64_t ignore = 0;
  bool any_source = false;

  [[nodiscard]] std::uint32_t hash(wire::PeerId source, Tag tag) const {
    const std::uint64_t sender = any_source ? 0 : source.packed();
    const __uint128_t product =
        static_cast<__uint128_t>(((tag.value | ignore) + sender * 0x9e3779b97f4a7c15) ^
                                 0x5bd1e995) *
        0xd6e8feb86659fd93;
    const auto folded = static_cast<std::uint64_t>(product >> 64 ^ product);
    return static_cast<std::uint32_t>(folded * 0x9e3779b97f4a7c15 >> 32);
  }
  [[nodiscard]] Pattern pattern_for(wire::PeerId source, Tag tag) const;
  [[nodiscard]] Shape with_source() const { return {ignore, false}; }
  [[nodiscard]] Shape without_source() const { return {ignore, true}; }
  friend bool operator==(const Shape&, const Shape&) = default;
};

struct Pattern {
  wire::PeerId source;
  Tag tag;
  std::uint64_t ignore = 0;

  [[nodiscard]] bool any_source() const { return source == wire::any_peer; }
  [[nodiscard]] Shape shape() const { return {ignore, any_source()}; }
  [[nodiscard]] std::uint32_t hash() const { return shape().hash(source, tag); }
  [[nodiscard]] bool accepts(wire::PeerId sender, Tag offered) const {
    return ((offered.value ^ tag.value) & ~ignore) == 0 && (any_source() || source == sender);
  }
  friend bool operator==(const Pattern&, const Pattern&) = default;
};

/// The one pattern of this shape that accepts such a message, give or take ignored bits.
inline Pattern Shape::pattern_for(wire::PeerId source, Tag tag) const {
  return {any_source ? wire::any_peer : source, tag, ignore};
}

/// Names a message that lacks its payload.
using MessageKey = std::pair<std::uint32_t, std::uint64_t>;
inline MessageKey key_of(const wire::Ticket& ticket) {
  return {ticket.source.packed(), ticket.sequence.value};
}

/// A message that has arrived, whether or not its payload has.
struct Envelope {
  static constexpr int length_bits = 57;

  Tag tag;
  std::uint64_t immediate = 0;
  std::uint64_t length : length_bits = 0;
  Protocol proposal : 2 {};
  bool at_sender : 1 = false;    ///< Whether the payload has yet to be fetched.
  bool collectable : 1 = false;  ///< Whether that is done without waiting for a receive.
  bool collecting : 1 = false;   ///< Whether a PayloadNotice is due.
  /// Whether it is a pick that a claim holds. The limit on requests bounds those, and they take
  /// nobody's room.
  bool is_past_cap : 1 = false;
  /// Whether its sender has left cleanly and `source` now names a successor. No loss affects such a
  /// message. Nobody would answer to its sequence number, so that field holds the sender's
  /// incarnation.
  bool orphaned : 1 = false;
  wire::SequenceNumber sequence;
  wire::PeerId source;
  /// Its place in the PayloadStore, or else the proof of its ticket.
  PoolIndex payload = no_index;

  [[nodiscard]] wire::Ticket ticket() const { return {source, payload, sequence}; }

  void orphan(Incarnation sender) {
    orphaned = true;
    sequence = {sender.value};
  }
  [[nodiscard]] Incarnation sender_of_orphan() const { return {sequence.value}; }
};
static_assert(sizeof(Envelope) == 40, "with its indexes, an envelope has a budget of 96 bytes");

}  // namespace orrery::core
