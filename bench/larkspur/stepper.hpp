// The Larkspur step, and its timing.
#pragma once

#include "bench/harness/team.hpp"
#include "bench/larkspur/backlog.hpp"
#include "bench/larkspur/exchange.hpp"
#include "bench/larkspur/tree_walk.hpp"

namespace orrery::bench {

/// Where a rank's time goes, beside its compute. What is left of the step is the allreduce.
inline constexpr std::array<std::pair<const char*, const char*>, 4> phases{{
    {"posting_ms", "  posting at the start, ms"},
    {"between_pieces_ms", "  between pieces of compute, ms"},
    {"last_reads_ms", "  finishing the reads, ms"},
    {"last_messages_ms", "  finishing the messages, ms"},
}};

/// What a step cost besides its compute, as a mean over the job.
struct StepCosts {
  /// The CPU time of one machine's ranks and agent, polling included.
  double overhead_cpu_s = 0;
  /// How much later than its compute alone a rank reached the end of its compute.
  double lost_ms = 0;
};

/// The largest of each over all ranks and threads.
struct StepTimes {
  double step_ms = 0;
  double compute_ms = 0;
  double wire_ms = 0;
  std::array<double, phases.size()> phase_ms{};
  bool healthy = true;  ///< Whether no rank had counted an error by the step's end.
  StepCosts costs;

  [[nodiscard]] double ratio() const { return step_ms / std::max(compute_ms, wire_ms); }
};

/// One thread's part in the steps, which it takes with the same thread of every other rank. All its
/// calls are collective, among the threads of the team too.
class Stepper {
 public:
  Stepper(Run& run, Team& team, int thread, double work_rate);

  /// `at_start` is timed as part of the step, and runs before any of its traffic.
  StepTimes step(int number, const std::function<void()>& at_start = {});
  /// The same work with no communication. Returns the largest CPU time, in milliseconds.
  double quiet_step();

  /// Collective. Adds what `--phases` has found.
  void report_phases();

  [[nodiscard]] Backlog& backlog() { return backlog_; }
  [[nodiscard]] const Exchange& exchange() const { return exchange_; }

 private:
  void line_up();
  void take_largest(std::span<double> values);
  Duration compute(int silence_start);
  Duration sleep(int silence_start);
  void between_pieces(int done, int silence_start);
  void finish_reads();
  Instant end_of(int phase);
  double wire_milliseconds();
  [[nodiscard]] Duration cpu_time() const;
  StepCosts average(Duration overhead, Duration lost);

  Run& run_;
  Backend& backend_;
  Team& team_;
  int thread_;
  double work_rate_;
  int pieces_;
  std::optional<pid_t> agent_;  ///< Only for the one rank of each machine that accounts for it.
  std::unique_ptr<PhaseRecorder> recorder_;  ///< Null without `--phases`.
  Neighbours neighbours_;
  TreeWalk walk_;
  Backlog backlog_;
  Exchange exchange_;
};

}  // namespace orrery::bench
