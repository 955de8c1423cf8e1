// Runs the production core in the simulated world. The machine of a writer is paused, and rejoins
// its job elsewhere. The target makes a group of the new writer's address, and then the old machine
// wakes. With an argument, the target is in the writer's own job.
#include "sim/world/world.hpp"

using namespace orrery;
using namespace orrery::sim;

int main(int count, char**) {
  int landed = 0;
  for (std::uint64_t seed = 0; seed < 10; ++seed) {
    World world({.machines = 2, .strangers = 1, .seed = seed});
    Agent& zombie = world.agent(0);
    Process& writer = world.rank(0);
    Process& target = *world.agent(count > 1 ? 1 : 2).occupant({0});
    const Operation& exposed = target.expose(page_bytes);
    const Operation& resolved = writer.resolve(target);
    world.run_for(1s);
    const auto add = [&]() -> const Operation& {
      return writer.access(resolved.report->peer, exposed.region, {wire::AccessMode::fetch_add});
    };
    const Operation& first = add();
    world.run_for(1s);
    if (!first.succeeded()) return std::puts("cannot: the first atomic failed"), 0;

    world.pause(0);
    wire::JobTable table = zombie.table();
    table.age = zombie.job_age_at_launcher();
    const Process& successor = *world.restart(0, table, true).attach({0});
    world.run_for(500ms);
    const Operation& introduced = target.resolve(successor);
    world.run_for(100ms);
    if (!introduced.succeeded()) return std::puts("cannot: the address was refused"), 0;
    world.wake(zombie);
    const Operation& late = add();
    world.run_for(6s);
    landed += late.succeeded();
  }
  fmt::print("{}: {} of 10 atomics landed after the address of their origin's successor\n",
             landed > 0 ? "broken" : "held", landed);
}
