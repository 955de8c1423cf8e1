// Runs seeds of the simulation from the command line: many to search, or one to watch.
#include <fmt/format.h>
#include <malloc.h>

#include <CLI/CLI.hpp>

#include "sim/trial/trial.hpp"

int main(int count, char** arguments) {
  using namespace orrery;
  sim::TrialPlan plan;
  std::uint64_t seeds = 1;
  CLI::App app("Runs Orrery's core under simulated faults, and checks the promises");
  app.add_option("--seed", plan.seed, "the first seed");
  app.add_option("--seeds", seeds, "how many seeds to run");
  app.add_option("--machines", plan.machines, "the job's size, or 0 to let each seed pick one");
  app.add_option("--error-deadline", plan.error_deadline, "in seconds; faults grow with it")
      ->check(CLI::Range(TimeLimit::least_seconds, TimeLimit::most_seconds));
  app.add_flag("--stops", plan.stops, "favour long stops that a cut follows");
  app.add_flag("--flaps", plan.flaps, "favour harmless outages in quick succession");
  app.add_flag("--leavers", plan.leavers, "favour ranks that leave, fail and are restarted");
  app.add_flag("--holdups", plan.holdups, "favour copies of ranks' memory that take long");
  app.add_flag("--stints", plan.stints, "have agents read only a few frames at a time");
  app.add_flag("--piles", plan.piles, "favour long lines at a small cap on envelopes");
  app.add_flag("--addresses", plan.addresses, "favour addresses that outrun news of a restart");
  app.add_flag("--pairs", plan.pairs, "give neighbours pair rings, and favour their messages");
  app.add_flag("--engines", plan.engines, "with --pairs, give each machine two engines");
  app.add_flag("--stripes", plan.stripes, "with --pairs, give contexts rings of their own");
  app.add_flag("--direct", plan.direct, "give pairs direct connections, and favour their messages");
  app.add_flag("--suspensions", plan.suspensions, "favour suspensions of the whole job");
  app.add_flag("--cards", plan.cards, "give slices the rules of a real card");
  app.add_flag("--offloads", plan.offloads, "have agents leave remote reads to other cores");
  app.add_flag("--verbose", plan.verbose, "print every event");
  CLI11_PARSE(app, count, arguments);

  // Each seed would otherwise fault in the memory that the last one gave back.
  ::mallopt(M_TRIM_THRESHOLD, 1 << 30);
  ::mallopt(M_MMAP_THRESHOLD, 1 << 25);

  sim::TrialResult total;
  std::uint64_t failures = 0;
  std::uint64_t by_open_bugs = 0;
  std::uint64_t late_seeds = 0;
  std::uint64_t at_cap = 0;
  for (const std::uint64_t end = plan.seed + seeds; plan.seed < end; ++plan.seed) {
    const sim::TrialResult result = sim::run_trial(plan);
    total.operations += result.operations;
    total.pair_messages += result.pair_messages;
    total.direct_messages += result.direct_messages;
    total.faults += result.faults;
    total.slowest_error = std::max(total.slowest_error, result.slowest_error);
    total.timings += result.timings;
    if (result.reached_cap) ++at_cap;
    if (result.violation.empty()) continue;
    ++failures;
    if (result.only_open_bugs) ++by_open_bugs;
    if (result.timings.late > 0) ++late_seeds;
    fmt::print("seed {}: {}\n", plan.seed, result.violation);
    std::fflush(stdout);
  }
  const sim::Timings& timings = total.timings;
  fmt::print("{} transfers timed, {} late in {} seeds, worst {:.2f} of its bound; ", timings.timed,
             timings.late, late_seeds, timings.worst);
  fmt::print("{} apart, {} of them over it\n", timings.apart, timings.slow_apart);
  fmt::print("{} seeds, {} operations, {} faults, slowest error {} ms, {} failed\n", seeds,
             total.operations, total.faults, total.slowest_error / 1ms, failures);
  if (plan.piles) fmt::print("{} seeds reached the cap on envelopes\n", at_cap);
  if (plan.pairs) fmt::print("{} messages went through pair rings\n", total.pair_messages);
  if (plan.direct) fmt::print("{} messages went directly\n", total.direct_messages);
  if (by_open_bugs > 0) fmt::print("{} of those failed only by open bugs\n", by_open_bugs);
  return failures == 0 ? 0 : 1;
}
