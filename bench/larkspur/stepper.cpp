#include "bench/larkspur/stepper.hpp"

#include <unistd.h>

#include <thread>

#include "bench/harness/compute.hpp"
#include "bench/harness/samples.hpp"
#include "bench/harness/usage.hpp"

namespace orrery::bench {
namespace {

/// A rank that sleeps through its compute wakes after every 2 ms of it.
constexpr int pieces_per_nap = 2 * pieces_per_millisecond;
constexpr Duration piece_duration = Duration(1ms) / pieces_per_millisecond;

}  // namespace

Stepper::Stepper(Run& run, Team& team, int thread, double work_rate)
    : run_(run),
      backend_(run.backend),
      team_(team),
      thread_(thread),
      work_rate_(work_rate),
      pieces_(static_cast<int>(run.options.compute_ms * pieces_per_millisecond)),
      agent_(run.layout.place_of(run.rank) == 0 ? run.agent() : std::nullopt),
      recorder_(run.options.phases ? std::make_unique<PhaseRecorder>(run, agent_) : nullptr),
      neighbours_(run.layout, run.options.seed),
      walk_(run, recorder_ ? &recorder_->reads : nullptr),
      backlog_(run, walk_.slots().count),
      exchange_(run, walk_.slots().count + backlog_.slots().count, recorder_.get()) {}

StepTimes Stepper::step(int number, const std::function<void()>& at_start) {
  const Plan plan(run_.options, run_.layout, neighbours_,
                  number * run_.options.variations.threads + thread_);
  walk_.prepare(plan, number);
  exchange_.prepare(plan, number);
  backend_.reserve(exchange_.slots().first + exchange_.slots().count);
  const int silence_start = static_cast<int>(plan.silence_start(run_.rank) * pieces_);
  if (recorder_) recorder_->begin_step();
  line_up();

  const Duration cpu_at_start = cpu_time();
  const Instant start = end_of(Phase::barrier);
  if (at_start) at_start();
  exchange_.start();
  walk_.start();
  const Instant posted = end_of(Phase::posts);
  const Duration compute_time =
      run_.options.sleep_compute ? sleep(silence_start) : compute(silence_start);
  const Instant computed = end_of(Phase::compute);
  finish_reads();
  const Instant walked = end_of(Phase::reads);
  exchange_.finish();
  const Instant exchanged = Clock::now();
  const double sum = backend_.combined(run_.rank + number, Combine::sum);
  const Duration step_time = end_of(Phase::allreduce) - start;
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
  const int computing_threads = run_.options.sleep_compute ? 0 : run_.options.variations.threads;
  const StepCosts costs =
      average(cpu_used - computing_threads * compute_time, computed - start - compute_time);
  if (recorder_) {
    const Exchange::Crossing crossing = exchange_.crossing();
    recorder_->end_step(number, {.compute_ms = in_milliseconds(compute_time),
                                 .sent_bytes = static_cast<double>(crossing.sent_bytes),
                                 .received_bytes = static_cast<double>(crossing.received_bytes)});
  }
  const double ranks = run_.layout.ranks();
  if (sum != ranks * (number + (ranks - 1) / 2)) backend_.count_error("the allreduce is wrong");
  // No collective follows, so one rank checks a large block while another fills the next.
  walk_.verify();
  exchange_.verify();
  return {times[0],      times[1], wire_milliseconds(), {times[2], times[3], times[4], times[5]},
          times[6] == 0, costs};
}

double Stepper::quiet_step() {
  if (run_.options.sleep_compute) return run_.options.compute_ms;
  line_up();
  Compute work(work_rate_);
  for (int piece = 0; piece < pieces_; ++piece) work.run_piece();
  double compute_ms = in_milliseconds(work.cpu_time());
  take_largest({&compute_ms, 1});
  return compute_ms;
}

void Stepper::report_phases() {
  if (recorder_) recorder_->report();
}

Instant Stepper::end_of(int phase) {
  if (recorder_) recorder_->note(phase);
  return Clock::now();
}

void Stepper::line_up() {
  team_.meet();
  run_.line_up();
}

void Stepper::take_largest(std::span<double> values) {
  backend_.allreduce(values, Combine::maximum);
  team_.take_largest(thread_, values);
}

Duration Stepper::compute(int silence_start) {
  Compute work(work_rate_);
  for (int done = 1; done <= pieces_; ++done) {
    work.run_piece();
    between_pieces(done, silence_start);
  }
  return work.cpu_time();
}

/// Stands in for a compute on cores that the machine lacks. Time in the library puts its end off,
/// as it would there, but a late wake-up is made up for.
Duration Stepper::sleep(int silence_start) {
  const int silence_end = silence_start + pieces_ / 2;
  Instant due = Clock::now();
  for (int done = 0; done < pieces_;) {
    const bool silent = done >= silence_start && done < silence_end;
    const bool looks = run_.options.testsome || (recorder_ && recorder_->halos.expects_more());
    const int nap_end = (done / pieces_per_nap + 1) * pieces_per_nap;
    const int next = std::min(silent && !looks ? silence_end : nap_end,
                              done < silence_end ? silence_end : pieces_);
    due += (next - done) * piece_duration;
    std::this_thread::sleep_until(due);
    const Duration before = thread_cpu_time();
    between_pieces(done = next, silence_start);
    due += thread_cpu_time() - before;
  }
  return pieces_ * piece_duration;
}

/// The silence always covers the middle, so its end is the first chance for the late receives.
void Stepper::between_pieces(int done, int silence_start) {
  const int silence_end = silence_start + pieces_ / 2;
  if (done == silence_end) {
    exchange_.post_late_receives();
    if (recorder_) recorder_->reads.note_silence();
  }
  if (done <= silence_start || done >= silence_end) walk_.advance();
  if (run_.options.testsome && done % pieces_per_millisecond == 0) backend_.poll();
  if (recorder_) recorder_->halos.look();
}

void Stepper::finish_reads() {
  while (!walk_.finished()) {
    walk_.advance(Patience::wait_for_one);
    if (recorder_) recorder_->halos.look();
  }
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
