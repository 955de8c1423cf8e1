// A confirmed message is set aside in a cut. The acknowledgement of its sender's return hands it to
// a waiting wildcard whose buffer has gone bad, and that copy is slow as well.
#include <cstdio>

#include "sim/checks/checked_world.hpp"

using namespace orrery;
using namespace orrery::sim;

int main(int count, char**) {
  constexpr std::uint64_t length = 12 * kibibyte;
  CheckedWorld world({.machines = 2});
  Process& receiver = world.rank(0);
  const Operation& send =
      world.rank(1).send(receiver.id(), {.length = length, .protocol = Protocol::eager});
  world.run_for(1s);
  Outage& cut = world.cut({0});
  world.run_for(6s);
  world.heal(cut);
  world.run_for(3s);
  if (!send.succeeded() || receiver.reports.size() != 2) return 2;

  receiver.acknowledge(receiver.reports.front());
  receiver.receive(wire::any_peer, {.length = length, .unmapped = true});
  const Operation& mended = receiver.receive(wire::any_peer, {.length = length});
  if (count == 1) receiver.library().hold_up(1s);
  receiver.acknowledge(receiver.reports.back());
  world.run_for(3s);
  std::puts(mended.succeeded() ? "held: the next receive got the message"
                               : "broken: the bad buffer destroyed a confirmed message");
}
