#include "sim/checks/checked_world.hpp"

using namespace orrery;
using namespace orrery::sim;

int main(int count, char**) {
  constexpr std::size_t others = 64;
  CheckedWorld world({.machines = others + 1,
                      .network = {.latency = count > 1 ? 1ms : 5ms,
                                  .bytes_per_microsecond = 125,
                                  .inward_bytes_per_microsecond = 125,
                                  .socket_bytes = 128 * mebibyte}});
  const auto transfer = [&](Site from, std::uint64_t length) {
    world.rank(0).receive(world.rank(from).id(), {.length = length});
    world.rank(from).send(world.rank(0).id(), {.length = length});
  };
  world.run_for(1s);
  for (Site site = 1; site <= others; ++site) transfer(site, 8);
  world.run_for(1s);
  for (Site site = 1; site <= others; ++site) {
    for (int sent = 0; sent < 32; ++sent) transfer(site, 8 * kibibyte);
  }
  world.run_for(1ms);
  transfer(1, 16);
  world.run_for(2s);
  const bool held = world.verdict().empty();
  fmt::print("{}: the worst transfer took {:.2f} of its bound\n", held ? "held" : "broken",
             world.progress.timings().worst);
}
