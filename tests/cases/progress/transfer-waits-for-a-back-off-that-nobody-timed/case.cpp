// An acknowledgement that nobody times leaves just as a cut begins, on a short link. TCP repeats it
// in a second cut after 3 s, and next after 6.2 s. A message follows 2.05 s after that cut.
#include "sim/world/world.hpp"

using namespace orrery;
using namespace orrery::sim;

int main(int count, char**) {
  World world({.machines = 2, .network = {.latency = 1ms}});
  Process& prober = world.rank(0);
  Process& sender = world.rank(1);
  Operation& waiting = prober.receive(sender.id(), {});
  world.run_for(2s);
  // A machine that is only probed acknowledges that once in 77 s.
  const auto sent = [&] { return world.network.traffic(1).control_bytes; };
  world.run_until([&, before = sent()] { return sent() > before; }, 100s, 500us);
  prober.cancel(waiting);
  for (const auto& [length, lull] :
       {std::pair{1600ms, 1300ms}, {count > 1 ? 0ms : 300ms, 2050ms}}) {
    Outage& cut = world.cut({0});
    world.run_for(length);
    world.heal(cut);
    world.run_for(lull);
  }

  const Operation& receive = prober.receive(sender.id(), {});
  sender.send(prober.id(), {});
  world.run_for(5s);
  if (!receive.succeeded()) return 1;
  fmt::print("{}: the message took {} ms\n", receive.took() > 54ms ? "broken" : "held",
             receive.took() / 1ms);
}
