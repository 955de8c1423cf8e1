// How a failed expectation shows the core's values.
#pragma once

#include <fmt/format.h>

#include <ostream>

#include "sim/world/operation.hpp"

namespace orrery {

inline void PrintTo(Cause cause, std::ostream* out) {
  *out << fmt::format("{}", cause);
}

}  // namespace orrery
