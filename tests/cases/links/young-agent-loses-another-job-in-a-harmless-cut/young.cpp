// Runs the production core in the simulated world, with two jobs of one machine each. Which of the
// two agents dials depends on their random incarnations, so there are twenty tries.
#include "sim/world/world.hpp"

using namespace orrery;
using namespace orrery::sim;

int main(int count, char**) {
  int failed = 0;
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    World world({.machines = 1, .strangers = 1, .seed = seed});
    Process& client = *world.agent(1).occupant({0});
    world.run_for(1s);
    world.crash(0, true);
    Process& server = *world.replace_agent(0).attach({0});
    world.run_for(count > 1 ? 5s : 3s);
    const Operation& resolved = client.resolve(server);
    // What the server's machine sends is lost for 0.8 s.
    Outage& cut = world.cut({0}, {1}, true, false);
    world.run_for(1ms);
    const Operation& sent = client.send(resolved.report->peer, {});
    world.run_for(800ms);
    world.heal(cut);
    world.run_until([&] { return sent.done(); }, 5s);
    failed += !sent.succeeded();
  }
  fmt::print("{}: {} of 20 sends failed over a cut of 0.8 s\n", failed > 0 ? "broken" : "held",
             failed);
}
