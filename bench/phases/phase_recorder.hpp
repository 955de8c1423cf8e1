#pragma once

#include "base/descriptor.hpp"
#include "bench/harness/run.hpp"
#include "bench/phases/halo_watch.hpp"
#include "bench/phases/read_watch.hpp"
#include "bench/phases/step_table.hpp"

namespace orrery::bench {

/// One rank's part in `--phases`. Within a step it only reads clocks. Between steps it matches the
/// machines' clocks, and sends what it measured to rank 0, which keeps one table for each step.
class PhaseRecorder {
 public:
  /// Collective. `agent` is given on one rank of each machine.
  PhaseRecorder(Run& run, std::optional<pid_t> agent);

  /// Collective and untimed. The step's barriers follow.
  void begin_step();
  /// A phase has ended.
  void note(int phase);
  /// Counts towards the longest wait of the phase.
  void note_wait(int phase, const Awaited& awaited);
  /// Collective and untimed. Step 0 is left out of the table. `measured` has the compute's time and
  /// the bytes.
  void end_step(int number, RankStep measured);
  /// Collective.
  void report();

  HaloWatch halos;
  ReadWatch reads;

 private:
  struct Usage {
    Duration thread{};
    Duration queued{};
    Duration with_helpers{};
  };
  [[nodiscard]] Usage usage() const;

  Run& run_;
  std::unique_ptr<Backend> backend_;  ///< Has a context of its own, beside the step's.
  std::optional<pid_t> agent_;
  CommonClock clock_;
  Descriptor schedule_;

  std::array<Instant, Phase::count> ended_{};
  std::array<Awaited, Phase::count> awaited_{};
  Usage at_start_;
  Usage at_computed_;
  CoreTimes core_at_start_;
  std::vector<bool> cores_;  ///< By number: whether the rank could use it as the step began.

  Histogram halo_times_;
  std::vector<StepTable> steps_;
};

}  // namespace orrery::bench
