#pragma once

#include <cstdint>

namespace orrery::collective::sim {

struct Shape {
  int machines = 0;           ///< Or 0, to draw a number.
  int ranks_per_machine = 0;  ///< The same.
};

/// Runs a few collectives in a row, under a fault that the seed chooses. Throws a `Violation`.
void run_trial(std::uint64_t seed, Shape shape);

}  // namespace orrery::collective::sim
