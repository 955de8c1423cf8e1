// What a receiver at its cap on envelopes lets one line of messages send.
//
//          +------ passed ------> showing ------+
//          |                      |     ^       |  invited to start over,
//   open --+                 held |     | rest  +--------------------------> open
//          |                      v     |       |  and nothing is under way
//          +------- held -------> held -+-------+
//
// A line that is showing sends its envelopes in order, without payloads, so that a waiting receive
// finds its message however far back that is. Those that came back wait until it starts over.
#pragma once

#include "base/pool.hpp"
#include "base/time.hpp"
#include "wire/frames.hpp"

namespace orrery::core {

class Gate {
 public:
  /// `under_way` counts the line's envelopes that have had no answer.
  [[nodiscard]] bool may_send(std::uint64_t under_way) const {
    if (starts_over()) return under_way == 0;
    // What is wanted may be near the front, so the line speeds up only as the answers come.
    const std::uint64_t answered = sent_ - std::min(under_way, sent_);
    if (state_ == State::open)
      return under_way <= answered * speed_up || (sent_ < first_count && sent_bytes_ < first_bytes);
    return state_ == State::showing && under_way <= std::max(answered * speed_up, first_showing);
  }
  /// Whether the next envelope leaves those that came back where they are.
  [[nodiscard]] bool is_showing() const { return state_ == State::showing && !starts_over(); }
  [[nodiscard]] bool is_shut() const { return state_ != State::open; }

  /// `held` or `passed`.
  void refused(wire::Verdict verdict) {
    state_ = verdict == wire::Verdict::passed ? State::showing : State::held;
    if (state_ == State::held) last_to_show_ = no_index;
  }
  void asked_for_rest() {
    if (state_ == State::held) state_ = State::showing;
  }

  /// `last_waiting` ends the part of the line that has not been shown, if there is one. That part
  /// goes first, or frequent invitations would keep the end of a long line from ever being seen.
  /// It may take half the time, or a receive that nothing matches would slow all the others down.
  void invited(PoolIndex last_waiting, Instant now) {
    invited_ = true;
    invited_at_ = now;
    if (state_ == State::showing && now >= thorough_from_) last_to_show_ = last_waiting;
  }

  /// The next envelope is about to go. True if the line starts over with it.
  bool count_envelope(std::uint64_t payload_bytes, bool ends_backlog) {
    const bool first = starts_over();
    if (first) {
      state_ = State::open;
      invited_ = false;
      sent_ = sent_bytes_ = 0;
    }
    sent_bytes_ += payload_bytes;
    sent_ = ends_backlog ? at_full_speed : sent_ + 1;
    return first;
  }

  /// An operation has left the line, and has been sent unless it had ended.
  void left(PoolIndex operation, Instant now) {
    if (operation != last_to_show_) return;
    last_to_show_ = no_index;
    thorough_from_ = now + (now - invited_at_);
  }

  /// The receiver has forgotten that it refused anything.
  void open() {
    state_ = State::open;
    sent_ = at_full_speed;
    last_to_show_ = no_index;
  }

 private:
  enum class State : std::uint8_t { open, showing, held };

  /// In each round trip.
  static constexpr std::uint64_t speed_up = 8;
  static constexpr std::uint64_t first_showing = 256;
  /// A line that starts over sends this much before the first answer, which saves a short line two
  /// round trips. The payloads are wasted if the receiver still has no room.
  static constexpr std::uint64_t first_count = 32;
  static constexpr std::uint64_t first_bytes = 32 * kibibyte;
  static constexpr std::uint64_t at_full_speed = UINT32_MAX;  ///< More than any window holds.

  [[nodiscard]] bool starts_over() const { return invited_ && last_to_show_ == no_index; }

  State state_ = State::open;
  bool invited_ = false;
  PoolIndex last_to_show_ = no_index;
  std::uint64_t sent_ = at_full_speed;  ///< Since it started over.
  std::uint64_t sent_bytes_ = 0;        ///< Of their payloads.
  Instant invited_at_{};
  Instant thorough_from_{};
};

}  // namespace orrery::core
