// Larkspur steps in a team with spares, which replaces the machines that are slow or lost.
//
// It stages no fault, and shows what those of the machines cost. The times so far are part of each
// checkpoint, since any rank may move to another process.
#include <cstring>
#include <orrery/team.hpp>

#include "bench/backend/orrery_backend.hpp"
#include "bench/harness/samples.hpp"
#include "bench/larkspur/stepper.hpp"
#include "bench/recovery/recovery.hpp"

namespace orrery::bench {
namespace {

constexpr int steps_between_saves = 20;

/// The same at every rank.
struct StepRecord {
  double step_ms = 0;
  double pause_s = 0;  ///< Above zero for the first step of a later generation.
};

/// What a process keeps from one generation to the next.
struct Carried {
  double work_rate = 0;
  std::uint32_t generation = 0;
  std::optional<Instant> stopped_at;
  bool has_erred = false;
};

/// One rank's part in one generation. Any failed operation throws `Interruption`.
class Attempt {
 public:
  Attempt(Generation& generation, const Options& options, Carried& carried)
      : generation_(generation),
        options_(options),
        carried_(carried),
        backend_(backend_of(generation, options.layout)),
        run_(*backend_, options),
        records_(options.steps) {}
  ~Attempt() { carried_.has_erred |= backend_->errors() > 0; }

  /// Returns the exit status.
  int run();

 private:
  double resume();
  void save_if_due(int step);
  void report();
  [[nodiscard]] Pattern state_after(std::uint64_t step) const {
    return {Random(options_.seed, run_.rank, step).next()};
  }

  Generation& generation_;
  const Options& options_;
  Carried& carried_;
  std::unique_ptr<Backend> backend_;
  Run run_;
  std::vector<StepRecord> records_;
};

int Attempt::run() {
  double pause_s = resume();
  Team threads(1);
  Stepper stepper(run_, threads, 0, carried_.work_rate);
  for (int step = static_cast<int>(generation_.step()) + 1; step <= options_.steps; ++step) {
    const StepRecord& record =
        records_[step - 1] = {stepper.step(step).step_ms, std::exchange(pause_s, 0)};
    if (run_.rank == 0) {
      fmt::print(
          stderr, "step {:>3} of {}: {:.1f} ms{}\n", step, options_.steps, record.step_ms,
          record.pause_s > 0 ? fmt::format(", after a pause of {:.2f} s", record.pause_s) : "");
    }
    if (step < options_.steps) save_if_due(step);
  }
  report();
  return conclude(run_);
}

/// Gives the longest time from a rank's stop until all have their groups and their shards.
double Attempt::resume() {
  // A process that has been a spare meanwhile stopped long before the others.
  if (std::exchange(carried_.generation, generation_.number()) + 1 != generation_.number()) {
    carried_.stopped_at.reset();
  }
  const double pause_s = backend_->combined(
      carried_.stopped_at ? in_seconds(Clock::now() - *carried_.stopped_at) : 0, Combine::maximum);
  carried_.stopped_at.reset();
  carried_.work_rate = backend_->combined(carried_.work_rate, Combine::maximum);
  if (carried_.work_rate == 0) carried_.work_rate = run_.calibrate();
  if (carried_.has_erred) backend_->count_error("an earlier generation went wrong");
  for (const Shard& shard : generation_.shards()) {
    const ByteSpan records = std::as_writable_bytes(std::span(records_));
    std::memcpy(records.data(), shard.bytes.data(), records.size());
    run_.verify(shard.bytes.subspan(records.size()), state_after(generation_.step()),
                "the restored state");
  }
  return pause_s;
}

void Attempt::save_if_due(int step) {
  const auto wanted = generation_.wants_save();
  if (!wanted) throw Interruption{wanted.error().message()};
  if (!*wanted && step % steps_between_saves != 0) return;

  const ByteView records = std::as_bytes(std::span(records_));
  std::vector<std::byte> state(records.begin(), records.end());
  state.resize(records.size() + options_.scaled(options_.state_mb * mebibyte));
  state_after(step).fill(ByteSpan(state).subspan(records.size()));
  // The ranks come from verifying at different times, which is no part of the pause.
  run_.line_up();
  const Instant start = Clock::now();
  if (auto saved = generation_.save(step, ByteView(state)); !saved) {
    throw Interruption{saved.error().message(), start};
  }
}

void Attempt::report() {
  Samples all, latest, pauses;
  for (const StepRecord& record : records_) {
    if (record.pause_s > 0) {
      pauses.add(record.pause_s);
      latest = {};
    }
    all.add(record.step_ms);
    latest.add(record.step_ms);
  }
  describe(run_, "tail");
  Report& report = run_.report;
  report.add("steps", std::uint64_t{records_.size()}, "steps");
  report.add("step_ms_p50", all.median(), "step, ms, p50");
  report.add("step_ms_p99", all.percentile(99), "step, ms, p99");
  report.add("pauses", std::uint64_t{pauses.values().size()}, "pauses for a change or a loss");
  report.add("longest_pause_s", pauses.percentile(100), "the longest, s");
  report.add("latest_step_ms_p50", latest.median(), "step since the last, ms, p50");
  if (options_.each_step) report.add("each_step/step_ms", all.values());
}

}  // namespace

Outcome<int> take_part_in_tail(const Options& options) {
  auto team = orrery::Team::join({.slots = options.layout.ranks(), .copies = options.copies});
  if (!team) return tl::unexpected(team.error().message());
  Carried carried;
  int status = EXIT_SUCCESS;
  while (auto generation = team->next()) {
    try {
      status = Attempt(*generation, options, carried).run();
      (void)generation->finish();  // `outcome` tells how that went.
    } catch (const Interruption& interruption) {
      carried.stopped_at = carried.stopped_at.value_or(interruption.at);
    }
  }
  if (team->outcome() == TeamOutcome::finished) return status;
  return tl::unexpected(team->next().error().message());
}

}  // namespace orrery::bench
