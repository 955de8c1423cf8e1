// Machine 0 has many operations waiting for machine 1 when it loses all the others.
#include <ctime>

#include "sim/world/world.hpp"

using namespace orrery;
using namespace orrery::sim;

constexpr std::size_t machines = 200;
constexpr std::size_t operations = 100'000;

/// Neither the host's speed nor its load matters, as only two such times are compared.
static double cpu_seconds() {
  return static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
}

static void play(const char* name, const std::function<void(Process&, wire::PeerId)>& post) {
  World world({.machines = machines, .settings = {.protocol = Protocol::pull}});
  Process& busy = world.rank(0);
  world.run_for(1s);
  for (Site site = 1; site < machines; ++site) busy.send(world.rank(site).id(), {});
  world.run_for(100ms);
  for (Site site = 2; site < machines; ++site) world.crash(site, false);
  // The live machine's pause is harmless, and keeps the operations waiting while the losses come.
  world.run_for(2500ms);
  world.pause(1);

  const double start = cpu_seconds();
  for (std::size_t count = 0; count < operations; ++count) post(busy, world.rank(1).id());
  world.run_for(10ms);
  const double posted = cpu_seconds();
  world.run_for(1900ms);
  const double losing = cpu_seconds() - posted;
  if (busy.reports.size() != machines - 2) std::exit(1);
  fmt::print("{}: {} {} took {:.0f} ms to post, and {} losses then took {:.0f} ms\n",
             losing > posted - start ? "frozen" : "held", operations, name, (posted - start) * 1e3,
             busy.reports.size(), losing * 1e3);
}

int main() {
  play("sends", [](Process& process, wire::PeerId peer) { process.send(peer, {}); });
  play("reads", [](Process& process, wire::PeerId peer) { process.access(peer, nullptr, {}); });
  play("claims", [](Process& process, wire::PeerId) {
    process.send(process.id(), {.length = 0});
    process.receive(process.id(), {.mode = wire::ReceiveMode::claim});
  });
}
