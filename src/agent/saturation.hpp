// Whether small operations are queueing for the engine, so that its rate counts for more than
// anybody's latency.
//
// A high rate alone doesn't show that. A stencil's short steps have one too, but they empty the
// engine each time, and would wait for the rank whose core a saturated engine takes.
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace orrery::agent {

class Saturation {
 public:
  /// An event is a report to a rank, or a copy.
  void count(std::size_t events) { events_ += events; }

  /// For each round, with the number of this machine's operations that have yet to end.
  [[nodiscard]] bool review(Instant now, std::size_t under_way) {
    has_drained_ |= under_way < least_under_way;
    if (const Duration span = now - span_start_; span >= shortest_span) {
      if (!has_drained_ && static_cast<Duration::rep>(events_) * longest_interval >= span)
        until_ = now + lasting_time;
      span_start_ = now;
      events_ = 0;
      has_drained_ = false;
    }
    return now < until_;
  }

 private:
  static constexpr std::size_t least_under_way = 64;
  /// Between two events. The engine takes about half as long for one.
  static constexpr Duration longest_interval = 2500ns;
  static constexpr Duration shortest_span = 2ms;
  static constexpr Duration lasting_time = 5ms;

  std::size_t events_ = 0;
  bool has_drained_ = false;
  Instant span_start_;
  Instant until_;
};

}  // namespace orrery::agent
