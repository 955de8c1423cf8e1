#pragma once

#include <vector>

#include "core/collective/transport.hpp"

namespace orrery::collective {

/// The first message of a collective that went wrong. If the members disagree, its cause is
/// `bad_argument`, and its detail says on what.
struct Failure : Ending {
  bool sending = false;
};

enum class Progress : std::uint8_t { waiting, finished, failed };

/// The messages that one collective has in flight. It checks each against what was expected.
class InFlight {
 public:
  explicit InFlight(Transport& transport) : transport_(transport) {}

  /// Begins a collective. Nothing may be in flight.
  void reset(Signature signature, Slot slot_count);

  void send(Slot slot, int to, Stream stream, ByteView data, bool synchronous = false);
  /// The message must have exactly this length.
  void receive(Slot slot, int from, Stream stream, ByteSpan buffer);
  /// Frees the slot and gives the peer, if the message has succeeded.
  std::optional<int> take(Slot slot);
  /// As `Action::detach`. True if the slot is free.
  bool detach(Slot slot);
  /// As `Action::settle`.
  bool settle(std::size_t allowed);
  /// Cancels the message, and ignores how it ends. True once the slot is free.
  bool withdraw(Slot slot);
  /// The same for all. Once that is true, nothing touches the collective's buffers.
  bool withdraw_all();

  /// For when the awaited message has not ended: whether any other has failed.
  Progress look_around();
  /// From now on, only a disagreement counts as a failure of that message.
  void excuse(Slot slot) { messages_[slot].is_optional = true; }

  [[nodiscard]] const std::optional<Failure>& failure() const { return failure_; }
  /// The peer of the last message that was found not to have ended.
  [[nodiscard]] int awaited_peer() const { return awaited_.peer; }
  [[nodiscard]] bool awaits_a_send() const { return awaited_.sending; }

 private:
  struct Message {
    std::size_t length = 0;
    int peer = 0;
    bool in_flight = false;
    bool sending = false;
    bool is_optional = false;
    bool cancelled = false;
  };

  /// Notes the failure, if it is one.
  bool is_good(const Message& message, const Ending& ending, Signature expected);

  Transport& transport_;
  Signature signature_;
  std::vector<Message> messages_;
  std::optional<Failure> failure_;
  Message awaited_;
};

}  // namespace orrery::collective
