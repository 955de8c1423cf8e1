// Runs the production core in the simulated world. A tenth of a job of 100 machines is cut off for
// 6 s, on a network that repeats 5% of its datagrams some seconds later.
#include <numeric>

#include "sim/world/world.hpp"

using namespace orrery;
using namespace orrery::sim;

int main(int count, char**) {
  constexpr std::size_t machines = 100;
  World world({.machines = machines, .network = {.duplication = count > 1 ? 0u : 5u}});
  std::vector<Site> tenth(machines / 10);
  std::iota(tenth.begin(), tenth.end(), Site{0});
  const auto bytes_per_second = [&](Duration time) {
    double bytes = 0;
    for (Site site = 0; site < machines; ++site)
      bytes -= world.network.traffic(site).datagram_bytes;
    world.run_for(time);
    for (Site site = 0; site < machines; ++site)
      bytes += world.network.traffic(site).datagram_bytes;
    return bytes / machines / seconds(time);
  };
  world.run_for(2s);
  const double calm = bytes_per_second(5s);
  Outage& wide = world.cut(tenth);
  world.run_for(6s);
  world.heal(wide);
  world.run_for(25s);
  const double later = bytes_per_second(10s);
  fmt::print(
      "{}: each machine sent {:.0f} B/s of datagrams before the cut, and {:.0f} B/s half a minute "
      "after the heal\n",
      later > 4 * calm ? "broken" : "held", calm, later);
}
