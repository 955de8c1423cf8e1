// Ends the copies that the host has left pending, and matches what had to wait for them.
//
// A buffer may have gone bad since its post, and must then take no long message whose send has
// succeeded. So such a copy is tentative: the message stays in its queue, and nothing else matches
// in that context until the outcome is known. So is the match of a message whose payload may have
// been collected, until its notice. Losses, leaves and drops do not wait. A cancel does if its
// receive accepts a message that is here.
//
// A short message is only lent to its receive, and its context goes on matching. That stalls too
// once a receive that accepts the lent message would take another one of the same sender.
//
//             a long copy is pending              Matcher::copied
//   matching ------------------------> stalled ------------------> catching up --> matching
//                                         ^---- another is pending ----+
#pragma once

#include "core/match/peer_news.hpp"

namespace orrery::core {

class Stalls {
 public:
  Stalls(MatcherParts parts, Arrivals& arrivals, PeerNews& news)
      : parts_(parts), arrivals_(arrivals), news_(news) {}

  /// As `Matcher::copied`.
  void copied(wire::RequestId request, bool succeeded, ByteView payload);
  /// For a receive that has waited for the end of its payload's collection.
  void match_again(const PendingCopy& copy);
  /// For the receives that had to wait for news which was withheld.
  void retry();
  /// Comes before the source's messages cease to be receivable, or with `any_peer` all messages.
  /// Those that have only waited for a loan still get their receives.
  void write_off_loans(wire::PeerId source);

 private:
  void stop_awaiting_loan(ContextQueues& queues);
  void end(const PendingCopy& copy, bool succeeded);
  /// The receive takes no other message, as that might not cover what the copy has left behind.
  void fail_without_message(const PendingCopy& copy);
  void catch_up(ContextQueues& queues);
  void end_cancels_before_backlog(ContextStall& stall);

  MatcherParts parts_;
  Arrivals& arrivals_;
  PeerNews& news_;
  reserve::Vector<PendingCopy> withheld_;
};

}  // namespace orrery::core
