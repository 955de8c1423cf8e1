// Whether the engine has more small operations than one core can serve.
#pragma once

#include <utility>

#include "base/time.hpp"

namespace orrery::agent {

inline long knob(const char* name, long usual) { const char* v = getenv(name); return v ? atol(v) : usual; }

/// It goes by their rate. The share of time that the engine is busy would not do, since a single
/// chain of requests keeps it busy too, and gains nothing by other cores.
class Saturation {
 public:
  void count(std::size_t events) { events_ += events; }

  /// For each round.
  bool review(Instant now) {
    if (const Duration span = now - counted_since_; span >= shortest_span) {
      if (std::exchange(events_, 0) * longest_interval >= span) until_ = now + lasting_time;
      counted_since_ = now;
    }
    return now < until_;
  }

 private:
  const Duration longest_interval = 1ns * knob("X_INTERVAL", 2500);
  static constexpr Duration shortest_span = 1ms;
  static constexpr Duration lasting_time = 5ms;

  std::size_t events_ = 0;
  Instant counted_since_;
  Instant until_;
};

}  // namespace orrery::agent
