#pragma once

#include <string_view>
#include <vector>

#include "bench/backend/backend.hpp"

namespace orrery::bench {

/// One transfer of a case. Times are in seconds from the start of the case.
struct Transfer {
  std::string_view group;  ///< What it is reported under.
  int source = 0;
  int target = 0;
  std::uint64_t length = 0;
  double send_at = 0;
  /// A receive at zero is posted before the case starts. A read is posted at this time.
  double receive_at = 0;
  bool read = false;
  /// The two machines may never have spoken, so the contract allows three round trips, not one.
  bool first_contact = false;
};

/// What the links can carry, in bytes per second.
struct Capacity {
  Layout layout;
  std::vector<double> port;  ///< By machine, each way.
  double copy = 0;           ///< Within a machine.
  double round_trip = 0;     ///< Between machines, in seconds.

  /// For a transfer that has the links to itself.
  [[nodiscard]] double between(int source, int target) const {
    const int from = layout.machine_of(source);
    const int to = layout.machine_of(target);
    return from == to ? copy : std::min(port[from], port[to]);
  }
};

}  // namespace orrery::bench
