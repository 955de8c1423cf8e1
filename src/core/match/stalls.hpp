// Ends the copies that the host has left pending, and matches what had to wait for them.
//
// A buffer may have gone bad since its post, and must then take no long message whose send has
// succeeded. So such a copy is tentative: the message stays in its queue, and nothing else matches
// in that context until the outcome is known. So is the match of a message whose payload may have
// been collected, until its notice. Losses, leaves and drops do not wait. A cancel does if its
// receive accepts a message that is here.
//
// A short message is only lent to its receive, and its context goes on matching. That stalls too
// once a receive that accepts the lent message would take another one of the same sender. News
// of that sender does to a lent message what it does to a kept one, in case it has to go back.
//
// Short messages that have only waited for a loan still get their receives before their sender's
// loss. They are lent too, as followers, and are copied after the first. If that goes back, so do
// they, and their receives fail with the loss.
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
  /// Comes before all messages cease to be receivable. Those that have only waited for a loan still
  /// get their receives.
  void write_off_loans();
  /// Comes before the source's loss.
  void match_followers_of(wire::PeerId source);
  /// Follows that loss, which sets aside its lent messages and those that still wait behind them.
  void stop_awaiting_loans_of(wire::PeerId source);

 private:
  void end_loan(const PendingCopy& copy, bool succeeded, ByteView payload);
  void fail_follower(const PendingCopy& copy);
  bool is_news_withheld(const PendingCopy& copy);
  bool try_to_match(WaitingReceives::Position position, UnexpectedQueue& queue, PoolIndex message);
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
  std::optional<wire::PeerId> departing_;  ///< During `match_followers_of`.
};

}  // namespace orrery::core
