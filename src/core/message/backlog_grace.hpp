// How long a burst of small messages may wait without making any of them late.
#pragma once

#include <algorithm>

#include "core/message/selector.hpp"

namespace orrery::core {

/// Promise 5 allows a transfer 2 us for each one that overlaps it. Thousands of halos back their
/// lines up even on an idle link, as the agents are the slow part, and leaving payloads behind
/// would then only add a fetch to each. So all go eagerly for as long as the lines keep that pace.
/// This counts the messages that wait for one port.
class BacklogGrace {
 public:
  void add(std::uint64_t length, Instant now) {
    if (count_++ == 0) end_ = now + backlog_allowed;
    bytes_ += std::min(length, always_eager_limit);
    end_ = std::min(end_ + time_per_message, now + backlog_allowed + count_ * time_per_message);
  }
  void remove(std::uint64_t length) {
    --count_;
    bytes_ -= std::min(length, always_eager_limit);
  }

  [[nodiscard]] bool lasts(Instant now) const {
    return now < end_ && bytes_ <= count_ * longest_mean_length;
  }

 private:
  static constexpr Duration time_per_message = 2us;
  /// Longer payloads would not keep the pace even at 5 Gbit/s.
  static constexpr std::uint64_t longest_mean_length = 1250;

  std::int64_t count_ = 0;
  std::uint64_t bytes_ = 0;
  Instant end_;
};

}  // namespace orrery::core
