// Runs the schedules and the executor for whole groups, on a pretended clock and network.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "collective/sim/network.hpp"
#include "collective/sim/planted_bug.hpp"
#include "collective/sim/trial.hpp"

int main(int argc, char** argv) {
  using namespace orrery::collective::sim;
  std::uint64_t first = 0;
  std::uint64_t seeds = 1;
  std::uint64_t stride = 1;
  Shape shape;
  CLI::App app("Simulates collectives. Any 48 seeds in a row have each kind under each fault.");
  app.add_option("--seed", first, "The first seed");
  app.add_option("--seeds", seeds, "How many seeds");
  app.add_option("--stride", stride, "From one seed to the next");
  app.add_option("--machines", shape.machines, "Instead of a number from the seed");
  app.add_option("--ranks-per-machine", shape.ranks_per_machine, "The same");
  app.add_option("--bug", planted_bug, "The planted bug to turn on");
  CLI11_PARSE(app, argc, argv);
  for (std::uint64_t seed = first; seed < first + seeds * stride; seed += stride) {
    try {
      run_trial(seed, shape);
    } catch (const Violation& violation) {
      fmt::print("Seed {}: {}.\n", seed, violation.text);
      return 1;
    }
  }
  fmt::print("{} seeds passed.\n", seeds);
}
