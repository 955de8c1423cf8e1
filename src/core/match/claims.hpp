// The messages that probes have claimed. Such a message is never matched again.
//
//          its sender is quarantined
//   held ---------------------------> set aside
//    |   <---------------------------     |
//    |            it resumes              | dropped
//    +--- received or dropped ---> void <-+
//
// A claim ends, in any state, with a receive that has the claim's own request.
#pragma once

#include <absl/functional/function_ref.h>

#include "core/match/deliveries.hpp"
#include "core/match/hash_tables.hpp"

namespace orrery::core {

class Claims {
 public:
  struct Claim {
    enum class State : std::uint8_t { held, set_aside, is_void };

    [[nodiscard]] bool has_message() const { return state <= State::set_aside; }

    Envelope envelope;
    Context context;
    State state = State::held;
    bool is_copying = false;               ///< A tentative copy of its message is pending.
    Cause cause = Cause::none;             ///< Unless it is held, why a receive of it fails.
    std::optional<wire::RequestId> fetch;  ///< The last receive, if the agent has taken that over.
  };

  Claims(MatcherOutput& output, PeerTable& peers, KeptMessages& messages, Deliveries& deliveries)
      : output_(output), peers_(peers), messages_(messages), deliveries_(deliveries) {}

  /// Completes the probe, which gets a message that is kept.
  void add(const PostedReceive& probe, Context context, const Envelope& envelope);
  void receive(const wire::ReceiveClaimedCommand& command);
  void end_copy(const PendingCopy& copy, bool succeeded);
  /// For a receive that has waited for the end of its payload's collection.
  void match_again(const PendingCopy& copy);
  /// Starts the receives that had to wait for a copy, or for news that was withheld.
  void retry_stalled();
  /// The endpoint has stopped receiving, so all messages are dropped.
  void close();

  /// If a fetch has ended with the sender's loss, so does each further receive of its claim.
  void note_failure(const wire::CompletionReport& report);
  /// The envelope, if a claim holds the one whose collection has ended.
  Envelope* end_collection(const wire::Ticket& ticket);

  /// Visits all, oldest first.
  template <typename Visit>
  void for_each(Visit visit) const {
    all_.for_each([&](PoolIndex index) { visit(claims_[index]); });
  }
  /// Visits those that have a message of that source.
  void for_each_from(wire::PeerId source, absl::FunctionRef<void(Claim&)> visit);
  /// Drops the message. A claim that was set aside keeps the cause of that, and any other gets
  /// `claims_cause`.
  void drop(Claim& claim, Cause senders_cause, Cause claims_cause);

 private:
  wire::CompletionReport failure_of(const PostedReceive& receive, Claim& claim);
  Claim& at(wire::RequestId claim) { return claims_[by_request_.at(claim.value)]; }
  static void note_receipt(Claim& claim);
  bool is_withheld(const Claim& claim);
  void end(wire::RequestId request);

  MatcherOutput& output_;
  PeerTable& peers_;
  KeptMessages& messages_;
  Deliveries& deliveries_;
  Pool<Claim> claims_;
  IndexList all_;
  IndexLists by_source_;  ///< Each Peer has the head of its own.
  reserve::HashMap<std::uint32_t, PoolIndex> by_request_;
  reserve::HashMap<MessageKey, wire::RequestId> collecting_;
  reserve::HashMap<std::uint32_t, wire::RequestId> fetched_;  ///< The claim of each `fetch`.
  reserve::Vector<wire::ReceiveClaimedCommand> stalled_;
  bool is_closed_ = false;
};

}  // namespace orrery::core
