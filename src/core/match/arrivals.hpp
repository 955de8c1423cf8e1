// Finds a message its receive, or else a place to wait.
//
//   arrival --> refused, if its context is closed or the endpoint has stopped receiving
//      |------> set aside, while its sender is quarantined
//      |------> given to the oldest receive that accepts it
//      +------> unexpected
//
// A pick has passed older messages, so it can't wait. It goes back unless a receive takes it.
#pragma once

#include "core/match/claims.hpp"
#include "core/match/read_ahead.hpp"
#include "core/match/searcher.hpp"

namespace orrery::core {

/// The parts of a matcher that those above them all work with.
struct MatcherParts {
  MatcherOutput& output;
  PeerTable& peers;
  Contexts& contexts;
  WaitingReceives& receives;
  KeptMessages& messages;
  Deliveries& deliveries;
  Claims& claims;
  Searcher& searcher;
};

class Arrivals {
 public:
  explicit Arrivals(MatcherParts parts) : parts_(parts) {}

  void arrive(const wire::Arrival& arrival, ByteView payload);
  /// The receive that would take such a message, unless anything unusual is in the way.
  WaitingReceives::Position find_taker(Context context, wire::PeerId source, Tag tag);
  /// Puts a message that was set aside through matching, as if it had just arrived.
  void present(ContextQueues& queues, const Envelope& envelope);
  /// Gives a receive that is in no queue the message that it has found in one of the context's.
  void hand_over(const PostedReceive& receive, ContextQueues& queues, UnexpectedQueue& queue,
                 PoolIndex message);
  /// Comes before every match. It stalls the context if the receive accepts a lent message of that
  /// source, since the one that it has found must not pass that.
  bool stalls_for_loan(ContextQueues& queues, const PostedReceive& receive, wire::PeerId source);
  /// Ends a loan, but not its receive. True if the message has gone back, and the context may then
  /// have to catch up.
  bool end_loan(const PendingCopy& copy, bool is_used, ByteView payload);
  /// For a message that no receive takes now.
  void keep(ContextQueues& queues, const Envelope& envelope) {
    queues.is_stalled() ? queues.stall->push(envelope, latest_)
                        : queues.unexpected.push(envelope, latest_);
    parts_.contexts.list(queues, envelope.source);
  }
  void set_aside(ContextQueues& queues, const Envelope& envelope);
  /// The same for a lent message. Its first gap stays too, and keeps the context in being.
  static void set_loan_aside(PendingCopy& copy);
  /// Fails the receives that accept a message of a peer whose return is neglected.
  void fail_receives_for(ContextQueues& queues, const Envelope& envelope);

  void stop_receiving() { is_receiving_ = false; }
  [[nodiscard]] bool is_receiving() const { return is_receiving_; }

 private:
  bool meet_usual(const wire::Arrival& arrival, ByteView payload);
  void arrive_unusual(const wire::Arrival& arrival, ByteView payload);
  bool meet_receive(ContextQueues& queues, const wire::Arrival& arrival, ByteView payload);
  void refuse(const wire::Arrival& arrival, ByteView payload, Cause cause, std::uint64_t value);
  void decide(const wire::Arrival& arrival, bool is_taken);
  Delivery offer(const PostedReceive& receive, Context context, const Envelope& envelope);
  /// The message is that unexpected one, or else newer than all of those.
  void lend(wire::RequestId request, ContextQueues& queues, PoolIndex message = no_index);
  static ContextStall& begin_stall(ContextQueues& queues);
  /// Keeps the message of a tentative copy, which is in no queue yet.
  void keep_marked(wire::RequestId request, ContextQueues& queues, const Envelope& envelope);
  void mark(wire::RequestId request, ContextQueues& queues, UnexpectedQueue& queue,
            PoolIndex message);

  MatcherParts parts_;
  ReadAhead read_ahead_{parts_.messages};
  Stamp latest_;  ///< Of the last arrival, which is all that the matcher knows of the time.
  bool is_receiving_ = true;
};

}  // namespace orrery::core
