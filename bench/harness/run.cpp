#include "bench/harness/run.hpp"

#include <random>

#include "bench/harness/compute.hpp"
#include "bench/harness/samples.hpp"
#include "bench/harness/usage.hpp"

namespace orrery::bench {
namespace {

std::uint64_t agree_on_nonce(Backend& backend) {
  return static_cast<std::uint64_t>(backend.combined(std::random_device()(), Combine::sum));
}

/// If the allreduce itself fails, this rank's own errors still count.
std::uint64_t total_errors(Backend& backend) {
  const double total = backend.combined(static_cast<double>(backend.errors()), Combine::sum);
  return std::max(static_cast<std::uint64_t>(total), backend.errors());
}

}  // namespace

Run::Run(Backend& library, const Options& chosen)
    : backend(library),
      options(chosen),
      rank(library.rank()),
      layout(library.layout()),
      nonce_(agree_on_nonce(library)) {}

void Run::verify(ByteView bytes, Pattern expected, std::string_view what) {
  if (expected.matches(bytes)) {
    verified_bytes_ += bytes.size();
  } else {
    backend.count_error(fmt::format("{} of {} bytes has the wrong contents", what, bytes.size()));
  }
}

double Run::calibrate() {
  double rate = options.work_rate;
  if (rate == 0 && !options.sleep_compute) {
    // All ranks at once, as in a step, because busy cores may run at another speed.
    const auto span = std::chrono::milliseconds(std::lround(options.compute_ms / 4));
    backend.barrier();
    rate = measure_work_rate(span);
    if (!options.own_work_rate) rate = backend.combined(rate, Combine::sum) / layout.ranks();
  }
  report.add("work_rate", rate);
  return rate;
}

void Run::line_up() {
  // Ranks that waited long in the first have gone to sleep, and wake at different times.
  backend.barrier();
  backend.barrier();
}

bool Run::healthy() {
  return total_errors(backend) == 0;
}

std::optional<pid_t> Run::agent() const {
  const auto statistics = backend.statistics();
  // MPI can't be asked. Over Orrery, the launcher that started this rank started its agent too.
  if (!statistics) return find_sibling("orrery-agent");
  return static_cast<pid_t>(statistics->agent_process);
}

void describe(Run& run, std::string_view scenario) {
  Report& report = run.report;
  report.add("scenario", std::string(scenario), "scenario");
  report.add("library", std::string(run.backend.name()), "library");
  report.add("machines", static_cast<std::uint64_t>(run.layout.machines), "machines");
  report.add("ranks", static_cast<std::uint64_t>(run.layout.ranks()), "ranks");
  report.add("scale", run.options.scale, run.options.scale == 1 ? "" : "scale");
  report.add("memory", run.options.memory == Memory::malloc ? "malloc" : "allocator", "memory");
}

int conclude(Run& run) {
  Backend& backend = run.backend;
  Report& report = run.report;
  const double verified = backend.combined(static_cast<double>(run.verified_bytes()), Combine::sum);
  const std::uint64_t errors = total_errors(backend);
  report.add("verified_bytes", static_cast<std::uint64_t>(verified), "verified");
  report.add("errors", errors, "errors");
  if (run.rank == 0) {
    fmt::print("{}", run.options.json ? report.as_json() : report.as_text());
    std::fflush(stdout);
  }
  // A rank that exits with an error ends the job, so none does before the result is out.
  backend.barrier();
  return backend.errors() == 0 && errors == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
}

int run_scenario(const Scenario& scenario, Backend& backend, const Options& options) {
  Run run(backend, options);
  const Duration startup = Clock::now() - Instant(Duration(options.launched_at));
  if (run.layout.ranks() < scenario.least_ranks) {
    backend.count_error(fmt::format("{} needs {} ranks", scenario.name, scenario.least_ranks));
  }

  describe(run, scenario.name);
  run.report.add("startup_s", backend.combined(in_seconds(startup), Combine::maximum),
                 "start-up, s");
  if (run.healthy()) scenario.function(run);
  return conclude(run);
}

}  // namespace orrery::bench
