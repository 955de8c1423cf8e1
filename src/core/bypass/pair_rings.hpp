// An endpoint's rings to and from the others of its machine, beside its matcher and for as long.
// Like the matcher, they have no clock, thread or system call, and one caller at a time.
//
// They follow all that the endpoint and its agent say to each other. That keeps the two ways of a
// message in order: a sender stays off its ring while the receiver has yet to get a message through
// the agent, and the receiver reads the ring before each such message.
// journal/pair-rings.md has the reasons and the alternatives.
#pragma once

#include "core/bypass/pair_receiver.hpp"
#include "core/bypass/pair_sender.hpp"

namespace orrery::core {

class PairRings {
 public:
  PairRings(PairHost& host, Matcher& matcher, wire::MatcherStatus& status, PolledWords& words,
            wire::PeerId self,
            std::uint32_t messages_before_ring = PairSender::usual_messages_before_ring,
            wire::EngineMap engines = {})
      : matcher_(matcher),
        words_(words),
        sender_(host, self, messages_before_ring, engines),
        transfers_(host, sender_, words),
        receiver_(host, matcher, status, words, sender_, transfers_) {}

  PairSender& sender() { return sender_; }
  PairReceiver& receiver() { return receiver_; }
  RingTransfers& transfers() { return transfers_; }
  ShortReads& reads() { return receiver_.reads(); }

  /// For a read that suits ShortReads. False if the caller has to submit the command.
  bool read(const wire::AccessCommand& command);
  // These two are as in RingTransfers, and cover the short reads too.
  void advance(Instant now) {
    transfers_.advance(now);
    reads().expire(now);
  }
  void expire(Instant now) {
    transfers_.expire(now);
    reads().expire(now);
  }

  /// The host calls this instead of `Matcher::apply`. False if it has found no memory for the
  /// messages that must come first, and has to bring the same notice again.
  bool apply(ByteView notice);
  /// For a notice that `wire::has_preview`. A transfer is left to the agent.
  void preview(ByteView notice);
  /// The host calls this for each command that it submits, in their order.
  void note_command(ByteView command);
  /// For `MatcherHost::seal`.
  void seal(wire::PeerId peer) {
    sender_.drop_rings(peer);
    receiver_.seal(peer);
  }

  /// The host calls this instead of `Matcher::execute`. A command that tells whether a message has
  /// come must see those that lie in the rings.
  template <typename Command>
  void execute(const Command& command) {
    if constexpr (!std::is_same_v<Command, wire::ReceiveCommand>) receiver_.recall_all();
    if constexpr (std::is_same_v<Command, wire::CancelCommand> ||
                  std::is_same_v<Command, wire::AcknowledgeCommand> ||
                  std::is_same_v<Command, wire::LeaveCommand>) {
      reads().repeat_all();
    }
    if constexpr (std::is_same_v<Command, wire::ReceiveCommand>) {
      if (receiver_.has_had_ring_of_context()) receiver_.recall_rivals_of(command);
      if (command.waits == 0) receiver_.poll_all();
    } else if constexpr (std::is_same_v<Command, wire::StopReceivingCommand> ||
                         std::is_same_v<Command, wire::LeaveCommand>) {
      if (!receiver_.seal_all()) {
        // A matcher that has stopped receiving needs no memory.
        matcher_.execute(command);
        receiver_.seal_all();
        return;
      }
    } else if constexpr (std::is_same_v<Command, wire::CancelCommand>) {
      receiver_.poll_all();
    }
    matcher_.execute(command);
  }

 private:
  bool apply(const wire::PairNotice& notice);
  bool read_rings_before(ByteView notice);

  Matcher& matcher_;
  PolledWords& words_;
  PairSender sender_;
  RingTransfers transfers_;
  PairReceiver receiver_;
};

}  // namespace orrery::core
