#include "bench/larkspur/stepper.hpp"

#include <unistd.h>

#include "bench/harness/compute.hpp"
#include "bench/harness/samples.hpp"
#include "bench/harness/usage.hpp"

namespace orrery::bench {

Stepper::Stepper(Run& run, Team& team, int thread, double work_rate)
    : run_(run),
      backend_(run.backend),
      team_(team),
      thread_(thread),
      work_rate_(work_rate),
      pieces_(static_cast<int>(run.options.compute_ms * pieces_per_millisecond)),
      agent_(run.layout.place_of(run.rank) == 0 ? run.agent() : std::nullopt),
      neighbours_(run.layout, run.options.seed),
      walk_(run),
      backlog_(run, walk_.slots().count),
      exchange_(run, walk_.slots().count + backlog_.slots().count) {}

StepTimes Stepper::step(int number, const std::function<void()>& at_start) {
  const Plan plan(run_.options, run_.layout, neighbours_,
                  number * run_.options.variations.threads + thread_);
  walk_.prepare(plan, number);
  exchange_.prepare(plan, number);
  backend_.reserve(exchange_.slots().first + exchange_.slots().count);
  const int silence_start = static_cast<int>(plan.silence_start(run_.rank) * pieces_);
  line_up();

  const Duration cpu_at_start = cpu_time();
  const Instant start = Clock::now();
  if (at_start) at_start();
  exchange_.start();
  walk_.start();
  const Instant posted = Clock::now();
  const Duration compute_time = compute(silence_start);
  const Instant computed = Clock::now();
  walk_.finish();
  const Instant walked = Clock::now();
  exchange_.finish();
  const Instant exchanged = Clock::now();
  const double sum = backend_.combined(run_.rank + number, Combine::sum);
  const Duration step_time = Clock::now() - start;
  const Duration cpu_used = cpu_time() - cpu_at_start;

  // This also keeps the verifying from competing with a rank whose clock still runs.
  std::array times{in_milliseconds(step_time),
                   in_milliseconds(compute_time),
                   in_milliseconds(posted - start),
                   in_milliseconds(computed - posted - compute_time),
                   in_milliseconds(walked - computed),
                   in_milliseconds(exchanged - walked),
                   static_cast<double>(backend_.errors())};
  take_largest(times);
  const StepCosts costs = average(cpu_used - run_.options.variations.threads * compute_time,
                                  computed - start - compute_time);
  const double ranks = run_.layout.ranks();
  if (sum != ranks * (number + (ranks - 1) / 2)) backend_.count_error("the allreduce is wrong");
  // No collective follows, so one rank checks a large block while another fills the next.
  walk_.verify();
  exchange_.verify();
  return {times[0],      times[1], wire_milliseconds(), {times[2], times[3], times[4], times[5]},
          times[6] == 0, costs};
}

double Stepper::quiet_step() {
  line_up();
  Compute work(work_rate_);
  for (int piece = 0; piece < pieces_; ++piece) work.run_piece();
  double compute_ms = in_milliseconds(work.cpu_time());
  take_largest({&compute_ms, 1});
  return compute_ms;
}

void Stepper::line_up() {
  team_.meet();
  run_.line_up();
}

void Stepper::take_largest(std::span<double> values) {
  backend_.allreduce(values, Combine::maximum);
  team_.take_largest(thread_, values);
}

/// The silence always covers the middle, so its end is the first chance for the late receives.
Duration Stepper::compute(int silence_start) {
  const int silence_end = silence_start + pieces_ / 2;
  Compute work(work_rate_);
  for (int done = 1; done <= pieces_; ++done) {
    work.run_piece();
    if (done == silence_end) exchange_.post_late_receives();
    if (done <= silence_start || done >= silence_end) walk_.advance();
    if (run_.options.testsome && done % pieces_per_millisecond == 0) backend_.poll();
  }
  return work.cpu_time();
}

Duration Stepper::cpu_time() const {
  return process_cpu_time(::getpid()) + (agent_ ? process_cpu_time(*agent_) : Duration{});
}

StepCosts Stepper::average(Duration overhead, Duration lost) {
  std::array sums{in_seconds(overhead), in_milliseconds(lost)};
  backend_.allreduce(sums, Combine::sum);
  return {sums[0] / run_.layout.machines, sums[1] / run_.layout.ranks()};
}

/// The time that the busiest machine's link needs for the step's messages, in one direction.
double Stepper::wire_milliseconds() {
  if (run_.options.link_gbit == 0) return 0;
  std::vector<double> bytes(2 * run_.layout.machines);
  const int machine = run_.layout.machine_of(run_.rank);
  const Exchange::Crossing crossing = exchange_.crossing();
  bytes[2 * machine] = static_cast<double>(crossing.sent_bytes);
  bytes[2 * machine + 1] = static_cast<double>(crossing.received_bytes);
  backend_.allreduce(bytes, Combine::sum);
  return 8 * *std::max_element(bytes.begin(), bytes.end()) / (run_.options.link_gbit * 1e6);
}

}  // namespace orrery::bench
