// A direct connection carries small messages between two endpoints of different machines, past
// their agents. This file has what the endpoints say on it, and what they and the agents say of it.
//
// Each direction counts its messages. One that is in doubt is repeated through the agents, with its
// count, and a mark in the receiver's shared memory decides which of the two copies is delivered.
// docs/wire.md tells how the records fit together.
#pragma once

#include <atomic>

#include "wire/commands.hpp"
#include "wire/frames.hpp"
#include "wire/reports.hpp"

namespace orrery::wire {

/// An endpoint has this many places for connections, whatever the size of the job.
inline constexpr std::size_t direct_limit = 32;
inline constexpr std::uint32_t direct_payload_limit = 512 * kibibyte;

/// Names a message among all that the direct connections between two agents carry.
struct DirectNumber {
  std::uint32_t connection = 0;  ///< 0 if the message has no number.
  std::uint32_t count = 0;

  /// What a matcher files the message under. No position of a control stream is as high.
  [[nodiscard]] constexpr SequenceNumber sequence() const {
    return {std::uint64_t{1} << 63 | std::uint64_t{connection} << 32 | count};
  }
};

/// A message that has come directly counts as older than all of the control stream.
constexpr SequenceNumber stream_position_of(SequenceNumber sequence) {
  return sequence < DirectNumber{}.sequence() ? sequence : SequenceNumber{};
}

/// A count in the memory that an endpoint shares with its agent. The endpoint raises it before it
/// acts, so an agent that seals it knows exactly what the endpoint has done, and will ever do.
class DirectMark {
 public:
  static constexpr std::uint32_t sealed = 1U << 31;

  /// False if it is sealed, or the other side has raised it.
  bool try_to_raise(std::uint32_t from, std::uint32_t to) {
    return word_.compare_exchange_strong(from, to);
  }
  [[nodiscard]] std::uint32_t count() const { return word_.load() & ~sealed; }
  /// Returns the final count.
  std::uint32_t seal() { return word_.fetch_or(sealed) & ~sealed; }
  void reset() { word_.store(0); }

 private:
  std::atomic<std::uint32_t> word_;
};

struct DirectMarks {
  DirectMark taken;      ///< The last incoming message that the endpoint or its agent has taken.
  DirectMark confirmed;  ///< The last outgoing one whose send the endpoint has let succeed.
};

/// The latest sends that an endpoint has given to one connection, in the memory that it shares
/// with its agent. An entry stays as it is until its send has been confirmed or has completed.
class KeptSends {
 public:
  static constexpr std::size_t capacity = 256;

  /// For the endpoint, before it writes the message.
  void add(const SendCommand& command) {
    commands_[command.direct.count % capacity] = command;
    last_.store(command.direct.count, std::memory_order_release);
  }

  // For the agent, which trusts an entry no more than a command.
  [[nodiscard]] std::uint32_t last() const { return last_.load(std::memory_order_acquire); }
  [[nodiscard]] std::optional<SendCommand> find(std::uint32_t count) const {
    if (count > last()) return std::nullopt;
    const SendCommand command = commands_[count % capacity];
    return command.direct.count == count ? std::optional{command} : std::nullopt;
  }
  void reset() {
    last_.store(0);
    commands_.fill({});
  }

 private:
  std::atomic<std::uint32_t> last_;
  std::array<SendCommand, capacity> commands_;
};

using KeptSendsByPlace = std::array<KeptSends, direct_limit>;

// Between the endpoints.

enum class DirectKind : std::uint16_t {
  message,
  synchronous,  ///< A message that only a waiting receive may take.
  read,         ///< These two are as in a pair ring.
  data,
};

/// Followed by `length` bytes.
struct DirectRecord {
  std::uint32_t checksum = 0;  ///< Of the rest of this structure.
  std::uint32_t payload_checksum = 0;
  std::uint32_t count = 0;         ///< The message's, or 0 if the record carries none.
  std::uint32_t acknowledged = 0;  ///< The speaker's matcher has every message up to this count.
  std::uint32_t declined = 0;      ///< The last message that the speaker wants through the agents.
  std::uint16_t wants_answer = 0;  ///< If 0, the acknowledgement may wait for a reply or a tick.
  DirectKind kind{};
  std::uint32_t length = 0;
  Context context;
  Tag tag;
  std::uint64_t immediate = 0;
};

// Between the agents.

enum class DirectStep : std::uint8_t {
  offer,    ///< Answered by `accept` or `close`.
  accept,   ///< The hearer is to dial.
  message,  ///< The next envelope of the stream has this count.
  close,    ///< The speaker's end has taken all up to `count`, and takes no more directly.
  died,     ///< The same, for an endpoint that has died. What it has written may still be taken.
  /// No `message` follows. The speaker's sends up to `count` have succeeded, and the hearer drops
  /// any later one that has come directly. A roster repeats it, unless it was acknowledged.
  fence,
};

struct DirectFrame {
  FrameKind kind = FrameKind::direct;
  DirectStep step{};
  /// These three are for `offer`, and as in an EnvelopeFrame.
  Slot source;
  Slot target;
  Life life;
  /// Chosen by the agent that offers. It is odd if that has the lower incarnation.
  std::uint32_t connection = 0;
  std::uint32_t count = 0;
  // These two are for `close`.
  std::uint32_t passed = 0;     ///< The last message that the speaker has passed on.
  std::uint32_t confirmed = 0;  ///< The last of its endpoint's whose send has succeeded so far.
};

// Between an endpoint and its agent.

enum class DirectRequest : std::uint8_t {
  connect,  ///< It has no answer unless it succeeds.
  closed,   ///< The endpoint has repeated all that was in doubt, and has done with the place.
};

struct DirectCommand {
  CommandKind kind = CommandKind::direct;
  DirectRequest request{};
  std::uint16_t place = 0;  ///< For `closed`.
  PeerId peer;              ///< For `connect`.
};

enum class DirectEvent : std::uint8_t {
  opened,  ///< The socket has been sent ahead, in a PairPacket with the serial.
  passed,  ///< The arrival just before this notice had that count.
  closed,
};

struct DirectNotice {
  ReportKind kind = ReportKind::direct;
  DirectEvent event{};
  std::uint16_t place = 0;
  std::uint32_t count = 0;  ///< Of the last message that the agent has passed on.
  // The rest is for `opened`.
  PeerId peer;
  /// What the agent has set aside in the endpoint's budgets, for all its direct connections.
  std::uint32_t capacity = 0;
  Incarnation incarnation;
  std::uint64_t serial = 0;
  Duration round_trip{};
  std::uint32_t connection = 0;
  /// What the checksums of records start from, which differs for each connection and direction.
  std::uint32_t outgoing_seed = 0;
  std::uint32_t incoming_seed = 0;
  std::uint32_t unused = 0;
};

static_assert(Plain<DirectRecord> && Plain<DirectFrame> && Plain<DirectCommand> &&
              Plain<DirectNotice>);

}  // namespace orrery::wire
