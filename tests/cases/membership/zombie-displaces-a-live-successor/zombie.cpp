// Runs the production core in the simulated world, as real processes can't have their clocks
// stopped.
#include "sim/world/world.hpp"

using namespace orrery;
using namespace orrery::sim;

namespace {

Agent& rejoin(World& world, Site site, Site informant) {
  Agent& successor = world.restart(site, world.agent(informant).current_table(), true);
  successor.attach({0});
  return successor;
}
void catch_up(Process& process) {
  for (const wire::PeerReport& report : std::vector(process.reports)) process.acknowledge(report);
}
bool succeeds(World& world, const Operation& operation) {
  return world.run_until([&] { return operation.done(); }, 5s) && operation.succeeded();
}

}  // namespace

int main(int count, char**) {
  const bool clock_runs = count > 1;
  World world({.machines = 2});
  world.run_for(1s);
  world.crash(1, false);
  // A start of machine 1 is cut off and then paused before anybody has heard it, and gets a
  // successor.
  Outage& cut = world.cut({1});
  Agent& zombie = rejoin(world, 1, 0);
  world.run_for(200ms);
  world.pause(1, clock_runs);
  world.heal(cut);
  world.run_for(2s);
  Agent& successor = rejoin(world, 1, 0);
  Process& sender = world.rank(1);
  Process& receiver = world.rank(0);
  world.run_for(2s);
  for (Process* process : {&sender, &receiver}) catch_up(*process);
  if (!succeeds(world, sender.send(receiver.id(), {}))) {
    fmt::print("cannot: the successor did not get through\n");
    return 0;
  }
  // The successor is out of touch for 8 s, in which the zombie wakes.
  world.pause(1);
  world.run_for(5s);
  world.wake(zombie);
  world.run_for(3s);
  world.wake(successor);
  world.run_for(10s);

  catch_up(receiver);
  const bool kept = succeeds(world, receiver.receive(sender.id(), {}));
  const bool seated = world.agent(0).engine().directory()[{1}].agent_id == successor.agent_id();
  fmt::print("{}: the live successor {}, and its confirmed message was {}\n",
             kept && seated ? "held" : "broken", seated ? "resumed" : "is shut out of the job",
             kept ? "delivered" : "dropped");
}
