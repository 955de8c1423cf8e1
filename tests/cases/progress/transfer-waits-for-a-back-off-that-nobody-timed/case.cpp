// Both ends of an idle link probe it, and are cut off for about 3 s. A message follows 2.05 s after
// the cut. Whether a probe is still in TCP's back-off depends on the cut's phase, so many are tried.
#include "sim/world/world.hpp"

using namespace orrery;
using namespace orrery::sim;

namespace {

/// How long the message takes. Nothing if the cut has been long enough for a loss.
std::optional<Duration> time_after_cut(std::uint64_t seed, Duration length) {
  World world({.machines = 2, .network = {.latency = 50us}, .seed = seed});
  Process& receiver = world.rank(0);
  Process& sender = world.rank(1);
  receiver.receive(sender.id(), {.tag = {1}});
  world.run_for(world.random().between(0s, 300ms));
  sender.receive(receiver.id(), {.tag = {1}});
  world.run_for(world.random().between(2s, 3s));
  Outage& cut = world.cut({0});
  world.run_for(length + world.random().between(0s, 300ms));
  world.heal(cut);
  world.run_for(2050ms);

  const Operation& receive = receiver.receive(sender.id(), {});
  sender.send(receiver.id(), {.protocol = Protocol::pipeline});
  world.run_for(5s);
  return receive.succeeded() ? std::optional{receive.took()} : std::nullopt;
}

}  // namespace

int main(int count, char**) {
  Duration longest{};
  for (std::uint64_t seed = 0; seed < 3000; ++seed)
    longest = std::max(longest, time_after_cut(seed, count > 1 ? 0ms : 3s).value_or(0s));
  if (longest == 0s) return 1;
  fmt::print("{}: the slowest message took {} ms\n", longest > 51ms ? "broken" : "held",
             longest / 1ms);
}
