// What the two ends of a pair ring and their agent say about it. The records travel in the command
// and report rings, in order with all others.
#pragma once

#include "wire/frames.hpp"
#include "wire/pair_ring.hpp"
#include "wire/reports.hpp"

namespace orrery::wire {

enum class PairRequest : std::uint8_t {
  ring,    ///< The sender asks for a ring, or a larger one. It gets `granted` or `refused`.
  wake,    ///< The sender has published a record in a ring that was armed, or in a segment.
  closed,  ///< The receiver has sealed the ring, or could not map it.
  copied,  ///< The receiver ends its part in a transfer. The agent moves any rest, and completes
           ///< it.
};

struct PairCommand {
  CommandKind kind = CommandKind::pair;
  PairRequest request{};
  std::uint16_t unused = 0;
  PeerId peer;
  /// For `ring`, the sender's count of its SendCommands to that peer. For `closed`, the ring's
  /// serial, and for `copied` the transfer's.
  std::uint64_t number = 0;
  std::uint64_t bytes = 0;  ///< For `ring` the capacity, and for `copied` how many are in place.
  RequestId receive;        ///< For `copied`.
  std::uint32_t also_unused = 0;
};

enum class PairEvent : std::uint8_t {
  // For the sender.
  granted,  ///< The new ring replaces any earlier one.
  refused,
  closed,
  push,  ///< A transfer begins. The send's bytes are to be written into the ring.
  halt,  ///< The other end has no more part in that transfer. A receiver may get this too.
  // For the receiver.
  opened,    ///< The new ring replaces any earlier one, which is to be sealed.
  crowded,   ///< That peer's ring can't grow unless an idle one of over that capacity goes.
  pull,      ///< A transfer begins. The receive's bytes are to be taken from the ring.
  admitted,  ///< All the sender's messages up to that count have been passed on, or have failed.
  woken,
  revoked,  ///< The ring is to be sealed.
};

struct PairNotice {
  ReportKind kind = ReportKind::pair;
  PairEvent event{};
  std::uint16_t unused = 0;
  PeerId peer;
  std::uint32_t capacity = 0;
  std::uint32_t stamp = 0;   ///< The time, in the units of `core::Stamp`.
  std::uint64_t number = 0;  ///< For `admitted` the count, and otherwise the serial.
  Incarnation incarnation;   ///< The peer's, for a new ring.
  // For `push` and `pull`, this end's request, and the part of its buffer that is to be copied.
  Extent buffer;
  RequestId request;
  std::uint32_t also_unused = 0;

  [[nodiscard]] bool is_for_sender() const { return event < PairEvent::opened; }
};

/// The agent sends this on the endpoint's socket ahead of each `granted` or `opened`. With it comes
/// the ring's memory, and for the sender also the receiver's channel, which shows its death. The
/// receiver also gets the sender's send pool.
struct PairPacket {
  std::uint64_t serial = 0;
};

enum class PairStep : std::uint8_t {
  // To the receiver's engine.
  ask,    ///< It answers with `granted` or `refused`.
  admit,  ///< So many of the sender's messages have been passed on, or have failed.
  wake,
  // To the sender's.
  granted,
  refused,
  closed,
  // About a long message that the receiver has been told to take from the ring.
  push,
  halt,
  decline,  ///< It answers a `push` in which the sender takes no part.
};

/// Between two engines of one agent, about a ring from an endpoint of one to an endpoint of the
/// other.
struct PairFrame {
  FrameKind kind = FrameKind::pair;
  PairStep step{};
  Slot sender;
  Slot receiver;
  std::uint16_t unused = 0;
  std::uint64_t number = 0;  ///< The count for `admit`, and else the ring's or transfer's serial.
  std::uint64_t bytes = 0;   ///< The capacity for `ask` and `granted`, and the length for `push`.
  SequenceNumber sequence;   ///< The message's, for `push`.
  Incarnation of_sender;
  Incarnation of_receiver;  ///< For `granted`.
};

static_assert(Plain<PairFrame> && Plain<PairCommand> && Plain<PairNotice>);

}  // namespace orrery::wire
