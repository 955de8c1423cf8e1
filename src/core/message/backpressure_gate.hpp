// How many of its oldest messages a held line may send, for the receiver to keep.
#pragma once

#include <algorithm>

#include "base/bytes.hpp"

namespace orrery::core {

/// The room may be small, so a line that starts over speeds up only as the answers come.
class BackpressureGate {
 public:
  /// `under_way` counts the line's envelopes that have had no answer.
  [[nodiscard]] bool may_send(std::uint64_t under_way) const {
    const std::uint64_t answered = sent_ - std::min(under_way, sent_);
    return !shut_ &&
           (under_way <= answered * speed_up || (sent_ < first_count && sent_bytes_ < first_bytes));
  }
  [[nodiscard]] bool is_shut() const { return shut_; }

  void shut() { shut_ = true; }
  void open() {
    shut_ = false;
    sent_ = sent_bytes_ = 0;
  }
  void count_envelope(std::uint64_t payload_bytes) {
    ++sent_;
    sent_bytes_ += payload_bytes;
  }

 private:
  /// In each round trip.
  static constexpr std::uint64_t speed_up = 8;
  /// A line that starts over sends this much before the first answer, which saves a short line two
  /// round trips. The payloads are wasted if the receiver still has no room.
  static constexpr std::uint64_t first_count = 32;
  static constexpr std::uint64_t first_bytes = 32 * kibibyte;

  bool shut_ = true;
  std::uint64_t sent_ = 0;        ///< Since it started over.
  std::uint64_t sent_bytes_ = 0;  ///< Of their payloads.
};

}  // namespace orrery::core
