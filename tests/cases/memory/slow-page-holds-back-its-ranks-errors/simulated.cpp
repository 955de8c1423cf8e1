// A rank's region is slow to read, and a peer that has nothing to do with it dies.
#include "sim/world/world.hpp"

using namespace orrery;
using namespace orrery::sim;

int main(int count, char**) {
  World world({.machines = 3});
  Process& rank = world.rank(0);
  Process& victim = world.rank(2);
  const Operation& exposing = rank.expose(page_bytes);
  const Operation& receive = rank.receive(victim.id(), {});
  world.run_for(1s);
  if (!exposing.succeeded()) return 2;

  if (count == 1) rank.agent().hold_up(rank, 10s);
  world.rank(1).access(rank.id(), exposing.region, {});
  world.run_for(10ms);
  world.kill(victim);
  world.run_for(10ms);
  const Operation& send = rank.send(victim.id(), {});
  world.run_for(5s);
  const int failed = receive.ended_with(Cause::peer_died) + send.ended_with(Cause::peer_died);
  fmt::print("{}: {} of 2 operations on a dead peer have failed after 5 s\n",
             failed == 2 ? "held" : "broken", failed);
}
