// The commands with which a rank's matcher answers the messages that its agent has passed on. The
// application never asks for one of these. They share the command ring with those of commands.hpp.
#pragma once

#include "wire/frames.hpp"
#include "wire/trace.hpp"

namespace orrery::wire {

/// A send that waits for its receiver, as an ArrivalReport named it.
struct WaitingSend {
  PeerId source;
  Context context;
  Incarnation incarnation;
  Ticket ticket;
};

/// Fetches the payload of a matched message into `buffer`, and completes the receive.
struct PullCommand {
  CommandKind kind = CommandKind::pull;
  Protocol proposal{};
  std::uint16_t unused = 0;
  RequestId request;
  WaitingSend send;
  Tag tag;
  std::uint64_t immediate = 0;
  std::uint64_t length = 0;  ///< Of the message.
  Extent buffer;
};

/// A hint that no receive waits for this message, so an idle link may carry its start.
struct PrefetchCommand {
  /// The matcher says nothing of shorter messages.
  static constexpr std::uint64_t least_length = 512 * kibibyte;

  CommandKind kind = CommandKind::prefetch;
  std::array<std::uint8_t, 7> unused{};
  WaitingSend send;
  std::uint64_t length = 0;
};

/// Ends a send without a pull: either its payload came with it and was delivered, or it is refused.
struct FinishCommand {
  CommandKind kind = CommandKind::finish;
  Cause cause{};
  std::array<std::uint8_t, 6> unused{};
  WaitingSend send;
  std::uint64_t value = 0;  ///< For `group_broken`.
};

/// Is about the oldest provisional arrival that has had none.
struct DecisionCommand {
  CommandKind kind = CommandKind::decision;
  Decision decision{};
};

/// Asks a machine that holds envelopes back to start over, or to forget what was wanted of it.
struct InvitationCommand {
  CommandKind kind = CommandKind::invitation;
  Invitation invitation{};
  MachineId machine;
};

/// Tells a machine that holds envelopes back what a receive waits for.
struct WantCommand {
  CommandKind kind = CommandKind::want;
  std::uint8_t unused = 0;
  MachineId machine;
  std::uint32_t padding = 0;
  Want want;
};

/// A receive waits for an endpoint of that machine, so the agent must notice if it is lost.
struct WatchCommand {
  CommandKind kind = CommandKind::watch;
  std::uint8_t unused = 0;
  MachineId machine;
};

/// Asks for a ring to another endpoint of this machine. The sender has stopped using any earlier
/// one. A PairReport answers.
struct PairCommand {
  CommandKind kind = CommandKind::pair;
  std::uint8_t larger = 0;  ///< Whether the last ring was too small.
  Slot receiver;
};

/// Its time is by the machine's steady clock.
struct TraceCommand {
  CommandKind kind = CommandKind::trace;
  std::array<std::uint8_t, 7> unused{};
  TraceEvent event;
};

}  // namespace orrery::wire
