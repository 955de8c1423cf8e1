// The host log: what was measured without Orrery, to judge promise 5. Each line is one of
//
//     network-rate BYTES_A_SECOND
//     copy-rate BYTES_A_SECOND
//     round-trip SECONDS
//     stolen SECONDS
//     stall CORE START END
#pragma once

#include <istream>
#include <map>
#include <string>
#include <vector>

#include "faults/record.hpp"

namespace orrery::faults {

struct HostLog {
  /// The lower of the link's configured rate and raw TCP's.
  double network_rate = 0;
  double copy_rate = 0;
  Time round_trip = 0;
  /// What the hypervisor had taken from all cores, from the run's start to this job's end. It is
  /// only reported.
  Time stolen = 0;
  /// For each core, in order: when the host ran nothing on it.
  std::map<int, std::vector<Span>> stalls;

  /// The most time within `span` that any one core was stalled.
  [[nodiscard]] Time stalled_within(Span span) const;
  /// A line for each core that was stalled within `span`, with milliseconds from its start.
  [[nodiscard]] std::string describe(Span span) const;
};

/// Throws on a line that it doesn't understand, and if a rate is missing.
HostLog read_host_log(std::istream& log);

}  // namespace orrery::faults
