// A run of Larkspur steps, and its report.
#include <deque>
#include <thread>

#include "bench/harness/samples.hpp"
#include "bench/harness/usage.hpp"
#include "bench/larkspur/stepper.hpp"
#include "bench/scenarios.hpp"

namespace orrery::bench {
namespace {

constexpr int least_steps_per_quiet_step = 5;
constexpr int most_quiet_steps = 20;
constexpr int progress_lines = 20;

struct History {
  Samples ratio, step_ms, added_ms, compute_ms, quiet_compute_ms, overhead_cpu_s, lost_ms;
  std::array<Samples, phases.size()> phase_ms;
  std::uint64_t wire_bound_steps = 0;
  double first_step_ms = 0;

  void add(const StepTimes& times) {
    ratio.add(times.ratio());
    step_ms.add(times.step_ms);
    added_ms.add(times.step_ms - times.compute_ms);
    compute_ms.add(times.compute_ms);
    overhead_cpu_s.add(times.costs.overhead_cpu_s);
    lost_ms.add(times.costs.lost_ms);
    for (std::size_t phase = 0; phase < phases.size(); ++phase) {
      phase_ms[phase].add(times.phase_ms[phase]);
    }
    if (times.wire_ms > times.compute_ms) ++wire_bound_steps;
  }
};

/// What one thread works with. The first uses the rank's own run, and so MPI_COMM_WORLD.
struct Worker {
  Worker(Run& rank, Team& team, int thread, double work_rate)
      : backend(thread > 0 ? rank.backend.duplicate(Matching::separate) : nullptr),
        run(backend ? std::make_unique<Run>(*backend, rank.options) : nullptr),
        stepper(run ? *run : rank, team, thread, work_rate) {}

  std::unique_ptr<Backend> backend;
  std::unique_ptr<Run> run;
  Stepper stepper;
};

/// Every thread of every rank gets the same history.
History take_steps(Stepper& stepper, int steps, bool aloud) {
  const int steps_per_quiet_step = std::max(least_steps_per_quiet_step, steps / most_quiet_steps);
  History history;
  stepper.backlog().pile_up();
  // Step 0 opens the connections, so it is verified like the rest but reported apart.
  StepTimes times = stepper.step(0);
  history.first_step_ms = times.step_ms;
  for (int step = 1; step <= steps && times.healthy; ++step) {
    if (step % steps_per_quiet_step == 1) history.quiet_compute_ms.add(stepper.quiet_step());
    times = stepper.step(step);
    history.add(times);
    if (aloud && step % std::max(1, steps / progress_lines) == 0) {
      fmt::print(stderr, "step {:>3} of {}: {:.1f} ms for {:.1f} ms of compute, ratio {:.3f}\n",
                 step, steps, times.step_ms, times.compute_ms, times.ratio());
    }
  }
  stepper.backlog().clear();
  return history;
}

void report_times(Run& run, const History& history) {
  Report& report = run.report;
  const auto add = [&](std::string_view key, const Samples& samples, std::string_view label) {
    for (const std::size_t percent : {50, 99}) {
      report.add(fmt::format("{}_p{}", key, percent), samples.percentile(percent),
                 fmt::format("{}, p{}", label, percent));
    }
    if (run.options.each_step) report.add(fmt::format("each_step/{}", key), samples.values());
  };
  const std::uint64_t steps = history.ratio.values().size();
  report.add("steps", steps, steps < 300 ? "steps (too few for a true p99)" : "steps");
  add("ratio", history.ratio, "step ratio");
  add("step_ms", history.step_ms, "step, ms");
  add("added_ms", history.added_ms, "added to the compute, ms");
  for (std::size_t phase = 0; phase < phases.size(); ++phase) {
    report.add(phases[phase].first, history.phase_ms[phase].median(), phases[phase].second);
    if (run.options.each_step)
      report.add(fmt::format("each_step/{}", phases[phase].first),
                 history.phase_ms[phase].values());
  }
  report.add("lost_ms", history.lost_ms.median(), "lost by the mean rank while it computed, ms");
  report.add("overhead_cpu_s", history.overhead_cpu_s.median(),
             "CPU besides the compute, s per machine and step");
  report.add("compute_ms", history.compute_ms.median(), "compute, ms");
  report.add("quiet_compute_ms", history.quiet_compute_ms.median(), "compute with no traffic, ms");
  if (run.options.link_gbit > 0) {
    report.add("wire_bound_steps", history.wire_bound_steps, "steps divided by their wire time");
  }
  report.add("first_step_ms", history.first_step_ms, "warm-up step, ms");
}

void report_agents(Run& run, const std::deque<Worker>& workers) {
  const auto agent = run.agent();
  const double peak = run.backend.combined(
      agent ? static_cast<double>(process_memory(*agent, "VmHWM")) : 0, Combine::maximum);
  run.report.add("agent_peak_bytes", static_cast<std::uint64_t>(peak),
                 agent ? "largest agent, at its peak" : "");

  for (const auto& [protocol, name] :
       {std::pair{Protocol::eager, "eager"}, std::pair{Protocol::pull, "pull"},
        std::pair{Protocol::pipeline, "pipeline"}}) {
    double count = 0;
    for (const Worker& worker : workers) {
      count += static_cast<double>(worker.stepper.exchange().received_by(protocol));
    }
    count = run.backend.combined(count, Combine::sum);
    run.report.add(fmt::format("messages_by_protocol/{}", name), static_cast<std::uint64_t>(count),
                   count > 0 ? fmt::format("messages by {}", name) : "");
  }
}

}  // namespace

void larkspur(Run& run) {
  const int steps = run.options.steps;
  const int threads = run.options.variations.threads;
  const double work_rate = run.calibrate();
  Team team(threads);
  std::deque<Worker> workers;
  for (int thread = 0; thread < threads; ++thread)
    workers.emplace_back(run, team, thread, work_rate);

  std::vector<std::jthread> others;
  for (int thread = 1; thread < threads; ++thread) {
    others.emplace_back(take_steps, std::ref(workers[thread].stepper), steps, false);
  }
  const History history = take_steps(workers.front().stepper, steps, run.rank == 0);
  others.clear();
  for (int thread = 1; thread < threads; ++thread) run.adopt(*workers[thread].run);

  report_times(run, history);
  report_agents(run, workers);
  workers.front().stepper.report_phases();
}

}  // namespace orrery::bench
