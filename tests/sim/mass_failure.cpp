// Simulates the failure and return of many machines at once, and prints what the job made of it.
#include "sim/trial/mass_failure.hpp"

#include <CLI/CLI.hpp>

int main(int count, char** arguments) {
  using namespace orrery;
  using Plan = sim::MassFailurePlan;
  Plan plan;
  bool cut = false;
  std::int64_t length_ms = plan.length / 1ms;
  std::int64_t cost_us = plan.datagram_cost / 1us;
  const std::map<std::string, Plan::Pattern> patterns{{"spaced", Plan::Pattern::spaced},
                                                      {"block", Plan::Pattern::block},
                                                      {"drawn", Plan::Pattern::drawn}};
  CLI::App app("Freezes many simulated machines at once, and wakes them again");
  app.add_option("machines", plan.machines, "the job's size")->check(CLI::Range(10, 20'000));
  app.add_option("--ranks", plan.ranks_per_machine, "on each machine")->check(CLI::Range(1, 128));
  app.add_option("--one-in", plan.one_in, "the share that fails")->check(CLI::Range(2, 20'000));
  app.add_option("--pattern", plan.pattern, "which machines fail")
      ->transform(CLI::CheckedTransformer(patterns));
  app.add_flag("--cut", cut, "cut them off together, instead of freezing them");
  app.add_option("--length-ms", length_ms, "how long the fault lasts")
      ->check(CLI::Range(1, 2000) | CLI::Range(5000, 600'000));
  app.add_flag("--linked", plan.linked, "open a link between every two machines first");
  app.add_option("--cost-us", cost_us, "the time to send a datagram, and to receive one")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--loss", plan.loss, "of datagrams, in percent")->check(CLI::Range(0, 100));
  app.add_option("--seed", plan.seed, "for all that is left to chance");
  app.add_flag("--verbose", plan.verbose, "print the figures of each second");
  CLI11_PARSE(app, count, arguments);
  plan.fault = cut ? Plan::Fault::cut : Plan::Fault::freeze;
  plan.length = length_ms * 1ms;
  plan.datagram_cost = cost_us * 1us;

  const sim::MassFailureResult result = sim::run_mass_failure(plan);
  fmt::print("{} false losses, {} untold, {} still lost; all knew in {} ms, back in {} ms; ",
             result.false_losses, result.untold, result.still_lost, result.slowest_loss / 1ms,
             result.slowest_return / 1ms);
  fmt::print(
      "datagrams a second: calm {}, mean {}, peak {}, final {}; {} overflows; {} KB of state\n",
      result.calm_rate, result.mean_rate, result.peak_rate, result.final_rate, result.overflows,
      result.state_bytes / kibibyte);
  return result.holds() ? 0 : 1;
}
