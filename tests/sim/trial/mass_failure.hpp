// Many machines of a job fail at one moment and later return, on a network where datagrams cost
// time.
//
// The checks in sim/checks take too long for millions of reports, so this run keeps its own tally.
#pragma once

#include "sim/world/world.hpp"

namespace orrery::sim {

struct MassFailurePlan {
  enum class Fault : std::uint8_t { freeze, cut };
  /// Which machines fail: evenly spaced ones, one block, or ones drawn by lot.
  enum class Pattern : std::uint8_t { spaced, block, drawn };

  std::size_t machines = 200;
  std::uint16_t ranks_per_machine = 1;
  std::size_t one_in = 4;  ///< The share of the machines that fail.
  Fault fault = Fault::freeze;
  Pattern pattern = Pattern::spaced;
  Duration length = 8s;  ///< It must be harmless, or outlast the deadline.
  bool linked = false;   ///< Whether every machine has had business with every other.
  Duration datagram_cost = 250us;
  std::uint64_t loss = 0;  ///< Of datagrams, in percent.
  std::uint64_t seed = 0;
  bool verbose = false;  ///< Whether to print each second's figures.
};

struct MassFailureResult {
  std::uint64_t false_losses = 0;  ///< Between two survivors, or any if the fault is harmless.
  std::uint64_t untold = 0;        ///< Losses that a survivor did not know of by the deadline.
  std::uint64_t still_lost = 0;    ///< At the end of the run.
  Duration slowest_loss{};         ///< From the fault until the last survivor knew of it all.
  Duration slowest_return{};       ///< From the fault's end until the last return was reported.
  std::uint64_t calm_rate = 0;     ///< The mean datagrams a second of an agent, before the fault.
  std::uint64_t mean_rate = 0;     ///< The same for running agents, in the busiest second.
  std::uint64_t peak_rate = 0;     ///< The most that any agent sent in any second.
  std::uint64_t final_rate = 0;    ///< The mean in the last second.
  std::uint64_t overflows = 0;     ///< Of the receive queues.
  std::uint64_t state_bytes = 0;   ///< Of an engine at the end, with no report acknowledged.

  [[nodiscard]] bool holds() const { return false_losses == 0 && untold == 0 && still_lost == 0; }
};

MassFailureResult run_mass_failure(const MassFailurePlan& plan);

}  // namespace orrery::sim
