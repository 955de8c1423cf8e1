// How many transfers were held to promise 5, and how they fared.
#pragma once

#include <algorithm>
#include <cstdint>

namespace orrery::sim {

struct Timings {
  std::uint64_t timed = 0;
  std::uint64_t late = 0;        ///< Of those that were timed. Each is a violation.
  std::uint64_t apart = 0;       ///< Those that overlapped a fault, and so have no deadline.
  std::uint64_t slow_apart = 0;  ///< Of those, how many would have been late.
  double worst = 0;              ///< The largest share of its bound that a timed one took.

  Timings& operator+=(const Timings& other) {
    timed += other.timed;
    late += other.late;
    apart += other.apart;
    slow_apart += other.slow_apart;
    worst = std::max(worst, other.worst);
    return *this;
  }
};

}  // namespace orrery::sim
