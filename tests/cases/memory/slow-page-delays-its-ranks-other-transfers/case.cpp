// A rank's region is slow to read, and a message comes for another of its buffers.
#include "sim/world/world.hpp"

using namespace orrery;
using namespace orrery::sim;

int main(int count, char**) {
  World world({.machines = 3});
  Process& rank = world.rank(0);
  const Operation& exposing = rank.expose(page_bytes);
  const Operation& receive = rank.receive(world.rank(2).id(), {.length = 12 * kibibyte});
  world.run_for(1s);
  if (!exposing.succeeded()) return 2;

  if (count == 1) rank.agent().hold_up(rank, 2s);
  world.rank(1).access(rank.id(), exposing.region, {});
  world.run_for(10ms);
  const Operation& send =
      world.rank(2).send(rank.id(), {.length = 12 * kibibyte, .protocol = Protocol::pipeline});
  world.run_for(5s);
  if (!receive.succeeded()) return 2;
  const Duration took = receive.completed.time - send.called_at;
  fmt::print("{}: a fetched message of 12 KB took {} ms\n", took <= 50ms ? "held" : "broken",
             took / 1ms);
}
