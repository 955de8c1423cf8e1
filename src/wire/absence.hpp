// Tells a loss that an endpoint's own absence has caused from one that is the peer's doing.
#pragma once

#include "wire/reports.hpp"

namespace orrery::wire {

/// The mark is in the report's spare word.
inline void mark_own_absence(PeerReport& report) {
  report.unused_too = 1;
}

inline bool tells_of_own_absence(const PeerReport& report) {
  return report.unused_too != 0;
}

}  // namespace orrery::wire
