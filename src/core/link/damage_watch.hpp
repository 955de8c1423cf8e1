// Decides what follows when the checksum keeps finding damage on a link.
//
// Damage breaks the connection, and a new one repeats the bytes. If a path damages every large
// packet, that goes on for ever: handshakes and heartbeats pass, and the network delivers bytes all
// the time, so no lease ends and nothing counts as stalled. So this counts the tries in a row that
// have brought nothing but damage. After many, the next waits for a tick, and in the end it is a
// cut.
#pragma once

#include "base/time.hpp"
#include "core/timing.hpp"

namespace orrery::core {

/// For the control stream or for the lanes, since small frames may pass while no slice does.
class DamageWatch {
 public:
  /// Damage that has lasted so long is no harmless fault of 2 s.
  static constexpr TimeLimit limit = timing::lasting_path_fault;
  /// Thousands of connections a second would use up ports, and fill the queues of listeners.
  static constexpr int prompt_tries = 16;

  /// `progress` is any count that rises when something of the kind that is damaged gets through.
  void note(Instant now, std::uint64_t progress, Duration round_trip) {
    // A try takes about six round trips.
    if (progress != progress_ || now - last_ > at_most(1s) + 8 * round_trip) {
      first_ = now;
      tries_ = 0;
    }
    progress_ = progress;
    last_ = now;
    if (!is_pending_) ++tries_;
    is_pending_ = true;
  }
  void connection_ended() { is_pending_ = false; }

  /// Whether the present connection is damaged, and should be replaced only at the next tick.
  [[nodiscard]] bool backs_off() const {
    return is_pending_ && (tries_ > prompt_tries || is_a_cut());
  }
  [[nodiscard]] bool is_a_cut() const { return is_pending_ && last_ - first_ >= limit; }

 private:
  Instant first_;
  Instant last_{-1h};
  std::uint64_t progress_ = 0;
  int tries_ = 0;
  bool is_pending_ = false;
};

}  // namespace orrery::core
