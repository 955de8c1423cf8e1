// What a receiver at its cap on envelopes lets one line of messages send.
//
//            passed                    invited, and nothing is under way
//   open ------------> showing ------------------------------------------> probing --> open
//     |                 |   ^ passed                                          ^   taken
//     |            held v   |                                                 |
//     +---------------> held -------------------------------------------------+
//
// A line that is showing sends its envelopes in order, without payloads, so that a waiting receive
// finds its message however far back that is. After an invitation it starts over from its oldest.
#pragma once

#include "base/pool.hpp"
#include "base/time.hpp"
#include "wire/frames.hpp"

namespace orrery::core {

class Gate {
 public:
  /// `under_way` counts the line's envelopes that have had no answer.
  [[nodiscard]] bool may_send(std::uint32_t under_way) const {
    if (starts_over() || state_ == State::probing) return under_way == 0;
    return state_ != State::held;
  }
  /// Whether the next envelope leaves those that came back where they are.
  [[nodiscard]] bool is_showing() const { return state_ == State::showing && !starts_over(); }
  [[nodiscard]] bool is_shut() const { return state_ >= State::showing; }

  /// `held` or `passed`.
  void refused(wire::Verdict verdict) {
    state_ = verdict == wire::Verdict::passed ? State::showing : State::held;
    if (state_ == State::held) last_to_show_ = no_index;
  }

  /// `last_waiting` ends the part of the line that has not been shown, if there is one. That part
  /// goes first, or frequent invitations would keep the end of a long line from ever being seen.
  /// It may take half the time, or a receive that nothing matches would slow all the others down.
  void invited(PoolIndex last_waiting, Instant now) {
    invited_ = true;
    invited_at_ = now;
    if (state_ == State::showing && now >= thorough_from_) last_to_show_ = last_waiting;
  }

  /// The next envelope is about to go. True if it is the first since an invitation.
  bool pass() {
    const bool first = starts_over();
    // The first goes alone, since it may well come back again.
    if (!is_showing()) state_ = first ? State::probing : State::open;
    if (first) invited_ = false;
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
    last_to_show_ = no_index;
  }

 private:
  enum class State : std::uint8_t { open, probing, showing, held };

  [[nodiscard]] bool starts_over() const { return invited_ && last_to_show_ == no_index; }

  State state_ = State::open;
  bool invited_ = false;
  PoolIndex last_to_show_ = no_index;
  Instant invited_at_{};
  Instant thorough_from_{};
};

}  // namespace orrery::core
