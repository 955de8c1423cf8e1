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
  World world({.machines = 3});
  world.run_for(1s);
  world.crash(2, false);
  // Machine 1 is paused for 4 s behind a cut, and misses a start of machine 2.
  Outage& cut = world.cut({1});
  world.pause(1, clock_runs);
  world.run_for(4s);
  world.wake(world.agent(1));
  world.run_for(1s);
  Agent& earlier = rejoin(world, 2, 0);
  Process& old_rank = world.rank(2);
  world.run_for(100ms);
  // That start is paused, and so is machine 0. Machine 2 is started once more, through machine 1.
  world.pause(0);
  world.pause(2);
  world.heal(cut);
  rejoin(world, 2, 1);
  Process& new_rank = world.rank(2);
  Process& receiver = world.rank(1);
  world.run_for(1s);
  for (Process* process : {&new_rank, &receiver}) catch_up(*process);

  const Operation& first = receiver.receive(new_rank.id(), {.tag = {1}});
  if (!succeeds(world, new_rank.send(receiver.id(), {.tag = {1}})) || !succeeds(world, first) ||
      !succeeds(world, new_rank.send(receiver.id(), {.tag = {2}}))) {
    fmt::print("cannot: the later start did not get through\n");
    return 0;
  }
  world.wake(world.agent(0));
  world.run_for(500ms);
  world.wake(earlier);
  world.run_for(10s);

  catch_up(receiver);
  const bool kept = succeeds(world, receiver.receive(new_rank.id(), {.tag = {2}}));
  bool old_delivered = false;
  if (earlier.alive() && old_rank.present()) {
    catch_up(old_rank);
    old_rank.send(receiver.id(), {.tag = {3}});
    const Operation& late = receiver.receive(old_rank.id(), {.tag = {3}});
    old_delivered = succeeds(world, late) && late.report->incarnation == old_rank.incarnation();
  }
  fmt::print(
      "{}: after a message of the successor, one of the older incarnation was {}; the successor's "
      "other message was {}\n",
      old_delivered || !kept ? "broken" : "held", old_delivered ? "delivered" : "refused",
      kept ? "delivered" : "dropped");
}
