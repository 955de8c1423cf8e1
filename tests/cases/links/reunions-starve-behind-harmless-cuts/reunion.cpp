// Runs the production core in the simulated world. The two halves of a job of 300 machines are cut
// apart for 10 s. After that the path only has harmless cuts: 2 s in every 3.2 s.
#include <numeric>

#include "sim/world/world.hpp"

using namespace orrery;
using namespace orrery::sim;

int main(int count, char**) {
  const bool control = count > 1;
  constexpr std::size_t machines = 300;
  World world({.machines = machines});
  std::vector<Site> half(machines / 2);
  std::iota(half.begin(), half.end(), Site{0});
  const auto still_lost = [&] {
    std::size_t lost = 0;
    for (std::size_t rank = 0; rank < machines; ++rank) {
      for (const auto& [peer, standing] : world.rank(rank).standings)
        lost += standing.state == Standing::State::lost;
    }
    return lost;
  };
  world.run_for(1s);
  Outage& wide = world.cut(half);
  world.run_for(10s);
  fmt::print("at the heal: {} losses\n", still_lost());
  world.heal(wide);
  double waited = 0;
  for (; still_lost() > 0 && waited < 19; waited += 3.2) {
    world.run_for(1200ms);
    Outage* harmless = control ? nullptr : &world.cut(half);
    world.run_for(2000ms);
    if (harmless != nullptr) world.heal(*harmless);
    fmt::print("after {:.1f} s: {} losses have had no return\n", waited + 3.2, still_lost());
  }
  fmt::print("{}: {:.1f} s after the heal, {} live peers are still lost\n",
             still_lost() > 0 ? "broken" : "held", waited, still_lost());
}
