#pragma once

#include <functional>

#include "bench/backend/backend.hpp"
#include "bench/harness/options.hpp"
#include "bench/harness/pattern.hpp"
#include "bench/harness/random.hpp"
#include "bench/harness/report.hpp"

namespace orrery::bench {

/// One rank's view of a run of a scenario. Only rank 0's report is printed.
class Run {
 public:
  /// Collective.
  Run(Backend& library, const Options& chosen);

  /// Data that differs from that of any other run, or any other `identity`.
  template <typename... Numbers>
  [[nodiscard]] Pattern pattern(Numbers... identity) const {
    return {Random(nonce_, identity...).next()};
  }
  /// Counts an error unless the bytes are right.
  void verify(ByteView bytes, Pattern expected, std::string_view what);
  [[nodiscard]] std::uint64_t verified_bytes() const { return verified_bytes_; }

  /// Takes over the counts of another thread's run, which has ended.
  void adopt(const Run& other) {
    verified_bytes_ += other.verified_bytes_;
    backend.adopt_errors(other.backend);
  }

  [[nodiscard]] Buffer buffer() const { return {backend, options.memory}; }
  /// Collective. The rounds of work in a millisecond of compute, by default the same on every rank.
  double calibrate();
  /// Collective. Leaves the ranks as close together as they can be.
  void line_up();
  /// Collective. Whether no rank has had an error.
  bool healthy();
  /// The process of this machine's agent, if the library has one.
  [[nodiscard]] std::optional<pid_t> agent() const;

  Backend& backend;
  const Options& options;
  const int rank;
  const Layout layout;
  Report report;

 private:
  std::uint64_t nonce_;
  std::uint64_t verified_bytes_ = 0;
};

using Arguments = std::vector<std::string>;
/// Runs the scenario as a job of its own, in the present environment, and gives its JSON.
using TrialJob = std::function<Outcome<std::string>()>;

/// A benchmark. To add one, write its function and list it in scenarios.cpp.
struct Scenario {
  std::string_view name;
  std::string_view summary;
  void (*function)(Run&);
  Layout default_layout;
  int default_steps;
  int least_ranks;
  /// If given, runs before the job is launched. It may set variables, and add to the arguments.
  Outcome<Arguments> (*prepare)(const Options&, const TrialJob&) = nullptr;
};

/// Adds the figures that every report starts with.
void describe(Run& run, std::string_view scenario);
/// Collective. Adds the totals, has rank 0 print the report, and returns the exit status.
int conclude(Run& run);
/// Runs the scenario on this rank, has rank 0 print the result, and returns the exit status.
int run_scenario(const Scenario& scenario, Backend& backend, const Options& options);

}  // namespace orrery::bench
