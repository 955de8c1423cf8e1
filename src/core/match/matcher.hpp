// Matching: where each envelope meets its receive, whatever way it came and whatever protocol will
// carry the bytes. Each rank has one matcher, in its own memory.
//
//   envelope --> a receive waits? --yes--> bytes here? --yes--> done
//                     | no                      | no
//                provisional? --yes--> back to  +--> pulled from the sender
//                     | no             its sender
//          unexpected, or set aside while its sender is lost
#pragma once

#include <unordered_set>

#include "core/insight/tracer.hpp"
#include "core/match/closed_contexts.hpp"
#include "core/match/holds.hpp"
#include "core/match/inventory.hpp"
#include "core/match/sources.hpp"
#include "core/match/unexpected_queue.hpp"

namespace orrery::core {

struct Receive {
  ReceiveMode mode{};
  bool waits = true;  ///< If not, it fails with `no_message` unless it matches at once.
  wire::RequestId request;
  wire::PeerId source;  ///< May be `any_peer`.
  Context context;
  Tag tag;
  std::uint64_t ignore = 0;
  wire::Extent buffer;
};

struct ContextQueues {
  PostedQueue posted;
  UnexpectedQueue unexpected;
  std::unordered_set<std::uint32_t> members;  ///< If empty, the job's ranks.
  bool members_watched = false;
};

/// A message that a claim has found, and that only the claim's request can receive.
struct Claimed {
  Message message;
  Cause voided = Cause::none;  ///< If so, the message has been set aside or dropped.
};

class Matcher {
 public:
  Matcher(RankHost& host, Senders& senders, Inventory& inventory, const Tracer& tracer,
          wire::PeerId self);

  // The application's side.
  void post(const Receive& receive);
  /// Receives the message that the claim with this number has found. No buffer discards it.
  void receive_claimed(wire::RequestId request, wire::Extent buffer);
  /// False unless the request is a receive that has not matched.
  bool cancel(wire::RequestId request);
  /// Makes `peer` a member of `context`, so that its loss fails the wildcard receives there.
  void enroll(wire::PeerId peer, Context context);
  /// Ends every receive and drops every message, now and from now on.
  void close();

  // The senders' side. `payload` is there if the envelope is not `at_sender`, and may be anyway.
  void arrive(Message& message, const std::optional<ByteView>& payload);
  void arrive_provisionally(Message message, const std::optional<ByteView>& payload);
  /// As wire::AccessMode::close_context says.
  void close_context(Context context, std::uint64_t value);

  // For those who handle losses.
  /// Puts a message that was kept before through matching, as if it had just arrived.
  void present(const Message& message);
  /// Releases a kept message that will never be received, and tells a sender that waits.
  void drop(const Message& message, Cause cause, std::uint64_t value = 0);
  /// Fails the waiting receives that can't match any more, or that a loss must fail.
  void fail_hopeless_receives();

  /// Visits each receive that waits for a message, with its context and its stamp.
  template <typename Visit>
  void for_each_waiting(Visit visit) const {
    for (const auto& [index, context, since] : places_) {
      if (index != no_index) visit(contexts_.at(context).posted[index], context, since);
    }
  }

  Sources& sources() { return sources_; }
  Holds& holds() { return holds_; }
  std::map<Context, ContextQueues>& contexts() { return contexts_; }
  std::map<wire::RequestId, Claimed>& claims() { return claims_; }
  [[nodiscard]] bool closed() const { return closed_; }

 private:
  struct Obstacle {
    Cause cause;
    wire::PeerId peer;
    std::uint64_t value = 0;
  };
  /// Where to find a receive that waits, should it be cancelled.
  struct Place {
    PoolIndex index = no_index;
    Context context;
    Stamp since;
  };

  ContextQueues& queues(Context context) {
    return recent_queues_ != nullptr && context == recent_context_ ? *recent_queues_
                                                                   : look_up(context);
  }
  ContextQueues& look_up(Context context);
  /// Why nothing can be received in the context at all, if there is a reason.
  [[nodiscard]] std::optional<Obstacle> closure_of(Context context, wire::PeerId peer) const;
  std::optional<Obstacle> loss_of_member(const ContextQueues& queues);

  void wait(ContextQueues& queues, const Receive& receive, const PostedReceive& posted);
  void watch_sources(ContextQueues& queues, const Pattern& pattern);
  void watch(wire::MachineId machine);
  PostedReceive take(PostedQueue& posted, PoolIndex index);
  bool offer_without_keeping(Message& message, const std::optional<ByteView>& payload);
  std::vector<wire::Want> wants_from(wire::MachineId machine);

  wire::CompletionReport describe(const PostedReceive& receive, const Envelope& envelope);
  wire::CompletionReport note_match(const PostedReceive& receive, const Envelope& envelope);
  void deliver(const PostedReceive& receive, const Message& message,
               const std::optional<ByteView>& payload);
  void hand_over(const PostedReceive& receive, const Message& message);
  void add_claim(wire::RequestId request, const Message& message);
  std::optional<ByteSpan> landing_for(const PostedReceive& receive, wire::CompletionReport& report);
  void pull(const PostedReceive& receive, const Message& message, wire::CompletionReport report);
  void release(const Envelope& envelope, ByteSpan into = {});
  void refuse(const Message& message, Cause cause, std::uint64_t value);
  bool sender_has_left(const Envelope& envelope) {
    return envelope.orphaned || sources_[envelope.source].left;
  }

  void end_context(Context context, ContextQueues& queues, Cause cause, std::uint64_t value);
  void fail(wire::RequestId request, const Obstacle& obstacle);
  void complete(const wire::CompletionReport& report);

  RankHost& host_;
  Senders& senders_;
  Inventory& inventory_;
  const Tracer& tracer_;
  const wire::PeerId self_;

  ContextQueues* recent_queues_ = nullptr;
  Context recent_context_;
  bool closed_ = false;
  std::uint64_t next_order_ = 0;  ///< For receives, in all contexts.
  std::vector<Place> places_;     ///< By request.
  Sources sources_;
  Holds holds_{host_};
  ClosedContexts closed_contexts_;
  std::map<Context, ContextQueues> contexts_;
  std::size_t context_limit_;  ///< At this many contexts, the unused ones are forgotten.
  std::map<wire::RequestId, Claimed> claims_;
  /// The nodes of claims that have ended, so that the next ones allocate nothing.
  std::vector<std::map<wire::RequestId, Claimed>::node_type> spare_claims_;
  std::vector<bool> watched_;  ///< By machine.
};

}  // namespace orrery::core
