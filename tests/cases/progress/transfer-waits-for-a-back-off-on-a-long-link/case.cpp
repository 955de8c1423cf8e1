#include "sim/world/world.hpp"

using namespace orrery;
using namespace orrery::sim;

int main(int count, char**) {
  const Duration latency = 50ms;
  World world({.machines = 2, .network = {.latency = latency}});
  const auto cut_for = [&](Duration length, Duration lull) {
    Outage& cut = world.cut({0});
    world.run_for(length);
    world.heal(cut);
    world.run_for(lull);
  };
  Process& prober = world.rank(0);
  Process& sender = world.rank(1);
  Operation& waiting = prober.receive(sender.id(), {});
  world.run_for(2s);
  // A machine that is only probed acknowledges that once in 77 s.
  const auto sent = [&] { return world.network.traffic(1).control_bytes; };
  world.run_until([&, before = sent()] { return sent() > before; }, 100s);
  prober.cancel(waiting);
  cut_for(1600ms, 1300ms);
  cut_for(count > 1 ? 0ms : 300ms, 2050ms);

  const Operation& receive = prober.receive(sender.id(), {});
  sender.send(prober.id(), {});
  world.run_for(5s);
  if (!receive.succeeded()) return 1;
  const bool late = receive.took() > 4 * latency + 50ms;
  fmt::print("{}: the message took {} ms\n", late ? "broken" : "held", receive.took() / 1ms);
}
