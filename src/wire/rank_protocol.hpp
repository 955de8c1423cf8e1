// What a rank's matcher and its agent say to each other. Notices share the report ring with
// completions, and the matcher's commands share the command ring with the application's, so each
// direction has one order. Peers go by the names that the rank knows them by.
//
// The agent decides what is admitted and who is lost, and never waits for the matcher. The matcher
// decides which receive gets which message. docs/wire.md tells how the records fit together.
#pragma once

#include <atomic>

#include "wire/blame.hpp"
#include "wire/collection_mark.hpp"
#include "wire/direct_protocol.hpp"
#include "wire/frames.hpp"
#include "wire/reports.hpp"

namespace orrery::wire {

/// Whether a record of the report ring is for the matcher.
constexpr bool is_notice(ByteView record) {
  return static_cast<ReportKind>(record.front()) >= ReportKind::arrival;
}

/// What a payload counts for in its receiver's budget.
constexpr std::uint64_t charge_for(std::uint64_t length) {
  return round_up(length, 64);
}

/// The part of that budget which new messages leave free while the matcher reads ahead.
constexpr std::uint64_t read_ahead_share(std::uint64_t budget_bytes) {
  return budget_bytes / 8;
}

/// Names a send that waits for its receiver.
struct Ticket {
  PeerId source;
  /// The agent's keyed hash of the rest, of the receiver, and of the link's epoch. So the agent
  /// keeps nothing for such a send, and yet refuses a ticket that is stale or another rank's.
  std::uint32_t proof = 0;
  SequenceNumber sequence;
};

/// The matcher writes this in shared memory, and the agent reads it when it runs short of credit,
/// and at its ticks. The agent charges each message that it passes on, and these counts return the
/// credit. A message that is kept without having been charged lowers them, and they may wrap round.
struct MatcherStatus {
  static constexpr std::size_t machine_classes = 64;
  static constexpr std::size_t class_of(MachineId machine) {
    return machine.value % machine_classes;
  }
  static constexpr std::uint64_t bit_of(MachineId machine) {
    return std::uint64_t{1} << class_of(machine);
  }
  static constexpr std::size_t ticket_classes = 256;
  static std::size_t class_of(const Ticket& ticket) {
    return (ticket.sequence.value + ticket.source.packed()) * 0x9e3779b97f4a7c15 >> 56;
  }

