// Tells a path that is cut from one on which the stream has only been unlucky.
//
// TCP backs off, so a stream gets a few tries before the deadline, and a new connection takes five
// round trips. Behind a full queue, on a lossy link or between cuts in a row, all of those can
// fail. So an end that has stalled knocks, many times a second: it opens a spare connection and
// sends one packet of full size, which the other agent answers within two round trips. A lasting
// cut or black hole can't be older than the last knock that was answered, so its deadline runs from
// that.
#pragma once

#include <algorithm>

#include "core/timing.hpp"

namespace orrery::core {

class Knocks {
 public:
  /// Knocking begins at this age of a stall, and again when the last answer is as old.
  static constexpr TimeLimit interval = at_most(1s);

  void note_answer(Instant knocked_at) { answered_for_ = std::max(answered_for_, knocked_at); }
  /// A knock or a dial of the other end has arrived.
  void note_caller(Instant now) { called_at_ = std::max(called_at_, now); }
  /// For each tick in which an error can't wait for the stream, however open its path is.
  void overrule(Instant now) { overruled_at_ = now; }

  [[nodiscard]] bool are_overruled(Instant now) const {
    return now - overruled_at_ < 4 * tick_interval;
  }
  [[nodiscard]] bool are_due(Instant now) const { return now - answered_for_ >= interval; }
  /// For how long nothing has shown that large packets get there.
  [[nodiscard]] Duration since_answer(Instant now) const { return now - answered_for_; }
  /// The same for all that the stream needs. A firewall may stop the dials of one end alone, so the
  /// end that doesn't dial must also have been called.
  [[nodiscard]] Duration since_proof(Instant now, bool dials) const {
    return now - (dials ? answered_for_ : std::min(answered_for_, called_at_));
  }

 private:
  Instant answered_for_{-1h};
  Instant called_at_{-1h};
  Instant overruled_at_{-1h};
};

}  // namespace orrery::core
