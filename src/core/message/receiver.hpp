// Matching: where each envelope meets its receive, whatever protocol will carry the bytes.
//
//   envelope --> a receive waits? --yes--> bytes here? --yes--> done, or first on trial
//                     | no                      | no
//                  admitted?                    +--> Puller
//                   |     | no --> held at the sender, who is told what receives wait for
//          unexpected, or set aside while its sender is quarantined
//
// Only receiver_arrivals.cpp reads frames. The other files work on one endpoint's queues.
#pragma once

#include "core/message/admission.hpp"
#include "core/message/collector.hpp"
#include "core/transfer/puller.hpp"

namespace orrery::core {

class Receiver final : CopyClient {
 public:
  Receiver(Environment& environment, Directory& directory, Links& links, Endpoints& endpoints,
           Admission& admission, Searcher& searcher, Puller& puller, Collector& collector);

  void post(Endpoint& endpoint, const wire::ReceiveCommand& command);
  /// With the claim's own number, it ends the claim, and drops its message if that is still here.
  void post(Endpoint& endpoint, const wire::ReceiveClaimedCommand& command);

  /// False if the peer has broken the protocol.
  bool receive(Machine& machine, const wire::EnvelopeFrame& frame, ByteView payload);
  /// The usual case of an envelope alone. False, with nothing changed, in any other.
  bool deliver_if_awaited(Endpoint& endpoint, Context context, const Envelope& envelope,
                          ByteView payload);
  /// Puts a message that was kept before through matching, as if it had just arrived, unless it
  /// has a claim to go back to.
  void present(Endpoint& endpoint, const Kept& message);

  /// Fails the waiting receives that can't match any more, or that a loss must fail.
  void fail_receives_after_loss(Endpoint& endpoint, std::span<const wire::PeerId> peers);
  void fail_receives_after_leave(Endpoint& endpoint, wire::PeerId leaver);
  /// As wire::AccessMode::close_context says.
  void close_contexts(Endpoint& endpoint, const wire::ClosedContexts::Run& run);
  /// Closes the private contexts that hold messages of a leaver who now has a successor. That one
  /// knows nothing of those collectives, and its own would be matched in the wrong places.
  void break_collectives_of(Endpoint& endpoint, wire::PeerId leaver);
  /// The same for the messages that a peer who has returned sent before its loss. That has broken
  /// its group, and its farewell may have been lost too.
  void break_interrupted_collectives(Endpoint& endpoint, wire::PeerId peer,
                                     const Quarantine& quarantine);
  /// As wire::Enrolment says. False for a peer or a number of them that no library would give.
  bool enroll(Endpoint& endpoint, Context context, wire::PeerId peer);
  void watch_members(Endpoint& endpoint, Context context);
  /// Ends every receive and drops every message.
  void close(Endpoint& endpoint, Cause cause);

  /// Matches what the trials that have ended were blocking.
  void flush();
  [[nodiscard]] bool has_more_to_flush() const { return has_cleared_blockages_; }
  void tick();

 private:
  struct Obstacle {
    Cause cause;
    wire::PeerId peer;
  };

