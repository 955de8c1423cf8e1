// Finds how fast one card carries slices to one machine, from how its queue shrinks.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.hpp"

namespace orrery::net {

class CardMeter {
 public:
  /// `queued` is what its lanes have yet to deliver.
  void sample(std::uint64_t queued, Instant now) {
    const double elapsed = (now - std::exchange(sampled_at_, now)) / 1.0s;
    const auto drained = static_cast<double>(queued_ - std::min(queued, queued_));
    // A queue that has run empty shows only that the card is at least so fast.
    if (queued > 0 || elapsed * bytes_ < drained * seconds_) {
      const double kept = memory / (memory + elapsed);
      bytes_ = std::max(kept * bytes_ + drained, 1.0);
      seconds_ = kept * seconds_ + elapsed;
    } else {
      // A card that is too slow to be chosen gets another try in time.
      seconds_ *= 1 - std::min(elapsed, memory) / time_to_forget;
    }
    queued_ = queued;
  }
  void add(std::uint64_t bytes) { queued_ += bytes; }
  [[nodiscard]] double seconds_to_deliver(std::uint64_t further_bytes) const {
    return static_cast<double>(queued_ + further_bytes) * std::max(seconds_ / bytes_, least_cost);
  }

 private:
  /// These are in seconds, and the last for each byte.
  static constexpr double memory = 0.1;
  static constexpr double time_to_forget = 2;
  static constexpr double least_cost = 1e-11;

  std::uint64_t queued_ = 0;
  Instant sampled_at_ = Clock::now();
  double bytes_ = 1;
  double seconds_ = 0;
};

}  // namespace orrery::net
