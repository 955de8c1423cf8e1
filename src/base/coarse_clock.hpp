#pragma once

#include <ctime>

#include "base/time.hpp"

namespace orrery {

/// It lags the steady clock by a few milliseconds, and takes a fifth of the time to read.
inline Instant coarse_now() {
  timespec now{};
  ::clock_gettime(CLOCK_MONOTONIC_COARSE, &now);
  return Instant(now.tv_sec * 1s + now.tv_nsec * 1ns);
}

}  // namespace orrery
