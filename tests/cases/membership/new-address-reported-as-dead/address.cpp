// Runs the production core in the simulated world, with two jobs of one machine each.
#include "sim/world/world.hpp"

using namespace orrery;
using namespace orrery::sim;

int main(int count, char**) {
  World world({.machines = 1, .strangers = 1});
  Process& client = *world.agent(0).occupant({0});
  Process& first = *world.agent(1).occupant({0});
  world.run_for(1s);
  // In a harmless cut, the server's rank posts a receive from the client, dies and is restarted.
  Outage& cut = world.cut({0});
  const Operation& named = first.resolve(client);
  world.run_for(1ms);
  if (count == 1) first.receive(named.report->peer, {});
  world.run_for(10ms);
  world.kill(first);
  world.run_for(100ms);
  Process& server = *world.agent(1).attach({0});
  // The client has never known that process. It is given the successor's address, and sends to it.
  const Operation& resolved = client.resolve(server);
  world.run_for(1ms);
  const Operation& sent = client.send(resolved.report->peer, {});
  world.run_for(300ms);
  world.heal(cut);
  world.run_until([&] { return sent.done(); }, 5s);
  fmt::print("{}: the send to the live successor gave {}, and there were {} events\n",
             sent.succeeded() ? "held" : "broken",
             sent.done() ? sent.report->cause : Cause::timed_out, client.reports.size());
}
