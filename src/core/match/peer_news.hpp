// Does to an endpoint's receives and messages what its agent has decided about a peer.
//
// One cut may lose thousands of peers at once. So a loss is only noted at first, and `settle` walks
// the queues once for all of them. That comes before anything that could tell the difference.
#pragma once

#include "core/match/arrivals.hpp"

namespace orrery::core {

/// Why a receive must fail.
struct Obstacle {
  Cause cause;
  wire::PeerId peer;
};

class PeerNews {
 public:
  PeerNews(MatcherParts parts, Arrivals& arrivals) : parts_(parts), arrivals_(arrivals) {}

  /// Whether the notice calls for `MatcherHost::seal`.
  static bool seals(const wire::StandingNotice& notice) {
    return notice.quarantine != Cause::none || notice.obstacle != Cause::none ||
           notice.is_done_sending != 0;
  }
  /// For several peers, once each of them that has a record has had it by itself.
  void apply_to_run(const wire::StandingNotice& notice);
  // These are for one peer.
  void apply(wire::StandingNotice notice);
  void apply(const wire::DiscardNotice& notice);
  void apply(const wire::OrphanNotice& notice);
  /// The contexts that the notice closes.
  reserve::Vector<Context> interrupted_by(const wire::InterruptionNotice& notice);
  void settle();
  /// The part of that which moves the messages of lost peers, and those that are lent too.
  void set_messages_aside();
  /// How many messages that would move.
  [[nodiscard]] std::size_t messages_to_set_aside() const { return messages_to_set_aside_; }

  /// Ends every receive, and drops every message.
  void empty_out(ContextQueues& queues, Cause cause, std::uint64_t value);

  /// The loss, if any, that keeps a wildcard receive from even looking at what has arrived.
  std::optional<Obstacle> loss_of_member(Context context, std::uint64_t order);
  /// A peer whose return is neglected, and that has a message for this wildcard, or may have one at
  /// its own machine.
  std::optional<Obstacle> neglected_sender(ContextQueues& queues, const PostedReceive& receive);
  /// Why a receive that names its source, and has found no message, can't wait for one.
  std::optional<Obstacle> obstacle_of_source(const PostedReceive& receive);
  /// True if it has just told the agent that such a receive waits for a leaver in vain. The answer
  /// rules out that peer's loss, so the receive should be there to give it to the application.
  bool ask_about_leave(ContextQueues& queues, const PostedReceive& receive);
  /// The machine may have nothing left for the receives that name its leavers. `settle` follows.
  void note_progress_of_search(wire::MachineId machine);
  /// Fails the waiting receives that can't match any more, or that a loss must fail.
  void fail_hopeless_receives(ContextQueues& queues);
  /// Fails the waiting receives that `neglected_sender` would.
  void fail_for_neglect(wire::PeerId peer);

 private:
  template <typename Visit>
  void for_contexts_of(wire::PeerId peer, Visit visit);
  template <typename ObstacleTo>
  void fail_receives(ContextQueues& queues, ObstacleTo obstacle_to);
  /// At least those where a receive names one of the peers, or a wildcard has one as a member.
  reserve::Vector<Context> contexts_awaiting(reserve::Vector<wire::PeerId> peers);
  [[nodiscard]] bool must_go_aside(const Envelope& envelope) const;
  [[nodiscard]] bool must_go_aside(const PendingCopy& copy) const;
  void set_aside_with_loans(ContextQueues& queues);
  bool may_be_held_back(wire::PeerId peer, Context context, const PostedReceive& receive);
  void drop(const ContextQueues& queues, const UnexpectedQueue& queue, const Envelope& envelope,
            Cause cause, std::uint64_t value = 0);
  void bring_back(wire::PeerId peer, bool only_orphans);

  MatcherParts parts_;
  Arrivals& arrivals_;
  reserve::Vector<wire::PeerId> to_set_aside_;
  std::size_t messages_to_set_aside_ = 0;
  reserve::Vector<wire::PeerId> to_fail_;
  reserve::Vector<wire::MachineId> lost_machines_;  ///< Of the runs that fail wildcards.
};

}  // namespace orrery::core
