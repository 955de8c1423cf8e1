#include "bench/phases/phase_recorder.hpp"

#include <fcntl.h>

#include "bench/harness/usage.hpp"
#include "bench/phases/phase_report.hpp"

namespace orrery::bench {
namespace {

std::vector<bool> usable_cores() {
  cpu_set_t set;
  ::sched_getaffinity(0, sizeof(set), &set);
  std::vector<bool> usable(CPU_SETSIZE);
  for (std::size_t core = 0; core < usable.size(); ++core) usable[core] = CPU_ISSET(core, &set);
  return usable;
}

/// The kernel counts in ticks of 10 ms, which even out over ranks and steps.
CoreTimes mean_times_of(const std::vector<bool>& cores) {
  const double weight = 1e3 / std::ranges::count(cores, true);
  CoreTimes times;
  for (std::size_t number = 0; const CoreCounts& core : read_core_counts()) {
    if (!cores[number++]) continue;
    times.interrupts_ms += weight * core.interrupts;
    times.stolen_ms += weight * core.stolen;
    times.disk_ms += weight * core.disk;
  }
  return times;
}

}  // namespace

PhaseRecorder::PhaseRecorder(Run& run, std::optional<pid_t> agent)
    : halos(run.options),
      reads(run.options.variations.chains),
      run_(run),
      backend_(run.backend.duplicate(Matching::separate)),
      agent_(agent),
      clock_(*backend_),
      schedule_(::open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)) {}

void PhaseRecorder::begin_step() {
  awaited_ = {};
  reads.longest = {};
  backend_->barrier();
  cores_ = usable_cores();
  core_at_start_ = mean_times_of(cores_);
}

void PhaseRecorder::note(int phase) {
  ended_[phase] = Clock::now();
  if (phase == Phase::barrier) at_start_ = usage();
  if (phase == Phase::compute) at_computed_ = usage();
}

void PhaseRecorder::note_wait(int phase, const Awaited& awaited) {
  if (awaited.waited_ms > awaited_[phase].waited_ms) awaited_[phase] = awaited;
}

PhaseRecorder::Usage PhaseRecorder::usage() const {
  // The file has the time that the thread ran, and then the time that it waited to.
  std::array<char, 64> text{};
  std::ignore = ::pread(schedule_.get(), text.data(), text.size() - 1, 0);
  char* second = nullptr;
  std::ignore = std::strtoll(text.data(), &second, 10);
  return {thread_cpu_time(), Duration(std::strtoll(second, nullptr, 10)),
          process_cpu_time(::getpid()) + (agent_ ? process_cpu_time(*agent_) : Duration{})};
}

void PhaseRecorder::end_step(int number, RankStep measured) {
  const CoreTimes core = mean_times_of(cores_);
  measured.core = {core.interrupts_ms - core_at_start_.interrupts_ms,
                   core.stolen_ms - core_at_start_.stolen_ms,
                   core.disk_ms - core_at_start_.disk_ms};
  const double thread_ms = in_milliseconds(at_computed_.thread - at_start_.thread);
  measured.library_ms = thread_ms - (run_.options.sleep_compute ? 0 : measured.compute_ms);
  measured.queued_ms = in_milliseconds(at_computed_.queued - at_start_.queued);
  measured.helpers_ms =
      in_milliseconds(at_computed_.with_helpers - at_start_.with_helpers) - thread_ms;
  note_wait(Phase::reads, reads.longest);
  measured.awaited = awaited_;

  clock_.match();
  // Nothing else is sent until all have matched, or it would lengthen their round trips.
  backend_->barrier();
  std::ranges::transform(ended_, measured.ended.begin(),
                         [this](Instant instant) { return clock_.milliseconds(instant); });
  measured.round_trip_ms = clock_.round_trip_ms();
  measured.clock_error_ms = clock_.error_ms();
  halos.settle(*backend_, clock_, halo_times_);

  std::vector<RankStep> ranks(run_.rank == 0 ? run_.layout.ranks() : 0);
  backend_->call(Collective::gather, 0, view_of(measured),
                 std::as_writable_bytes(std::span{ranks}));
  if (number == 0) {
    halo_times_ = reads.times = {};
  } else if (run_.rank == 0) {
    steps_.emplace_back(ranks, run_.layout);
  }
}

void PhaseRecorder::report() {
  backend_->allreduce(reads.times.counts(), Combine::sum);
  backend_->allreduce(halo_times_.counts(), Combine::sum);
  run_.backend.adopt_errors(*backend_);
  if (steps_.empty()) return;
  report_phases(run_.report, steps_,
                {run_.layout, run_.options.link_gbit,
                 Plan::remote_reads_per_chain(run_.options, run_.layout)});
  report_requests(run_.report, "reads", reads.times);
  report_requests(run_.report, "halos", halo_times_);
  run_.report.add_text("\nIn all");
}

}  // namespace orrery::bench
