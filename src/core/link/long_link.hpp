// A link so long that a harmless cut leaves time for only one new connection.
//
// That one is dialled on time whether or not the machine is heard, and is not given up early. The
// network sees to it that it gets through as soon as the cut ends.
#pragma once

#include "core/membership/machine.hpp"

#include "base/error_deadline.hpp"

namespace orrery::core {

inline bool has_long_link(const Machine& machine) {
  return machine.lease.round_trip() >= at_most(280ms);
}

}  // namespace orrery::core
