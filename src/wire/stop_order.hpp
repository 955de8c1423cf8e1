// The order to stop a job that outlives its machines. Launchers may have lost their links by then,
// or never had one, so the agents carry it too.
#pragma once

#include <cstdint>

namespace orrery::wire {

/// A packet between an agent and its owner, beside those of wire/job_table.hpp. The owner gives the
/// order with it. The agent says it once it has the order, and again once it has passed that on.
struct StopOrder {
  std::uint8_t status = 0;  ///< For the job. It is 0 only where there is no order.
  std::uint8_t passed_on = 0;
  std::uint8_t unused = 0;  ///< Makes its length differ from that of the other packets.

  friend bool operator==(const StopOrder&, const StopOrder&) = default;
};

}  // namespace orrery::wire
