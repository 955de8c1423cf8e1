// Detects a path MTU black hole (RFC 2923): a path that passes small packets and drops large ones.
//
// Heartbeats and handshakes get through such a path, so no lease ends. Whichever end waits for data
// replaces the connection after a second, and the sender then finds the new one stuck as well.
//
//   idle --(connected)--> new connection --(stuck)--> stuck --(for `limit` in all)--> black hole
//     ^                     |        ^                 | |
//     +--(not stuck in 1 s)-+        +---(connected)---+ |
//     +--------------(no longer stuck, or heartbeats are lost too)
#pragma once

#include <algorithm>

#include "base/time.hpp"

namespace orrery::core {

class BlackHoleWatch {
 public:
  /// This outlasts a harmless fault of 2 s. With a second for the first redial, and the time that
  /// each new connection takes to get stuck, the verdict still comes within about 4 s.
  static constexpr Duration limit = 2600ms;

  void connected() { time_to_get_stuck_ = 1s; }
  /// Asking the host costs system calls, so it is asked only while this is true.
  [[nodiscard]] bool is_watching() const { return time_to_get_stuck_ > 0ns || stuck_for_ > 0ns; }

  void sample(bool stuck, Duration elapsed) {
    time_to_get_stuck_ = stuck ? 0ns : std::max(time_to_get_stuck_ - elapsed, Duration{});
    if (stuck) {
      stuck_for_ += elapsed;
    } else if (time_to_get_stuck_ == 0ns) {
      stuck_for_ = {};
    }
  }
  [[nodiscard]] bool has_found_one() const { return stuck_for_ >= limit; }

 private:
  Duration time_to_get_stuck_{};
  Duration stuck_for_{};
};

}  // namespace orrery::core
