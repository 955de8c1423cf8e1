// What an agent tells `orrery status`: who is attached, and what they are waiting for.
#pragma once

#include <vector>

#include "base/outcome.hpp"
#include "wire/commands.hpp"
#include "wire/pace.hpp"

namespace orrery::wire {

/// The process behind an endpoint. An MPI rank's endpoints are not ranks of the job's table, so
/// the rank is whatever its launcher told it. It serves only to name the process to a person.
struct Owner {
  std::int32_t process = 0;  ///< 0 until one has attached.
  Rank rank = no_rank;
};

enum class Activity : std::uint8_t { send, receive, probe, read, write, atomic };

constexpr Activity activity_of(AccessMode mode) {
  if (mode == AccessMode::read) return Activity::read;
  return mode == AccessMode::write ? Activity::write : Activity::atomic;
}
constexpr Activity activity_of(ReceiveMode mode) {
  return mode == ReceiveMode::take ? Activity::receive : Activity::probe;
}

/// What must happen for an operation to go on. Only the first three are up to an application.
enum class Wait : std::uint8_t {
  message,        ///< A matching send.
  receive,        ///< A matching receive.
  envelope_room,  ///< The receiver is at `envelope_limit`.
  link,           ///< A connection to the peer's machine.
  turn,           ///< Room in a window that other operations share.
  answer,         ///< The peer's agent.
  bytes,
};

/// An unfinished operation, or the send behind a message that nothing has matched.
struct Pending {
  Activity activity{};
  Wait wait{};
  Protocol protocol{};
  std::uint8_t at_sender = 0;  ///< For a message: whether only its envelope is here.
  Slot slot;                   ///< Whose operation it is, or whom the message is for.
  std::uint16_t unused = 0;
  PeerId peer;
  Context context;
  Tag tag;
  std::uint64_t ignore = 0;
  std::uint64_t length = 0;
  std::uint64_t age_milliseconds = 0;
  std::uint64_t sequence = 0;  ///< The same at both ends of a transfer. 0 if there is none yet.
};

struct SnapshotEndpoint {
  Slot slot;
  Cause absence = Cause::none;  ///< Why it is not there, or not running.
  std::uint8_t holds_senders = 0;
  Owner owner;
  std::uint32_t operations = 0;  ///< Listed or not, like the next two.
  std::uint64_t messages = 0;
  std::uint64_t losses = 0;
  std::uint64_t unexpected_bytes = 0;
};

/// A peer that an endpoint has been told is lost.
struct SnapshotLoss {
  Slot slot;
  Cause cause{};
  std::uint8_t acknowledged = 0;
  PeerId peer;
  std::uint32_t returned = 0;
  std::uint32_t messages_set_aside = 0;
};

/// Another machine that this one has had business with.
struct SnapshotLink {
  AgentId agent_id;
  MachineId id;  ///< As this snapshot names it.
  std::uint16_t lost = 0;
  std::uint32_t unused = 0;
};

struct SnapshotHeader {
  AgentId agent_id;
  std::uint64_t unexpected_limit = 0;  ///< For each endpoint.
  std::uint64_t envelope_limit = 0;
  std::uint64_t pinned_limit = 0;
  Statistics statistics;
};

/// The lists of operations, messages and losses are cut short if they are long. Counts are exact.
struct Snapshot {
  SnapshotHeader header;
  std::vector<SnapshotEndpoint> endpoints;  ///< By slot.
  std::vector<SnapshotLink> links;
  std::vector<Pending> operations;
  std::vector<Pending> messages;  ///< Oldest first, within an endpoint's context.
  std::vector<SnapshotLoss> losses;
  Pace pace;

  [[nodiscard]] std::vector<std::byte> encode() const;
  /// Checks that every slot is that of an endpoint.
  static Outcome<Snapshot> decode(ByteView bytes);
};

}  // namespace orrery::wire
