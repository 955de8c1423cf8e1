#pragma once

#include <algorithm>

#include "base/time.hpp"
#include "wire/core_layout.hpp"

namespace orrery::rank {

/// How long a post waits for a neighbour. One that is in the library is going to answer, so the
/// time counts only from when it was last seen there.
class PostPatience {
 public:
  /// Where the kernel places the ranks, the neighbour may need the very core that waits for it.
  explicit PostPatience(Duration patience, wire::CoreLayout layout = wire::CoreLayout::unknown)
      : may_prolong_(layout != wire::CoreLayout::unknown && patience > 0ns),
        patience_(patience),
        end_(start_ + patience) {}

  bool lasts(bool is_attentive) {
    const Instant now = Clock::now();
    if (is_attentive && may_prolong_) end_ = std::min(now, start_ + longest_prolonging) + patience_;
    return now < end_;
  }

 private:
  /// It may have been stopped there.
  static constexpr Duration longest_prolonging = 1ms;

  bool may_prolong_;
  Duration patience_;
  Instant start_ = Clock::now();
  Instant end_;
};

}  // namespace orrery::rank
