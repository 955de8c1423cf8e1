// What an agent tells a rank: the records of the report ring, each led by its kind.
#pragma once

#include "wire/frames.hpp"

namespace orrery::wire {

enum class ReportKind : std::uint8_t {
  completion = 1,
  peer,
  region,
  arrival,
  directive,
  pair,
  snapshot
};

struct CompletionReport {
  ReportKind kind = ReportKind::completion;
  Cause cause{};
  Protocol protocol{};
  std::uint8_t matched = 0;  ///< Whether a receive or probe had found its message.
  RequestId request;
  PeerId peer = any_peer;  ///< The other party, or the lost member that failed a wildcard.
  /// How many bytes follow this record, which the rank copies to `address`.
  std::uint32_t unplaced = 0;
  std::uint64_t address = 0;
  Incarnation incarnation;
  Tag tag;
  std::uint64_t length = 0;
  std::uint64_t value = 0;  ///< Immediate data, unless the command says otherwise.
};

/// Comes before the completions that the change fails.
struct PeerReport {
  ReportKind kind = ReportKind::peer;
  PeerChange change{};
  Cause cause{};
  std::uint8_t black_hole = 0;  ///< Not 0 if it is unreachable because large packets are dropped.
  PeerId peer;
  std::uint32_t serial = 0;
  std::uint32_t unused_too = 0;
  Incarnation incarnation;
};

/// Where a readable region of a rank of the same machine lies. It holds until the next PeerReport.
struct RegionReport {
  ReportKind kind = ReportKind::region;
  std::array<std::uint8_t, 7> unused{};
  PeerId owner;
  std::int32_t process = 0;
  Incarnation incarnation;
  Key key;
  std::uint64_t key_word = 0;  ///< As in the ExposeCommand.
  Extent memory;
};

/// A message for the rank's matcher. If the agent had room for its payload, that follows.
struct ArrivalReport {
  enum class Sender : std::uint8_t {
    finished,     ///< The send has succeeded, and the payload follows.
    waits,        ///< A payload that follows may go to a waiting receive, and is dropped otherwise.
    provisional,  ///< The same, and the envelope may not be kept. It needs a DecisionCommand.
  };

  ReportKind kind = ReportKind::arrival;
  Sender sender{};
  Protocol proposal{};
  std::uint8_t has_payload = 0;
  PeerId source;
  Context context;
  std::uint32_t sequence = 0;  ///< As in the SendCommand.
  Incarnation incarnation;
  Tag tag;
  std::uint64_t immediate = 0;
  std::uint64_t length = 0;
  Ticket ticket;
};

/// What the matcher must do about messages that it holds, and receives that wait for them.
enum class Directive : std::uint8_t {
  still_lost,       ///< The peer was lost already, and `cause` is the latest reason.
  superseded,       ///< The lost peer has a successor, so what it sent is dropped.
  left,             ///< The peer has left cleanly.
  leaver_replaced,  ///< The peer that left has a successor, whose PeerReport follows.
  /// The peer's machine has failed the sends whose tickets are past `value`. The matcher drops
  /// those that it has set aside, or wherever it has them.
  fence_set_aside,
  fence_all,
  hold_ended,      ///< The peer's machine starts over from its oldest message, or has none left.
  context_closed,  ///< As `AccessMode::close_context` says, with `value` for the errors.
  briefed,         ///< The reports so far have told of every loss from before the rank attached.
  searched,        ///< As the last SearchFrame of the peer's machine says, with `value`.
};

struct DirectiveReport {
  ReportKind kind = ReportKind::directive;
  Directive directive{};
  Cause cause{};
  std::uint8_t unused = 0;
  PeerId peer;
  Context context;
  std::uint32_t unused_too = 0;
  std::uint64_t value = 0;
};

/// Answers a PairCommand, to both ranks. A PairDescriptors packet has come on the socket before it,
/// unless `capacity` is 0, which is a refusal and goes to the sender alone.
struct PairReport {
  ReportKind kind = ReportKind::pair;
  std::uint8_t sends = 0;  ///< Whether this rank is the sender.
  std::uint8_t may_grow = 0;
  std::uint8_t unused = 0;
  PeerId peer;
  std::uint32_t capacity = 0;
  std::uint32_t offer_limit = 0;  ///< The longest message that may be offered, or 0 for no offers.
  Incarnation incarnation;        ///< The peer's.
};

/// Whether somebody else waits for the rank's answer to this report, or a deadline does.
inline bool is_urgent(ByteView report) {
  using Sender = ArrivalReport::Sender;
  switch (static_cast<ReportKind>(report.front())) {
    case ReportKind::arrival: return take<ArrivalReport>(report)->sender != Sender::finished;
    case ReportKind::peer:
    case ReportKind::snapshot: return true;
    default: return false;
  }
}

}  // namespace orrery::wire
