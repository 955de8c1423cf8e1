// How one machine has spent the last few seconds. core/laggards/laggards.hpp compares the machines.
#pragma once

#include <vector>

#include "wire/identity.hpp"

namespace orrery::wire {

/// Thousandths of the time.
using Share = std::uint16_t;

/// Of a process's main thread.
struct RankPace {
  Slot slot;          ///< One of its endpoints.
  Share waiting = 0;  ///< In the library. The next two are of the rest of the time.
  Share stolen = 0;   ///< By a hypervisor, or by processes that are not the job's.
  Share interrupts = 0;
  std::uint32_t waits_per_second = 0;
};

/// Of the slices from another machine, and the control stream to it.
struct LinkPace {
  MachineId peer;
  Share busy = 0;
  Share stalled = 0;  ///< It was busy, and the ranks here waited.
  std::uint16_t unused = 0;
  std::uint64_t round_trip_microseconds = 0;  ///< With no queue. 0 if it is not known.
  std::uint64_t bytes_per_second = 0;         ///< Busy or not.
};

struct Pace {
  /// What a hypervisor has taken of the time that the machine's cores wanted.
  Share stolen = 0;
  /// A rank is listed once it has been watched for long enough, and while it runs or waits at all.
  std::vector<RankPace> ranks;
  std::vector<LinkPace> links;
};

}  // namespace orrery::wire
