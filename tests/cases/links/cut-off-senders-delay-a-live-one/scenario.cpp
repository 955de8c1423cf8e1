// Machine 0 receives. Machine 1 stays in touch, and the others are cut off.
#include "sim/checks/checked_world.hpp"

using namespace orrery;
using namespace orrery::sim;

/// Both directions of every port have this rate, in bytes per microsecond, and queues never drop.
static NetworkShape network(std::uint64_t rate, Duration latency = 50us) {
  return {.latency = latency,
          .bytes_per_microsecond = rate,
          .inward_bytes_per_microsecond = rate,
          .socket_bytes = 128 * mebibyte};
}

static const Operation& transfer(Process& from, Process& to, std::uint64_t length, Tag tag = {}) {
  const Operation& receive = to.receive(from.id(), {.length = length, .tag = tag});
  from.send(to.id(), {.length = length, .tag = tag});
  return receive;
}

static void finish(World& world, const Operation& operation) {
  world.run_until([&] { return operation.done(); }, 5s);
}

/// The checks of the simulation judge every transfer by the contract.
static void judge(const char* name, CheckedWorld& world) {
  world.run_for(6s);
  const std::string verdict = world.verdict();
  fmt::print("{}: worst {:.2f} of the bound. {}\n", name, world.progress.timings().worst, verdict);
}

static void play(const char* name, std::size_t others, NetworkShape shape, std::uint64_t length,
                 bool cuts) {
  CheckedWorld world({.machines = others + 2, .network = shape});
  Process& receiver = world.rank(0);
  world.run_for(1s);
  for (Site site = 1; site < world.sites(); ++site)
    finish(world, transfer(world.rank(site), receiver, 128 * kibibyte));
  world.run_for(1s);
  std::vector<Site> rack;
  for (Site site = 2; site < world.sites(); ++site) rack.push_back(site);
  for (const Site site : rack) world.rank(site).send(receiver.id(), {.length = 8 * mebibyte});
  world.run_for(200ms);
  if (cuts) world.cut(rack);
  for (const Site site : rack) receiver.receive(world.rank(site).id(), {.length = 8 * mebibyte});
  world.run_for(1ms);
  transfer(world.rank(1), receiver, length, {1});
  judge(name, world);
}

int main() {
  play("control, with no cut", 50, network(3125), 300'000, false);
  play("50 machines are cut off", 50, network(3125), 300'000, true);
  play("8 are, on a long link", 8, network(1250, 5ms), mebibyte, true);
}
