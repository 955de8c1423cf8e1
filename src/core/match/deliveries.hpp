// Gets a message's bytes to the receive that has matched it.
//
//                 bytes here                        pending
//   matched --+----------------> copied by the host -------> Matcher::copied
//             |                          ^
//             |  being collected         | offered
//             +----------------> awaits its PayloadNotice
//             |                          | otherwise
//             |  with the sender         v
//             +----------------> fetched by the agent, which completes the receive
//
// A buffer may go bad after its post, and must then take no message whose send has succeeded. So a
// match is only tentative if the payload may have been collected already. See wire::CollectionMark.
#pragma once

#include <absl/functional/function_ref.h>

#include "core/match/context_queues.hpp"
#include "core/match/hash_tables.hpp"
#include "core/match/kept_messages.hpp"
#include "wire/contexts.hpp"

namespace orrery::core {

/// A copy that the host has yet to make, or whose payload has yet to come.
struct PendingCopy {
  wire::CompletionReport report;
  Envelope envelope;
  std::uint64_t room = 0;  ///< The length of the buffer.
  // For a tentative one, where its message is: with a claim, or marked in a queue of a context.
  std::optional<wire::RequestId> claim;
  ContextQueues* queues = nullptr;
  UnexpectedQueue* queue = nullptr;
  bool is_abandoned = false;
  // For one whose message is lent, where its gap is, and what news has done to the message.
  ContextQueues* lender = nullptr;
  bool may_go_back = true;
  bool is_set_aside = false;  ///< If so, it has a second gap, among those that are set aside.
  bool is_follower = false;   ///< See Stalls.
  bool is_recalled = false;   ///< Whether it is a follower of a message that has gone back.
};

enum class Delivery : std::uint8_t {
  taken,      ///< The receive has used the message up.
  refused,    ///< It has ended without the message.
  tentative,  ///< Its copy is pending, and will decide between those two. See Stalls.
  lent,       ///< As `taken`, but its copy is pending, and gives the message back if that fails.
};

class Deliveries {
 public:
  Deliveries(MatcherOutput& output, wire::MatcherStatus& status, KeptMessages& messages)
      : output_(output), status_(status), messages_(messages) {}

  static wire::CompletionReport describe(const PostedReceive& receive, const Envelope& envelope,
                                         Incarnation sender) {
    return {.matched = 1,
            .request = receive.request,
            .peer = envelope.source,
            .address = receive.buffer.address,
            .incarnation = sender,
            .tag = envelope.tag,
            .length = envelope.length,
            .value = envelope.immediate};
  }
  /// Completes a probe, or a dropped receive that stands in for one.
  void show(const PostedReceive& peek, Context context, const Envelope& envelope,
            Incarnation sender);

  /// For a payload that is in hand. A message that `is_claimed` is never lent.
  Delivery copy(const PostedReceive& receive, Context context, const Envelope& envelope,
                Incarnation sender, ByteView payload, bool is_claimed = false);
  Delivery fetch(const PostedReceive& receive, Context context, const Envelope& envelope,
                 Incarnation sender);
  /// Either of those for a kept message, which is released if it is taken or lent.
  Delivery deliver(const PostedReceive& receive, Context context, const Envelope& envelope,
                   bool is_claimed = false);
  /// For a delivery that has ended as `lent`.
  void lend(wire::RequestId request, ContextQueues& lender);
  /// Whether the pattern accepts a lent message of that source that may yet be receivable again.
  [[nodiscard]] bool accepts_loan(Context context, const Pattern& pattern,
                                  wire::PeerId source) const;
  using LoanTest = absl::FunctionRef<bool(const PendingCopy&)>;
  /// The contexts of such loans, among those whose messages may go back.
  [[nodiscard]] reserve::Set<Context> lenders_of(LoanTest is_meant) const;
  /// Such messages would have been dropped, had they not been lent, so they must not go back.
  void write_off(LoanTest is_meant);
  /// For a lent message that has gone back.
  void recall_followers(const PendingCopy& leader);
  /// Meanwhile, copies are made by `MatcherHost::queue_copy`.
  void set_queues_copies(bool queues) { queues_copies_ = queues; }
  /// As `KeptMessages::orphan`, for all lent messages of the peer.
  void orphan_loans(wire::PeerId source);

  [[nodiscard]] bool is_pending(wire::RequestId request) const {
    return pending_.contains(request.value);
  }
  PendingCopy& pending(wire::RequestId request) { return pending_.at(request.value); }
  PendingCopy take_pending(wire::RequestId request);
  /// Completes a receive that has used up its message, and ends a send that waits for that.
  void conclude(const wire::CompletionReport& report, const Envelope& envelope);
  /// The same at the end of a copy that was pending.
  void end_copy(PendingCopy copy, bool succeeded) {
    if (!succeeded) copy.report.cause = Cause::bad_buffer;
    conclude(copy.report, copy.envelope);
  }