  std::atomic<std::uint64_t> envelopes_read;
  std::atomic<std::uint64_t> envelopes_freed;
  std::atomic<std::uint64_t> bytes_freed;
  /// Unless it is 0, the rank has memory for little more than what is on its way, and the agent
  /// treats it as being at the cap on envelopes.
  std::atomic<std::uint64_t> lacks_memory;
  /// Unless it is 0, many short payloads are left with their senders. See `core::ReadAhead`.
  std::atomic<std::uint64_t> reads_ahead;
  /// Has the bit of each machine from which some waiting receive accepts messages.
  std::atomic<std::uint64_t> awaited_machines;
  /// Of the payloads that are kept. These two only serve the statistics.
  std::atomic<std::uint64_t> kept_bytes;
  std::atomic<std::uint64_t> peak_bytes;
  /// What has come through pair rings, also for the statistics.
  std::atomic<std::uint64_t> pair_messages;
  std::atomic<std::uint64_t> pair_bytes;
  std::atomic<std::uint64_t> pair_notices_read;  ///< Of those for a receiver.
  /// By the class of their senders' machines, counts the payloads that have found no receive. A
  /// sender that hears of those lets other messages pass them.
  alignas(cache_line_bytes) std::array<std::atomic<std::uint16_t>, machine_classes> unawaited;
  /// Has the bit of each machine for which a probe has missed or a receive was cancelled. The agent
  /// clears it at each tick.
  mutable std::atomic<std::uint64_t> polled_machines;
  /// By place. These are written by the agent too.
  mutable std::array<DirectMarks, direct_limit> direct_marks;
  mutable std::array<CollectionMark, ticket_classes> collection_marks;  ///< Likewise.
};

// From the agent to the matcher.

/// A message, which either all or none of its bytes follow.
struct Arrival {
  ReportKind kind = ReportKind::arrival;
  Protocol proposal = Protocol::eager;
  std::uint8_t repeats = 0;  ///< As in an EnvelopeFrame.
  /// The send has yet to succeed, and only a FetchCommand or a ReleaseCommand ends it. A payload
  /// that comes with it is only for a receive that is waiting.
  std::uint8_t sender_waits = 0;
  /// The payload may be collected without a receive.
  std::uint8_t collectable = 0;
  /// The agent has set about that, and exactly one PayloadNotice will follow.
  std::uint8_t collecting = 0;
  /// A search has picked it from among messages that are held back. It needs a VerdictCommand.
  std::uint8_t is_pick = 0;
  /// The agent has charged its payload, and its envelope unless it is a pick. It is 0 for a message
  /// that has come straight from another rank.
  std::uint8_t is_charged = 0;
  Context context;
  std::uint32_t stamp = 0;  ///< When it arrived, in the units of `core::Stamp`.
  Ticket ticket;            ///< Its proof is 0 unless the sender waits.
  Incarnation incarnation;
  Tag tag;
  std::uint64_t immediate = 0;
  std::uint64_t length = 0;
};

enum class Collection : std::uint8_t {
  collected,    ///< The payload follows, and its send has succeeded.
  uncollected,  ///< The payload stays with its sender.
  fetching,     ///< The agent has accepted a conditional FetchCommand, and completes that receive.
  offered,      ///< The payload follows for the receive that has matched. A release ends its send.
};

/// Ends the collection of a payload.
struct PayloadNotice {
  ReportKind kind = ReportKind::payload;
  Collection outcome{};
  std::uint16_t unused = 0;
  Context context;
  Ticket ticket;
};

/// The sender takes a message back, unless it has matched.
struct RecallNotice {
  ReportKind kind = ReportKind::recall;
  std::array<std::uint8_t, 3> unused{};
  Context context;
  Ticket ticket;
};

/// A pair of these encloses all that one round of the agent has to say about peers, the PeerReports
/// included. The matcher starts no receive in between, so none sees half of a change. It
/// starts out within such a pair, which the agent ends once it has briefed the endpoint.
struct NewsNotice {
  ReportKind kind = ReportKind::news;
  std::uint8_t begins = 0;
};

/// How to treat a peer from now on. It replaces the last such notice, so the matcher keeps no state
/// machine that could disagree with the agent's. A peer that has had none is in good standing.
struct StandingNotice {
  ReportKind kind = ReportKind::standing;
  /// Unless it is `none`, a receive that names the peer and finds no message fails with it.
  Cause obstacle{};
  /// Unless it is `none`, wildcard receives fail with it wherever the peer is a member.
  Cause loss{};
  /// Unless it is `none`, the peer's messages are set aside, and their claims fail with it.
  Cause quarantine{};
  PeerId peer;
  MachineId machine;  ///< The one whose stream carries its messages.
  std::uint8_t is_rank = 0;
  /// The application must not hear of this yet, because a store of the peer has yet to land. The
  /// receives that it would fail go on waiting.
  std::uint8_t is_withheld = 0;
  /// The application has long ignored the peer's return, so wildcards that accept a message which
  /// is set aside fail with `peer_returned`.
  std::uint8_t is_neglected = 0;
  /// It answers an acknowledgement, which makes the orphans that were set aside receivable.
  std::uint8_t frees_orphans = 0;
  std::uint8_t has_left = 0;
  /// The name is free, and may come to mean another peer.
  std::uint8_t is_forgotten = 0;
  /// It is amid its leave, and has made its last send. That is an obstacle only once the matcher
  /// has asked with `WatchCommand::is_in_vain`, and never to a receive whose message is held back.
  std::uint8_t is_done_sending = 0;
  std::uint8_t unused = 0;
  /// See `peers_of`. Several peers are in quarantine, or else in good standing.
  std::uint16_t further = 0;

