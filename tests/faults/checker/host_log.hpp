// The host log: what was measured without Orrery, to judge promise 5. Each line is one of
//
//     network-rate BYTES_A_SECOND
//     copy-rate BYTES_A_SECOND
//     round-trip SECONDS
//     stolen SECONDS
//     stall CORE START END
//     held-rank RANK START END
//     held-agent MACHINE START END
#pragma once

#include <array>
#include <istream>
#include <map>
#include <string>
#include <vector>

#include "faults/checker/fault_log.hpp"
#include "faults/record.hpp"

namespace orrery::faults {

/// A rank, or the agent of a machine.
struct Party {
  bool is_agent;
  int number;

  auto operator<=>(const Party&) const = default;
};

/// The two ranks of a transfer.
using Ends = std::array<Place, 2>;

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
  /// For each party, in order: when a thread of it was running or ready to run on a stalled core.
  std::map<Party, std::vector<Span>> holds;

  /// The most time within `span` that any one core was stalled.
  [[nodiscard]] Time stalled_within(Span span) const;
  /// The time within `span` in which either rank or either's agent was held.
  [[nodiscard]] Time held_within(Span span, const Ends& ends) const;
  /// A line for each core that was stalled within `span`, and for each of those that was held, with
  /// milliseconds from its start.
  [[nodiscard]] std::string describe(Span span, const Ends& ends) const;
};

/// Throws on a line that it doesn't understand, and if a rate is missing.
HostLog read_host_log(std::istream& log);

}  // namespace orrery::faults
