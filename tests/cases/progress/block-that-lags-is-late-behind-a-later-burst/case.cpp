// A block is still under way at the time when it would ideally have ended, since its fetches wait
// behind blocks that go the other way. Then a burst of blocks begins. The arguments are the burst's
// machine and its length.
#include "sim/checks/checked_world.hpp"

using namespace orrery;
using namespace orrery::sim;

int main(int, char** arguments) {
  CheckedWorld world({.machines = 3,
                      .network = {.latency = 50us,
                                  .bytes_per_microsecond = 125,
                                  .inward_bytes_per_microsecond = 125,
                                  .socket_bytes = 128 * mebibyte}});
  const auto transfer = [&](Site from, Site to, std::uint64_t length) {
    world.rank(to).receive(world.rank(from).id(), {.length = length});
    world.rank(from).send(world.rank(to).id(), {.length = length});
  };
  world.run_for(1s);
  for (const Site site : {1, 2}) transfer(site, 0, 8);
  world.run_for(1s);
  transfer(0, 1, 16 * mebibyte);
  world.run_for(30ms);
  transfer(1, 0, 4 * mebibyte);
  world.run_for(35ms);
  for (int left = std::stoi(arguments[2]); left > 0; --left)
    transfer(std::stoi(arguments[1]), 0, 4 * mebibyte);
  world.run_for(3s);
  const bool held = world.verdict().empty();
  fmt::print("{}: the worst transfer took {:.2f} of its bound\n", held ? "held" : "broken",
             world.progress.timings().worst);
}
