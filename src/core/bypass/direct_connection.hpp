// One endpoint's end of a direct connection.
//
//   send --> kept, and written at once or later --> acknowledged: the send succeeds
//     |            | any doubt
//     v            v
//   the agent <- repeated
//
// A message may be held unwritten until its burst ends, or until the window has room for it.
// Nothing ever fails here. A late acknowledgement, a message that the receiver declines, a cancel
// and a closing are all doubts. So is a later message that has to go through the agent, because it
// must not pass those that are kept. The next direct message then waits for it at the receiver.
// The agent can see what is kept, and repeats it itself if this endpoint doesn't run.
//
// A synchronous message is taken only together with its match, so its acknowledgement proves that.
// One whose receive doesn't come soon is declined, and waits for it in the agents' queues.
#pragma once

#include <absl/container/inlined_vector.h>

#include "core/bypass/direct_policy.hpp"

namespace orrery::core {

class DirectConnection {
 public:
  struct Parts {
    DirectHost& host;
    DirectSockets& sockets;
    DirectPolicy& policy;
    /// It keeps the account of all messages that the agent has not charged.
    PairReceiver& receiver;
  };

  DirectConnection(Parts parts, wire::DirectMarks& marks, const wire::DirectNotice& opened);

  [[nodiscard]] wire::PeerId peer() const { return opened_.peer; }
  /// If so, the owner calls `close`.
  [[nodiscard]] bool is_spent() const { return is_spent_ || stream_.is_broken(); }
  /// Whether `poll` has something to do even if nothing arrives.
  [[nodiscard]] bool is_busy() const {
    return is_awaited_ || has_unwritten() || !stream_.takes_record() || unmatched_since_;
  }
  [[nodiscard]] bool owes_answer() const { return owes_answer_; }

  [[nodiscard]] bool has_unwritten() const { return !unwritten_.empty() || stream_.has_unsent(); }

  /// For a message that suits the connection. False if the caller has to submit the command.
  bool try_to_send(const wire::SendCommand& command, ByteView payload, DirectPolicy::Place place);
  /// The same for a read.
  bool try_to_read(const wire::AccessCommand& command);
  /// Writes as many of the messages that are held as there is room for.
  void write_held();
  /// For a command that the caller is about to submit. Only if it `is_counted` may the next message
  /// go directly.
  void send_through_agent(wire::SendCommand& command, bool is_counted);
  void repeat_if_kept(wire::RequestId request);
  /// The agent has completed a request.
  void note_completion(wire::RequestId request);
  [[nodiscard]] bool has_repeats() const { return !repeats_.empty(); }
  /// A flush waits for all that is kept.
  void ask_for_answer();

  void note_arrival() { stream_.note_arrival(); }
  void swap_incoming_buffers(DirectConnection& other) {
    stream_.swap_incoming_buffers(other.stream_);
  }
  void note_passed(std::uint32_t count) { taken_ = count; }
  /// Takes up to `most` records, and returns how many.
  std::size_t poll(Instant now, std::size_t most);
  /// Sends the acknowledgement, if the peer waits for one.
  void answer();
  /// Follows a poll. Returns whether anything is unfinished.
  bool tick();
  void close();

 private:
  static constexpr std::size_t most_kept = wire::KeptSends::capacity;

  [[nodiscard]] std::size_t written() const { return kept_.size() - unwritten_.size(); }
  [[nodiscard]] bool has_room_for(std::size_t length) const {
    return stream_.takes_record() && parts_.policy.has_window_for(length);
  }
  void add(wire::DirectRecord record, ByteView payload);
  void write_bare(bool wants_answer);
  void take_answer(const wire::DirectRecord& record);
  /// False if it has to wait for room, for its receive, or for an earlier message.
  bool take_message(const DirectStream::Incoming& incoming, Instant now);
  bool ask(Tag serial, ByteView request);
  void take_read_or_data(const DirectStream::Incoming& incoming);
  bool decline(std::uint32_t count);
  void give_up_waiting();
  void repeat();
  void forget_kept(std::size_t count, bool is_acknowledged);

  Parts parts_;
  wire::DirectMarks& marks_;
  const wire::DirectNotice opened_;
  bool is_spent_ = false;

  std::uint32_t sent_ = 0;  ///< The count of the last message, by either way.
  std::uint32_t confirmed_ = 0;
  std::uint32_t successes_ = 0;
  bool was_last_counted_ = false;
  absl::InlinedVector<wire::SendCommand, most_kept> kept_;
  absl::InlinedVector<ByteView, most_kept> unwritten_;  ///< The payloads of the last of those.
  std::uint64_t kept_bytes_ = 0;                        ///< Of the others.
  /// No message goes directly while these are unfinished. Its success would else imply theirs.
  absl::InlinedVector<wire::RequestId, most_kept> repeats_;
  bool is_awaited_ = false;  ///< Whether a thread may be waiting for one that is kept.
  std::optional<Instant> awaited_since_;
  int ticks_without_progress_ = 0;
  Backoff backoff_;
  Backoff synchronous_backoff_;  ///< A receiver that probes first takes all other messages.

  std::uint32_t taken_ = 0;  ///< The count of the last message that the matcher has had.
  std::uint32_t declined_ = 0;
  std::optional<Instant> unmatched_since_;  ///< Of the next message, until that is declined.
  bool owes_acknowledgement_ = false;
  bool owes_answer_ = false;  ///< The same, and the peer waits for it.

  DirectStream stream_;
};

}  // namespace orrery::core