  friend bool operator==(const StandingNotice&, const StandingNotice&) = default;
};

enum class Discarded : std::uint8_t {
  set_aside,
  waiting,  ///< Those of them whose payloads are with the sender.
  all,
  direct,  ///< Those that have come directly, wherever they are. The range is of DirectNumbers.
};

/// Drops the peer's messages with sequence numbers in a range, except its orphans.
struct DiscardNotice {
  ReportKind kind = ReportKind::discard;
  Discarded which{};
  Cause cause{};  ///< For the sends that wait.
  std::uint8_t unused = 0;
  PeerId peer;
  SequenceNumber first;
  SequenceNumber last{UINT64_MAX};
  std::uint16_t further = 0;  ///< See `peers_of`.
  std::array<std::uint8_t, 6> unused_too{};
};

/// The peer has left, and its name is about to pass to a successor. Its messages become orphans:
/// they stay receivable whatever happens to that successor.
struct OrphanNotice {
  ReportKind kind = ReportKind::orphan;
  std::array<std::uint8_t, 3> unused{};
  PeerId peer;
};

/// The peer will never finish the collectives that it has begun. The matcher closes each private
/// context in which a message of the peer, up to `last`, is set aside.
struct InterruptionNotice {
  ReportKind kind = ReportKind::interruption;
  std::uint8_t by_leave = 0;  ///< If so, its orphans count instead, wherever they are.
  std::uint16_t further = 0;  ///< See `peers_of`.
  PeerId peer;
  SequenceNumber last;
  std::uint64_t job = 0;          ///< The peer's.
  MachineId machine;              ///< Its number in that job.
  std::uint16_t own_absence = 0;  ///< As in a PeerReport.
  Digest witness;

  [[nodiscard]] constexpr Blame blame() const {
    return {own_absence != 0 ? witness : digest_of(job, {machine, peer.slot}), witness};
  }
};

/// Another endpoint has closed a private context here. See AccessMode::close_context.
struct ClosedNotice {
  ReportKind kind = ReportKind::closed;
  std::array<std::uint8_t, 3> unused{};
  Context context;
  std::uint64_t value = 0;
};

/// The matcher may send this many SearchCommands for a machine at first, and half as many more for
/// each `SearchEvent::room`.
inline constexpr std::uint32_t search_window = 2048;

enum class SearchEvent : std::uint8_t {
  begin,    ///< The machine holds messages back, and is to be told what the receives wait for.
  pass,     ///< As in a PassFrame.
  again,    ///< The machine has forgotten its searches.
  stray,    ///< The agent has refused a pick, whose receive might now take a later one.
  refusal,  ///< The agent has sent back a message that came for the first time.
  room,     ///< Earlier searches have left the stream.
  end,
};

struct SearchNotice {
  ReportKind kind = ReportKind::search;
  SearchEvent event{};
  MachineId machine;
  std::uint32_t is_complete = 0;
  /// For `begin`, the number that this search's commands quote. For `pass`, the series.
  std::uint64_t number = 0;
  std::uint64_t covers = 0;
};

/// Answers an EchoCommand or an AcknowledgeCommand.
struct EchoNotice {
  ReportKind kind = ReportKind::echo;
  std::uint8_t at_tick = 0;
  std::uint8_t at_cap = 0;  ///< Senders are held back, and there is no room for their envelopes.
  std::array<std::uint8_t, 3> unused{};
  std::uint16_t further = 0;  ///< That of the AcknowledgeCommand, which counts as so many more.
  std::uint64_t envelopes_freed = 0;  ///< The count that this judgement rests on.
};

/// Senders wait for credit. It asks for one CreditCommand once so much more has been freed.
struct CreditNotice {
  ReportKind kind = ReportKind::credit;
  std::array<std::uint8_t, 7> unused{};
  /// Marks for the counts of the MatcherStatus, of which any one will do.
  std::uint64_t envelopes_read = 0;
  std::uint64_t envelopes_freed = 0;
  std::uint64_t bytes_freed = 0;
};

// From the matcher to the agent.

enum class FetchCondition : std::uint8_t {
  always,
  /// These two are for a payload that is being collected. If the condition fails, the agent ignores
  /// the command, and the request stays with the matcher.
  unless_asked_for,
  unless_answered,
};

/// Hands a receive that has matched over to the agent, which fetches the payload and completes it.
struct FetchCommand {
  CommandKind kind = CommandKind::fetch;
  Protocol proposal{};
  FetchCondition condition{};
  std::uint8_t unused = 0;
  RequestId request;
  Ticket ticket;
  Context context;
  /// A thread of the application has made the match, and so may be there to copy the bytes too.
  std::uint32_t is_attended = 0;
  Incarnation incarnation;
  Tag tag;
  std::uint64_t immediate = 0;
  std::uint64_t length = 0;  ///< Of the message.
  Extent buffer;

