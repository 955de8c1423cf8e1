// Where one step's time went, worked out from what all its ranks measured.
#pragma once

#include <span>
#include <vector>

#include "bench/backend/backend.hpp"
#include "bench/phases/rank_step.hpp"

namespace orrery::bench {

/// The ways in which a rank spends its time until it joins the allreduce, and then in that.
struct Part {
  enum : std::uint8_t {
    barrier,
    compute,
    library,
    queued,
    stolen,
    reads,
    halos,
    blocks,
    others,
    count,
  };
};
using Parts = std::array<double, Part::count>;

/// Why a machine was among the last. The first ones are the parts of the same names.
struct Reason {
  enum : std::uint8_t { slow_machine = Part::others, late_receive, count };
};

struct Straggler {
  std::uint8_t reason = 0;
  /// The slow machine for which it waited, or else its own.
  int machine = 0;
};

/// When half of the machines had finished, when 90% had, and when the last had.
using Spread = std::array<double, 3>;

/// Times are in milliseconds, from when the first rank left the barrier.
struct StepTable {
  StepTable(std::span<const RankStep> ranks, Layout layout);

  std::array<Spread, Phase::count> finished{};
  /// The mean rank's time until 90% of the machines had their blocks. The parts add up to that.
  Parts spent{};
  /// What the last rank of all spent beyond the median rank, before the allreduce.
  Parts last_rank_excess{};
  /// The last tenth of the machines, and at least one.
  std::vector<Straggler> stragglers;

  /// The mean rank's, and the mean machine's.
  double compute_ms = 0;
  double helpers_ms = 0;
  CoreTimes core;
  /// In its busier direction.
  double busiest_machine_bytes = 0;
  /// The median machine's, and the worst machine's.
  double round_trip_ms = 0;
  double clock_error_ms = 0;
};

}  // namespace orrery::bench
