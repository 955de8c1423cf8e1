// Runs the simulation of a team for a range of seeds, and prints each that breaks a promise.
#include <CLI/CLI.hpp>

#include "team/sim/shortcut.hpp"
#include "team/sim/world.hpp"

int main(int argument_count, char** arguments) {
  using namespace orrery::team::sim;
  Options options;
  std::uint64_t first = 0;
  std::uint64_t seeds = 1;
  std::uint64_t most_violations = 10;
  CLI::App app("Simulates a team under faults");
  app.add_option("--first", first, "The first seed");
  app.add_option("--seeds", seeds, "How many");
  app.add_option("--machines", options.machines, "Exactly this many, whatever the seed");
  app.add_option("--ranks", options.ranks, "Exactly this many on each machine");
  app.add_option("--most-machines", options.most_machines)->check(CLI::Range(2, 100'000));
  app.add_option("--shortcut", shortcut, "For simulate_team_with_shortcuts: which one to take");
  app.add_option("--most-violations", most_violations, "Stop after this many");
  app.add_flag("--recurring", options.recurring, "Begin with a run of outages or revocations");
  app.add_flag("--kills", options.kills,
               "Many kills with no checkpoint between, and no other fault");
  app.add_flag("--speakers", options.speakers, "Strike a speaker in the midst of an agreement");
  app.add_flag("--duels", options.duels,
               "Have leaders compete all the time, and judge only safety");
  app.add_flag("--acceptors", options.acceptors,
               "Kill those who know a view that has just been chosen, and judge only safety");
  app.add_flag("--costs", options.costs, "Count the messages of a start and of one recovery");
  app.add_flag("--slow", options.slow,
               "Have slow machines and idle ones. With --costs, count a change");
  app.add_flag("--verbose", options.verbose, "Print the faults and views");
  CLI11_PARSE(app, argument_count, arguments);

  std::uint64_t failed = 0;
  std::uint64_t finished = 0;
  std::uint64_t views = 0;
  std::uint64_t large = 0;
  std::uint64_t seed = first;
  for (; seed < first + seeds && failed < most_violations; ++seed) {
    World world(seed, options);
    world.run();
    finished += world.checker.finished() ? 1 : 0;
    views += world.checker.view_count();
    large += world.machine_count > 40 ? 1 : 0;
    if (world.timeline.violation().empty()) continue;
    fmt::print("seed {}: {}\n", seed, world.timeline.violation());
    ++failed;
  }
  fmt::print("{} seeds, {} with over 40 machines, {} views, {} teams finished, {} violations\n",
             seed - first, large, views, finished, failed);
  return failed == 0 ? 0 : 1;
}
