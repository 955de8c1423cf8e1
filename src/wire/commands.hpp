// What a rank asks of its agent: the records of the command ring, each led by its kind.
//
// A command with a `request` gets exactly one Completion for it, and only then may the rank use
// that number again. The agent takes commands in order, and ends a rank that sends a malformed one.
#pragma once

#include "wire/identity.hpp"

namespace orrery::wire {

using RequestId = Strong<struct RequestKind, std::uint32_t>;
/// Both sides index tables by request, so a rank takes the lowest numbers it can.
inline constexpr std::uint32_t request_limit = 1U << 21;

/// Payloads up to this size may ride in the rings, right after their record.
inline constexpr std::size_t inline_limit = 8 * kibibyte;

enum class CommandKind : std::uint8_t {
  send = 1,
  receive,
  receive_claimed,
  cancel,
  access,
  expose,
  withdraw,
  resolve,
  enroll,
  acknowledge,
  statistics,
  stop_receiving,
  leave,
  close_contexts,
  break_groups,
  // The matcher's own, which rank_protocol.hpp describes.
  fetch,
  collect,
  release,
  verdict,
  search,
  watch,
  drained,
  echo,
  credit,
  trace,
  pair,    ///< See pair_protocol.hpp.
  flush,   ///< The application's again.
  direct,  ///< See direct_protocol.hpp.
};

/// A message's place among those of a pair that has a direct connection.
struct DirectCount {
  std::uint32_t count = 0;      ///< 0 if it has none.
  std::uint16_t place = 0;      ///< The connection's.
  std::uint16_t is_repeat = 0;  ///< Whether it has been written to the connection.
};

/// `buffer` is the application's, or a copy of that in the send pool. It must stay as it is until
/// the completion, even if a copy of a tiny payload follows: a receiver may decline and ask again
/// later.
struct SendCommand {
  CommandKind kind = CommandKind::send;
  Protocol protocol{};
  std::uint8_t synchronous = 0;
  std::uint8_t buffered = 0;  ///< Only a flush would wait for its completion.
  RequestId request;
  PeerId peer;
  Context context;
  Tag tag;
  std::uint64_t immediate = 0;
  Extent buffer;
  DirectCount direct;
};

/// A flush has begun to wait for the `buffered` sends so far. It has no completion.
struct FlushCommand {
  CommandKind kind = CommandKind::flush;
  /// It is that of a leave, and is taking long. Later sends and accesses fail with `closed`, and
  /// peers are told that no more messages will come.
  std::uint8_t is_last = 0;
};

enum class ReceiveMode : std::uint8_t { take, peek, claim };

struct ReceiveCommand {
  CommandKind kind = CommandKind::receive;
  ReceiveMode mode{};
  std::uint16_t waits = 1;  ///< If not, it fails with `no_message` unless it matches at once.
  RequestId request;
  PeerId source;  ///< May be `any_peer`.
  Context context;
  Tag tag;
  std::uint64_t ignore = 0;
  Extent buffer;
};

/// Receives the message that a claim found. One that fails without taking the message leaves it
/// with the claim. The rank keeps the claim's number until it gives that as `request` too, which
/// ends the claim whatever the outcome. With an empty buffer, that discards the message.
struct ReceiveClaimedCommand {
  CommandKind kind = CommandKind::receive_claimed;
  std::array<std::uint8_t, 3> unused{};
  RequestId request;
  RequestId claim;
  std::uint32_t unused_too = 0;
  Extent buffer;
};

/// Ends a receive that has not matched, or such a send in one of MPI's contexts. Ignored if the
/// request has completed meanwhile.
struct CancelCommand {
  CommandKind kind = CommandKind::cancel;
  std::uint8_t abandon = 0;  ///< Also end a send that would wait for its receive, or a fetch.
  std::uint16_t unused = 0;
  RequestId request;
};

enum class AccessMode : std::uint8_t {
  read,
  write,
  fetch_add,
  swap,
  compare_swap,
  load,  ///< An atomic that changes nothing.
  /// As `fetch_add` and `swap`, but these two don't tell what they found.
  accumulate,
  store,
  /// Ends the private context in `key` at the target: its receives there, and all sends to it, fail
  /// with `group_broken` and the operand as their value. Unlike a message, it takes no envelope.
  close_context,
  /// Fails as a receive in that context would at the target, if it is closed there, or if the
  /// group whose fingerprint is the operand is broken there. With `expected`, see LastWordFrame.
  try_context,
};

/// A write's `buffer` may lie in the send pool, as a send's may.
/// For an atomic, `buffer.length` is the width and `buffer.address` is unused. The completion's
/// `value` is what it found.
struct AccessCommand {
  CommandKind kind = CommandKind::access;
  AccessMode mode{};
  std::uint16_t unused = 0;
  RequestId request;
  PeerId peer;
  std::uint32_t unused_too = 0;
  Key key;
  std::uint64_t offset = 0;
  Extent buffer;
  std::uint64_t operand = 0;
  std::uint64_t expected = 0;
};

/// The completion's `value` is the key.
struct ExposeCommand {
  CommandKind kind = CommandKind::expose;
  Access access{};
  std::uint16_t unused = 0;
  RequestId request;
  Extent memory;
};

struct WithdrawCommand {
  CommandKind kind = CommandKind::withdraw;
  std::array<std::uint8_t, 3> unused{};
  RequestId request;
  Key key;
};

/// The completion's `peer` is this agent's name for the address.
struct ResolveCommand {
  CommandKind kind = CommandKind::resolve;
  std::array<std::uint8_t, 3> unused{};
  RequestId request;
  EndpointAddress address;
};

enum class Enrolment : std::uint8_t {
  enroll,   ///< One more group of the context has `peer` as a member.
  dismiss,  ///< One fewer has. Receives that are waiting already keep it.
  watch,    ///< The loss of any member is to be noticed, as for a wildcard. `peer` is `any_peer`.
};

/// Says who the members of `context` are, whose loss fails the wildcard receives there. `any_peer`
/// stands for the job's ranks, who are also the members of a context in which nobody is enrolled.
struct EnrollCommand {
  CommandKind kind = CommandKind::enroll;
  Enrolment change{};
  std::uint16_t unused = 0;
  PeerId peer;
  Context context;
};

/// As AccessMode::close_context, for this endpoint itself. Nothing can refuse it.
struct CloseContextsCommand {
  CommandKind kind = CommandKind::close_contexts;
  std::array<std::uint8_t, 7> unused{};
  Context first;
  Context last;
  std::uint64_t value = 0;
};

/// A block of BrokenGroups. Their collectives' messages are refused from now on.
struct BreakGroupsCommand {
  CommandKind kind = CommandKind::break_groups;
  std::array<std::uint8_t, 3> unused{};
  std::uint32_t further_blocks = 0;
  std::uint64_t fingerprint = 0;
  Context first;
  Rank culprit;
  std::uint64_t contexts = 0;
};

/// An EchoNotice answers it.
struct AcknowledgeCommand {
  CommandKind kind = CommandKind::acknowledge;
  std::uint8_t give_up = 0;
  std::uint16_t further = 0;  ///< See `peers_of`.
  PeerId peer;
  std::uint32_t serial = 0;  ///< From the PeerReport.
};

/// Delivers a Statistics into `buffer`.
struct StatisticsCommand {
  CommandKind kind = CommandKind::statistics;
  std::array<std::uint8_t, 3> unused{};
  RequestId request;
  Extent buffer;
};

/// The first step of leaving. Sends to this endpoint fail from now on, so that two endpoints
/// that flush at each other can't wait for ever.
struct StopReceivingCommand {
  CommandKind kind = CommandKind::stop_receiving;
};

/// Completes after every other request of the endpoint, once nothing can touch its memory.
struct LeaveCommand {
  CommandKind kind = CommandKind::leave;
  /// The library flushes before it sends this command, and the 5 s of promise 4 cover both.
  std::uint8_t flush_failed = 0;
  std::uint16_t flush_ms = 0;
  RequestId request;
};

}  // namespace orrery::wire
