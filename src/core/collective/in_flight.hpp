#pragma once

#include <vector>

#include "core/collective/stager.hpp"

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
  InFlight(Transport& transport, std::size_t shortest_staged)
      : transport_(transport), stager_(transport, shortest_staged) {}

  /// Begins a collective. Nothing may be in flight.
  void reset(Signature signature, Slot slot_count);

  void send(Slot slot, int to, Stream stream, ByteView data, SendEnd end = SendEnd::left);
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

  /// All later messages ask for a segment, as they do once one that has arrived has asked.
  void ask_for_segment() { added_bits_ |= asks_for_segment; }
  [[nodiscard]] bool is_asked_for_segment() const { return (added_bits_ & asks_for_segment) != 0; }
  /// That spreads in the same way, and through segments too. So all know it by an allreduce's end.
  [[nodiscard]] bool do_modes_differ() const { return (added_bits_ & modes_differ) != 0; }

  /// Follows `reset`, for a schedule that uses the segment. The next four are as its actions.
  void begin_round(Segment& segment);
  void publish(Slot phase, ByteView bytes);
  bool meet(Slot phase);
  void wake_sleepers();
  bool read(std::size_t member, Slot phase, std::size_t offset, ByteSpan target) {
    return is_clear(segment_->read(member, phase, offset, target));
  }
  /// Whether a member has withdrawn instead of entering. That is no failure.
  [[nodiscard]] bool has_lost_segment() const { return has_lost_segment_; }

  /// For when the awaited message has not ended: whether any other has failed.
  Progress look_around();
  /// From now on, only a disagreement counts as a failure of that message.
  void excuse(Slot slot) { messages_[slot].is_optional = true; }

  [[nodiscard]] const std::optional<Failure>& failure() const { return failure_; }
  /// The peer of the last message that was found not to have ended.
  [[nodiscard]] int awaited_peer() const { return awaited_.peer; }
  [[nodiscard]] bool awaits_a_send() const { return awaited_.sending; }
  /// Whether it is not a message that is awaited, but that peer's publication.
  [[nodiscard]] bool awaits_segment() const { return awaits_segment_; }
  [[nodiscard]] Signature signature() const { return signature_; }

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
  bool is_clear(const Segment::Obstacle& obstacle);

  Transport& transport_;
  Stager stager_;
  Signature signature_;
  std::vector<Message> messages_;
  std::optional<Failure> failure_;
  Message awaited_;
  std::uint64_t added_bits_ = 0;  ///< What this member adds to its signature.
  Segment* segment_ = nullptr;
  bool awaits_segment_ = false;
  bool has_lost_segment_ = false;
};

}  // namespace orrery::collective
