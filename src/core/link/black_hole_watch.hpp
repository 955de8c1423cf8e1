// Detects a path MTU black hole (RFC 2923): a path that passes small packets and drops large ones.
//
// Heartbeats and handshakes get through such a path, so no lease ends. Whichever end waits for data
// replaces the connection after a second, and the sender then finds the new one stuck as well.
//
//   idle --(connected)--> new connection --(stuck)--> stuck --(for long enough)--> black hole
//     ^                     |        ^                 | |
//     +--(not stuck in 1 s)-+        +---(connected)---+ |
//     +--------------------(no longer stuck)-------------+
//
// A cut leaves a connection stuck too, and its back-off keeps it so for a while afterwards. So a
// connection is evidence only for as long as pongs have come without a gap since it got stuck.
// Connections that break for other reasons may each be too brief to clear the record, so their
// time adds up as well.
#pragma once

#include <algorithm>

#include "base/time.hpp"
#include "core/timing.hpp"

namespace orrery::core {

class BlackHoleWatch {
 public:
  /// This much evidence outlasts a harmless fault of 2 s.
  static constexpr TimeLimit limit = timing::lasting_path_fault;
  /// Where heartbeats are lost too, less has to do, once large packets have been stuck for so long.
  static constexpr TimeLimit least_evidence = at_most(500ms);
  static constexpr TimeLimit longest_wait = timing::longest_path_fault;
  static constexpr TimeLimit longest_gap = at_most(300ms);

  /// For how long the present connections, which need not be new, have delivered nothing.
  void note_stall(Duration length) { stall_ = std::min<Duration>(length, longest_head_start); }
  void connected() {
    time_to_get_stuck_ = at_most(1s);
    head_start_ = stall_;
    witness_ = {};
  }
  /// Asking the host costs system calls, so it is asked only while this is true.
  [[nodiscard]] bool is_watching() const { return time_to_get_stuck_ > 0ns || waited_ > 0ns; }

  /// `ponged` says whether a ping has been answered since the last sample.
  void sample(bool stuck, Duration elapsed, bool ponged = true, Duration round_trip = {}) {
    time_to_get_stuck_ = stuck ? 0ns : std::max(time_to_get_stuck_ - elapsed, Duration{});
    if (stuck || waited_ > 0ns) waited_ = std::max(waited_, head_start_) + elapsed;
    unstuck_for_ = stuck ? 0ns : unstuck_for_ + elapsed;
    if (stuck) {
      if (witness_.testifies(elapsed, ponged, longest_gap + round_trip)) evidence_ += elapsed;
    } else if (time_to_get_stuck_ == 0ns || unstuck_for_ >= time_to_forget) {
      evidence_ = waited_ = {};
    }
    stuck_ = stuck;
  }
  /// For how long large packets have been stuck, over all connections.
  [[nodiscard]] Duration waited() const { return waited_; }
  [[nodiscard]] bool wants_pongs() const { return stuck_; }
  [[nodiscard]] bool has_found_one() const {
    return stuck_ &&
           (evidence_ >= limit || (evidence_ >= least_evidence && waited_ >= longest_wait));
  }

 private:
  static constexpr TimeLimit longest_head_start = timing::harmless_silence;
  /// Both ends may replace a stuck connection, one after the other, and each has its second.
  static constexpr TimeLimit time_to_forget = at_most(2s);

  /// The pongs since the present connection got stuck.
  struct Witness {
    bool testifies(Duration elapsed, bool ponged, Duration allowed_gap) {
      if (gap > allowed_gap) return false;
      gap = ponged ? 0ns : gap + elapsed;
      has_heard |= ponged;
      return has_heard;
    }

    Duration gap{};
    bool has_heard = false;
  };

  Duration time_to_get_stuck_{};
  Duration unstuck_for_{};
  Duration stall_{};
  Duration head_start_{};  ///< The stall of the connection before this one.
  Duration waited_{};
  Duration evidence_{};
  Witness witness_;
  bool stuck_ = false;
};

}  // namespace orrery::core