  bool is_refused(Endpoint& endpoint, Context context, const PostedReceive& receive);
  std::optional<Obstacle> obstacle_to_waiting(Endpoint& endpoint, Context context,
                                              const PostedReceive& receive);
  PoolIndex begin_to_wait(Endpoint& endpoint, Context context, const PostedReceive& receive);
  wire::CompletionReport failure_without_message(Endpoint& endpoint, const PostedReceive& receive,
                                                 Claimed& claimed);
  void note_receipt(Endpoint& endpoint, wire::RequestId claim, wire::RequestId receive);
  void end_claim(Endpoint& endpoint, wire::RequestId claim);
  std::optional<Obstacle> loss_of_member(const Endpoint& endpoint, Context context,
                                         std::uint64_t order);
  /// For the receive with that order.
  [[nodiscard]] bool is_member(const Endpoint& endpoint, Context context, std::uint64_t order,
                               wire::PeerId peer) const;
  std::optional<wire::PeerId> neglected_sender(Endpoint& endpoint, Context context,
                                               const Pattern& pattern);
  void note_sender(Endpoint& endpoint, wire::PeerId source) const;
  void watch_returns(Endpoint& endpoint);
  void fail_wildcards_for(Endpoint& endpoint, wire::PeerId peer, const Quarantine& quarantine);
  void watch_sources(Endpoint& endpoint, Context context, const Pattern& pattern);
  wire::CompletionReport describe(const PostedReceive& receive, const Envelope& envelope);
  enum class Meeting : std::uint8_t { none, awaited, taken };
  Meeting meet_receive(Endpoint& endpoint, Machine& machine, const Kept& message, ByteView payload,
                       bool synchronous);
  void show(Endpoint& endpoint, const PostedReceive& peek, const Envelope& envelope);
  bool needs_copy(Endpoint& endpoint, const PostedReceive& receive, const Envelope& envelope);
  bool offer(Endpoint& endpoint, PoolIndex receive, const Kept& message);
  void hand_over(Endpoint& endpoint, const PostedReceive& receive, const Kept& message);
  void deliver_kept(Endpoint& endpoint, const PostedReceive& receive, const Envelope& envelope,
                    ByteView payload = {});
  void deliver_arrival(Endpoint& endpoint, Machine& machine, const PostedReceive& receive,
                       Envelope envelope, ByteView payload);
  void deliver(Endpoint& endpoint, const PostedReceive& receive, const Envelope& envelope,
               ByteView payload);
  template <typename ObstacleTo>
  void fail_receives(Endpoint& endpoint, Context context, ObstacleTo obstacle_to);
  void fail_hopeless_receives(Endpoint& endpoint, Context context);
  /// At least those where a receive names one of the peers, or a wildcard has one as a member.
  [[nodiscard]] std::vector<Context> contexts_awaiting(const Endpoint& endpoint,
                                                       std::span<const wire::PeerId> peers) const;
  void break_collectives(Endpoint& endpoint, const std::set<Context>& broken, wire::PeerId culprit);
  void fail_posted(Endpoint& endpoint, PostedQueue& posted, PoolIndex index,
                   const wire::CompletionReport& report);
  void match_without_keeping(Endpoint& endpoint, Machine& machine, Kept message, ByteView payload,
                             bool overtakes);

  // In receiver_trials.cpp.
  static bool is_blocked(Endpoint& endpoint, Context context, const PostedReceive& receive);
  static void note_blocked(Endpoint& endpoint, Context context, const Blockage::Note& note);
  void begin_trial(Endpoint& endpoint, const PostedReceive& receive, const Kept& message,
                   PoolIndex index);
  void cancel_aborted_trials(Endpoint& endpoint);
  void abort_trial(Endpoint& endpoint, const wire::CompletionReport& report);
  void abort_trials_of_lost_messages(Endpoint& endpoint);
  wire::CompletionReport failure_of_lost_trial(Endpoint& endpoint, const Trial& trial);
  void copied(Endpoint& endpoint, PoolIndex token, const Copy& copy) override;
  void end_trial(Endpoint& endpoint, wire::RequestId request, bool written);
  void conclude(Endpoint& endpoint, const Trial& trial);
  void conclude_claimed(Endpoint& endpoint, const Trial& trial);
  void match_blocked(Endpoint& endpoint, Context context);
  bool match_noted(Endpoint& endpoint, Context context, const Blockage::Note& note);
  bool match_oldest_pair(Endpoint& endpoint, Context context, PoolIndex receive);

  Environment& environment_;
  Directory& directory_;
  Links& links_;
  Endpoints& endpoints_;
  Admission& admission_;
  Searcher& searcher_;
  Puller& puller_;
  Collector& collector_;
  ByteQueue gathered_;
  bool has_cleared_blockages_ = false;
  bool has_aborted_trials_ = false;
};

}  // namespace orrery::core
