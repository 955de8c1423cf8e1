// Backpressure on one line of messages, whose receiver may be at its cap on envelopes.
//
//            an envelope comes back
//   open ------------------------------> shut
//     ^                                    |
//     +-- invited, and nothing under way --+
//
// A shut line offers only what the receiver's waiting receives want (core/protocol/wants.hpp). Its
// other messages wait until it starts over from the oldest.
#pragma once

#include <algorithm>

#include "wire/frames.hpp"

namespace orrery::core {

class Gate {
 public:
  /// A line stops while this many of its envelopes await the receiver's decision. That bounds what
  /// a receiver which is slow or stopped costs its agent.
  static constexpr std::uint32_t undecided_limit = 4096;

  /// `under_way` counts the line's envelopes that have had no answer.
  [[nodiscard]] bool may_send(std::uint64_t under_way) const {
    if (shut_) return under_way <= most_offers_;
    if (invited_) return under_way == 0;
    // The receiver may have little room, so the line speeds up only as the answers come.
    const std::uint64_t answered = sent_ - std::min(under_way, sent_);
    return under_way <= answered * speed_up || (sent_ < first_count && sent_bytes_ < first_bytes);
  }
  [[nodiscard]] bool is_shut() const { return shut_; }
  [[nodiscard]] bool is_invited() const { return invited_; }

  /// The receiver is `local` if it is of the sender's machine.
  void shut(bool local) {
    most_offers_ = local ? most_local_offers : at_full_speed;
    shut_ = true;
  }
  void invite() { invited_ = true; }
  void open() {
    shut_ = false;
    sent_ = at_full_speed;
  }

  /// The next envelope is about to go. True if the line starts over with it.
  bool count_envelope(std::uint64_t payload_bytes, bool ends_backlog) {
    const bool first = !shut_ && std::exchange(invited_, false);
    if (first) sent_ = sent_bytes_ = 0;
    sent_bytes_ += payload_bytes;
    sent_ = ends_backlog ? at_full_speed : sent_ + 1;
    return first;
  }

 private:
  /// In each round trip.
  static constexpr std::uint64_t speed_up = 8;
  /// No window holds up a line within a machine, and the agent handles all of it in one round.
  static constexpr std::uint64_t most_local_offers = 1024;
  /// A line that starts over sends this much before the first answer, which saves a short line two
  /// round trips. The payloads are wasted if the receiver still has no room.
  static constexpr std::uint64_t first_count = 32;
  static constexpr std::uint64_t first_bytes = 32 * kibibyte;
  static constexpr std::uint64_t at_full_speed = UINT32_MAX;  ///< More than any window holds.

  bool shut_ = false;
  bool invited_ = false;
  std::uint64_t most_offers_ = at_full_speed;
  std::uint64_t sent_ = at_full_speed;  ///< Since it started over.
  std::uint64_t sent_bytes_ = 0;        ///< Of their payloads.
};

}  // namespace orrery::core