  /// For every such notice. False unless a receive has matched that message for good.
  bool apply(const wire::PayloadNotice& notice, ByteView payload);
  /// The part of that which concerns such a receive. It does nothing the second time.
  bool end_wait_for(const wire::PayloadNotice& notice, ByteView payload);
  /// Ends the tentative match that has waited for that notice, if there is one.
  std::optional<PendingCopy> take_undecided(const wire::PayloadNotice& notice);
  std::optional<PendingCopy> take_any_undecided(bool only_abandoned);
  /// Without them, a receive that would have to wait for one fails, and leaves its message.
  void set_has_notices(bool has) { has_notices_ = has; }
  [[nodiscard]] bool has_notices() const { return has_notices_; }
  /// For any request that is in no queue. The agent is told too.
  void abandon(wire::RequestId request);
  /// The agent takes no more commands.
  void note_leave() { has_left_ = true; }

 private:
  using Copy = MatcherHost::Copy;

  struct Awaited {
    wire::FetchCommand fetch;
    bool is_abandoned = false;
  };

  struct Loan {
    Context context;
    wire::PeerId source;
    Tag tag;
    wire::RequestId request;

    friend auto operator<=>(const Loan&, const Loan&) = default;
  };

  static Loan loan_of(const PendingCopy& copy) {
    return {copy.lender->context, copy.envelope.source, copy.envelope.tag, copy.report.request};
  }
  /// No other receive would get a collective's message, and its sender may exit during the copy.
  static bool is_revocable(Context context, const Envelope& envelope) {
    return !envelope.at_sender && context.value < wire::private_contexts;
  }
  Copy begin_copy(wire::CompletionReport& report, std::uint64_t room, const Envelope& envelope,
                  ByteView payload);
  void hand_over(const wire::FetchCommand& fetch);

  MatcherOutput& output_;
  wire::MatcherStatus& status_;
  KeptMessages& messages_;
  reserve::HashMap<std::uint32_t, PendingCopy> pending_;  ///< By request, like the next.
  reserve::HashMap<std::uint32_t, Awaited> awaited_;
  reserve::HashMap<MessageKey, wire::RequestId> awaiting_;
  reserve::HashMap<MessageKey, wire::RequestId> undecided_;  ///< These are among the pending.
  reserve::Set<Loan> loans_;  ///< So are these, while their messages may go back.
  /// For each CollectionMark, the `collected` notices that have come.
  std::array<std::uint32_t, wire::MatcherStatus::ticket_classes> notices_read_{};
  bool has_left_ = false;
  bool has_notices_ = true;
  bool queues_copies_ = false;
};

// Every small message takes these three, so they are inline.

inline Delivery Deliveries::copy(const PostedReceive& receive, Context context,
                                 const Envelope& envelope, Incarnation sender, ByteView payload,
                                 bool is_claimed) {
  wire::CompletionReport report = describe(receive, envelope, sender);
  const Copy outcome = begin_copy(report, receive.buffer.length, envelope, payload);
  if (outcome == Copy::bad_buffer) [[unlikely]] {
    output_.fail(receive.request, Cause::bad_buffer, envelope.source);
    return Delivery::refused;
  }
  if (outcome == Copy::done) conclude(report, envelope);
  if (outcome == Copy::done || !is_revocable(context, envelope)) return Delivery::taken;
  if (envelope.length <= wire::inline_limit && !is_claimed) {
    messages_.begin_loan(envelope, sender);
    return Delivery::lent;
  }
  output_.host.note_tentative(report.request);
  return Delivery::tentative;
}

inline void Deliveries::conclude(const wire::CompletionReport& report, const Envelope& envelope) {
  // One that has waited for its payload's collection is in the trace already.
  if (!envelope.collecting)
    output_.tracer.reached(wire::Milestone::matched, {}, report, envelope.proposal,
                           envelope.sequence);
  if (envelope.at_sender) {
    // A receive's buffer is none of the sender's business.
    const Cause cause = report.cause == Cause::bad_buffer ? Cause::cancelled : Cause::none;
    output_.submit(wire::ReleaseCommand{
        .cause = cause, .ticket = envelope.ticket(), .value = envelope.length});
  }
  output_.complete(report);
}

inline Deliveries::Copy Deliveries::begin_copy(wire::CompletionReport& report, std::uint64_t room,
                                               const Envelope& envelope, ByteView payload) {
  const std::size_t length = std::min(payload.size(), room);
  report.protocol = Protocol::eager;
  if (length < payload.size()) report.cause = Cause::truncated;
  Copy outcome = Copy::done;
  if (queues_copies_) [[unlikely]] {
    outcome = output_.host.queue_copy(report, payload, length);
  } else if (length > 0) {
    outcome = output_.host.copy_out(report, payload, length);
  }
  if (outcome == Copy::pending) [[unlikely]] {
    pending_[report.request.value] = {report, envelope, room};
  }
  return outcome;
}

}  // namespace orrery::core
