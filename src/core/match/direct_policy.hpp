// Which pairs are worth a direct connection, and which messages are worth sending on one. Nothing
// here is needed for a right answer.
//
// A direct message costs its sender a system call, which the agent shares among a whole batch. So
// it pays only in a short burst: the few sends that an endpoint makes between two waits.
#pragma once

#include "core/match/hash_tables.hpp"
#include "wire/identity.hpp"

namespace orrery::core {

class DirectPolicy {
 public:
  /// A connection takes about as long to set up as it saves on this many messages.
  static constexpr std::uint32_t usual_messages_before_asking = 32;

  explicit DirectPolicy(std::uint32_t messages_before_asking)
      : messages_before_asking_(messages_before_asking) {}

  /// An agent with a core of its own acknowledges a message beside its receiver, at no cost to
  /// that.
  void note_polling_agent() { has_polling_agent_ = true; }
  [[nodiscard]] bool prefers_agent(std::size_t length, bool is_awaited) const {
    return has_polling_agent_ && is_awaited && length <= bytes_worth_a_message;
  }

  /// A thread has waited for something, or looked for it in vain.
  void end_burst() {
    ++burst_;
    sends_in_burst_ = 0;
  }
  /// Counts a send to another machine. False if its burst is a long one.
  bool count_send(wire::PeerId peer) {
    if (sends_in_burst_ > longest_burst || reserve::is_low()) return false;
    Pair& pair = pairs_[peer.packed()];
    if (std::exchange(pair.burst, burst_) != burst_) pair.sends_in_burst = 0;
    if (++sends_in_burst_ <= longest_burst && ++pair.sends_in_burst <= longest_burst_to_one)
      return true;
    sends_in_burst_ = longest_burst + 1;
    ++long_bursts_;
    return false;
  }
  /// For a send that has been counted, and that a connection would have taken. A long burst makes
  /// all pairs start over, so an endpoint whose traffic is mostly those asks for nothing.
  bool should_ask(wire::PeerId peer, std::size_t length = 0) {
    Pair& pair = pairs_[peer.packed()];
    if (std::exchange(pair.long_bursts, long_bursts_) != long_bursts_) pair.messages = 0;
    pair.messages += 1 + length / bytes_worth_a_message;
    if (pair.messages <= messages_before_asking_ << pair.requests) return false;
    pair.messages = 0;
    pair.requests = std::min(pair.requests + 1, most_doublings);
    return true;
  }
  /// A connection that has been worth its cost may soon be asked for again.
  void note_closing(wire::PeerId peer, std::uint32_t confirmed_messages) {
    if (confirmed_messages >= 4 * usual_messages_before_asking) pairs_[peer.packed()].requests = 0;
  }
  void forget(wire::PeerId peer) { pairs_.erase(peer.packed()); }

  // One congestion window covers all connections, because the agents' windows don't. It grows with
  // each acknowledgement, and halves when one is late.

  /// If not, the window grows a little, so that a message of any length is tried now and then.
  bool try_to_take_window(std::uint64_t length) {
    const bool fits = in_flight_bytes_ + length <= window_bytes_;
    if (fits) exchanged_bytes_ = (in_flight_bytes_ > 0 ? exchanged_bytes_ : 0) + length;
    fits ? void(in_flight_bytes_ += length) : widen(length / 16);
    has_sent_since_lateness_ |= fits;
    return fits;
  }
  void give_back_window(std::uint64_t length, bool is_acknowledged) {
    in_flight_bytes_ -= length;
    if (is_acknowledged) widen(length);
  }
  /// Until one has been late, each connection brings a first window, as it would by itself.
  void note_opening() {
    if (!was_ever_late_) widen(first_window_bytes);
  }
  [[nodiscard]] std::uint64_t in_flight_bytes() const { return in_flight_bytes_; }
  /// All that has been sent since nothing was in flight.
  [[nodiscard]] std::uint64_t exchanged_bytes() const { return exchanged_bytes_; }
  /// All that were in flight together count once.
  void note_lateness() {
    was_ever_late_ = true;
    if (std::exchange(has_sent_since_lateness_, false))
      window_bytes_ = std::max(window_bytes_ / 2, least_window_bytes);
  }

 private:
  static constexpr std::uint32_t longest_burst = 32;
  static constexpr std::uint32_t longest_burst_to_one = 8;
  /// The agents take as long to copy so much as to pass on a short message.
  static constexpr std::size_t bytes_worth_a_message = 8 * kibibyte;
  /// Each request doubles the number of messages before the next, up to this many times.
  static constexpr std::uint32_t most_doublings = 8;
  static constexpr std::uint64_t least_window_bytes = 4 * kibibyte;
  static constexpr std::uint64_t first_window_bytes = 64 * kibibyte;
  static constexpr std::uint64_t most_window_bytes = 2 * mebibyte;

  struct Pair {
    std::uint32_t burst = 0;
    std::uint32_t sends_in_burst = 0;
    std::uint32_t long_bursts = 0;
    std::uint32_t messages = 0;  ///< Since the last long burst or request.
    std::uint32_t requests = 0;
  };

  void widen(std::uint64_t bytes) {
    window_bytes_ = std::min(window_bytes_ + bytes, most_window_bytes);
  }

  std::uint32_t messages_before_asking_;
  std::uint32_t burst_ = 0;
  std::uint32_t sends_in_burst_ = 0;
  std::uint32_t long_bursts_ = 0;
  std::uint64_t window_bytes_ = first_window_bytes;
  std::uint64_t in_flight_bytes_ = 0;
  std::uint64_t exchanged_bytes_ = 0;
  bool was_ever_late_ = false;
  bool has_polling_agent_ = false;
  bool has_sent_since_lateness_ = false;
  reserve::HashMap<std::uint32_t, Pair> pairs_;
};

}  // namespace orrery::core