  /// The receive's completion if all goes well, without its protocol.
  [[nodiscard]] CompletionReport report() const {
    return {.cause = buffer.length < length ? Cause::truncated : Cause::none,
            .matched = 1,
            .request = request,
            .peer = ticket.source,
            .address = buffer.address,
            .incarnation = incarnation,
            .tag = tag,
            .length = length,
            .value = immediate};
  }
};

/// Asks for a collectable payload without a receive. Exactly one PayloadNotice answers.
struct CollectCommand {
  CommandKind kind = CommandKind::collect;
  /// It ends the collection that is under way instead, if there still is one.
  std::uint8_t calls_off = 0;
  std::uint16_t unused = 0;
  Context context;
  Ticket ticket;
  std::uint64_t length = 0;
};

/// Ends a send that waits. Without a cause, the payload that came with it has been delivered.
struct ReleaseCommand {
  CommandKind kind = CommandKind::release;
  Cause cause{};
  std::array<std::uint8_t, 6> unused{};
  Ticket ticket;
  std::uint64_t value = 0;  ///< The blame for `group_broken`, or the length that was delivered.
};

/// Says whether a pick stays here or goes back. It comes before any other command with its ticket,
/// except that a ReleaseCommand needs none.
struct VerdictCommand {
  CommandKind kind = CommandKind::verdict;
  std::uint8_t is_taken = 0;
  std::array<std::uint8_t, 6> unused{};
  Ticket ticket;
};

/// The agent passes the frame on, unless the search with that number has ended.
struct SearchCommand {
  CommandKind kind = CommandKind::search;
  std::uint8_t unused = 0;
  MachineId machine;
  std::uint32_t number = 0;
  SearchFrame frame;
};

/// A receive waits for the peer. The agent takes a lease on its machine, and tells of its leave.
struct WatchCommand {
  CommandKind kind = CommandKind::watch;
  /// The peer is done sending, and has nothing for that receive. From the answer on, it has left
  /// for this endpoint, which hears of its loss only after a DrainedCommand.
  std::uint8_t is_in_vain = 0;
  std::array<std::uint8_t, 2> unused{};
  PeerId peer;
};

/// Nothing is left to receive of a leaver, so its name may be used again, or its loss be told.
struct DrainedCommand {
  CommandKind kind = CommandKind::drained;
  std::array<std::uint8_t, 3> unused{};
  PeerId peer;
};

/// Asks for an EchoNotice behind the effects of all earlier commands, or at the agent's next tick.
struct EchoCommand {
  CommandKind kind = CommandKind::echo;
  std::uint8_t at_tick = 0;
};

/// Answers a CreditNotice.
struct CreditCommand {
  CommandKind kind = CommandKind::credit;
};

}  // namespace orrery::wire
