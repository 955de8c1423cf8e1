// Which pairs are worth a direct connection, and which messages are worth sending on one. Nothing
// here is needed for a right answer.
//
// A write costs its sender a system call, which the agent shares among a whole batch. A burst is
// the sends that an endpoint makes between two waits. If its bursts end in a wait at once, it holds
// their later messages until then, and writes each peer's together. Otherwise only a short burst is
// worth sending directly.
#pragma once

#include "core/bypass/direct_stream.hpp"
#include "core/bypass/pair_receiver.hpp"
#include "core/match/hash_tables.hpp"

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

  /// A thread has had nothing else to do from that time on. It is the latest time if the thread has
  /// gone on computing.
  void end_burst(Instant at) {
    is_in_hurry_ = at != Instant::max();
    if (burst_.could_hold_since) {
      // The test has written what was held, but the agent would have cost that thread less.
      const Duration delay =
          at != Instant::max() ? at - *burst_.could_hold_since : burst_.gain + 2 * most_credit;
      balance_ += burst_.gain - std::clamp<Duration>(delay, {}, longest_hold);
      balance_ = std::clamp(balance_, -longest_hold, most_credit);
    }
    burst_ = {.number = burst_.number + 1};
  }
  [[nodiscard]] bool is_in_hurry() const { return is_in_hurry_; }
  /// Whether a message may stay unwritten until the burst ends.
  [[nodiscard]] bool may_hold() const { return balance_ > Duration{}; }

  enum class Place : std::uint8_t {
    first,     ///< Or it is too long to share a write.
    later,     ///< It follows another to the same peer.
    too_late,  ///< The burst is a long one, and is left to the agent.
  };
  /// Counts a send to another machine.
  Place count_send(wire::PeerId peer, std::size_t length, Instant now) {
    if (burst_.sends > most_in_burst || reserve::is_low()) return Place::too_late;
    Pair& pair = pairs_[peer.packed()];
    if (std::exchange(pair.burst, burst_.number) != burst_.number) pair.sends_in_burst = 0;
    ++burst_.sends;
    const bool is_short = length <= DirectStream::longest_gathered;
    const bool is_later = ++pair.sends_in_burst > 1 && is_short;
    if (is_later || (!is_short && burst_.sends > 1)) {
      if (!burst_.could_hold_since) burst_.could_hold_since = now;
      // A second short message needs a write too. A long one might else be left to the agent.
      if (pair.sends_in_burst > 2) burst_.gain += write_time;
      if (!is_short && length <= wire::direct_payload_limit)
        burst_.gain += static_cast<Duration::rep>(length) * agents_time_per_byte;
    }
    const bool is_own_write = is_short && !(is_later && may_hold());
    const bool is_too_long =
        burst_.sends > most_in_burst || pair.sends_in_burst > most_in_burst_to_one ||
        (is_own_write &&
         (++burst_.writes > most_writes || pair.sends_in_burst > most_writes_to_one));
    if (is_too_long && !std::exchange(burst_.is_long, true)) ++long_bursts_;
    return burst_.is_long ? Place::too_late : is_later ? Place::later : Place::first;
  }
  /// The post that was counted last has taken so long, mostly for its write. That is no delay which
  /// holding would bring.
  void discount(Duration time) {
    if (burst_.could_hold_since) *burst_.could_hold_since += time;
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

  [[nodiscard]] bool has_window_for(std::uint64_t length) const {
    return in_flight_bytes_ + length <= window_bytes_;
  }
  /// From then on each message asks for its answer. So one that `fits_half_window` waits for no
  /// timer.
  [[nodiscard]] bool is_window_half_full() const { return !fits_half_window(in_flight_bytes_); }
  [[nodiscard]] bool fits_half_window(std::uint64_t length) const {
    return length <= window_bytes_ / 2;
  }
  /// The window grows a little, so that a message of any length is tried now and then.
  void note_lack_of_window(std::uint64_t length) { widen(length / 16); }
  void take_window(std::uint64_t length) {
    exchanged_bytes_ = (in_flight_bytes_ > 0 ? exchanged_bytes_ : 0) + length;
    in_flight_bytes_ += length;
    has_sent_since_lateness_ = true;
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
  /// These two count the short messages of a burst that take a write each.
  static constexpr std::uint32_t most_writes = 32;
  static constexpr std::uint32_t most_writes_to_one = 8;
  /// The last burst may not have been acknowledged yet.
  static constexpr std::uint32_t most_in_burst_to_one = wire::KeptSends::capacity / 2;
  static constexpr std::uint32_t most_in_burst = 4 * most_in_burst_to_one;
  static constexpr Duration write_time = 4us;
  static constexpr Duration agents_time_per_byte = 2ns;
  /// The progress thread writes what is held at its next tick.
  static constexpr Duration longest_hold = PairReceiver::tick_interval;
  /// One burst that ends in compute outweighs any number of earlier ones.
  static constexpr Duration most_credit = 200us;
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

  struct Burst {
    std::uint32_t number = 0;
    std::uint32_t sends = 0;
    std::uint32_t writes = 0;
    bool is_long = false;
    std::optional<Instant> could_hold_since;
    Duration gain{};
  };

  void widen(std::uint64_t bytes) {
    window_bytes_ = std::min(window_bytes_ + bytes, most_window_bytes);
  }

  std::uint32_t messages_before_asking_;
  Burst burst_;
  /// What holding has gained in the last bursts, or would have, less the delays that it brought.
  Duration balance_{};
  std::uint32_t long_bursts_ = 0;
  std::uint64_t window_bytes_ = first_window_bytes;
  std::uint64_t in_flight_bytes_ = 0;
  std::uint64_t exchanged_bytes_ = 0;
  bool is_in_hurry_ = false;
  bool was_ever_late_ = false;
  bool has_polling_agent_ = false;
  bool has_sent_since_lateness_ = false;
  reserve::HashMap<std::uint32_t, Pair> pairs_;
};

}  // namespace orrery::core
