#include "sim/checks/checked_world.hpp"

using namespace orrery;
using namespace orrery::sim;

int main(int count, char**) {
  CheckedWorld world({.machines = 65,
                      .network = {.latency = 25ms,
                                  .bytes_per_microsecond = 1250,
                                  .inward_bytes_per_microsecond = 1250,
                                  .socket_bytes = 128 * mebibyte}});
  const auto transfer = [&](std::uint64_t length) {
    world.rank(0).receive(world.rank(1).id(), {.length = length});
    world.rank(1).send(world.rank(0).id(), {.length = length});
  };
  world.run_for(1s);
  transfer(8);
  world.run_for(1s);
  for (int left = count > 1 ? 256 : 2000; left > 0; --left) transfer(8 * kibibyte);
  world.run_for(2s);
  const bool held = world.verdict().empty();
  fmt::print("{}: the worst transfer took {:.2f} of its bound\n", held ? "held" : "broken",
             world.progress.timings().worst);
}
