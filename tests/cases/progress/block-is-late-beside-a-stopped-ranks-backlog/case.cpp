// Six blocks wait for a rank that is stopped. As it resumes, their sender has one for another rank.
#include <cstdlib>

#include "sim/checks/checked_world.hpp"

using namespace orrery;
using namespace orrery::sim;

int main() {
  CheckedWorld world({.machines = 3,
                      .network = {.latency = 50us,
                                  .bytes_per_microsecond = 125,
                                  .inward_bytes_per_microsecond = 125,
                                  .socket_bytes = 128 * mebibyte}});
  const auto transfer = [&](Site to, std::uint64_t length) {
    world.rank(to).receive(world.rank(0).id(), {.length = length});
    world.rank(0).send(world.rank(to).id(), {.length = length});
  };
  world.run_for(1s);
  for (const Site site : {1, 2}) transfer(site, mebibyte);
  world.run_for(1s);
  for (int count = 0; count < 6; ++count) transfer(1, 4 * mebibyte);
  const bool stops = std::getenv("CONTROL") == nullptr;
  if (stops) world.stop(world.rank(1));
  world.run_for(1500ms);
  if (stops) world.resume(world.rank(1));
  world.run_for(30ms);
  transfer(2, 4 * mebibyte);
  world.run_for(3s);
  const bool held = world.verdict().empty();
  fmt::print("{}: the worst transfer took {:.2f} of its bound\n", held ? "held" : "broken",
             world.progress.timings().worst);
}
