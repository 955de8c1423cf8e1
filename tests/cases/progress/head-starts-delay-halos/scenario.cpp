// Machine 0 receives halos from machine 1, while blocks from machines 1 and 2 have no receive.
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

static void play(const char* name, bool with_blocks) {
  CheckedWorld world({.machines = 3, .network = network(5)});
  Process& receiver = world.rank(0);
  world.run_for(1s);
  finish(world, transfer(world.rank(2), receiver, 8));
  // These measure the port's rate.
  for (int count = 0; count < 2; ++count)
    finish(world, transfer(world.rank(1), receiver, 256 * kibibyte));
  world.run_for(200ms);
  for (const Site site : {1, 2}) {
    if (with_blocks) world.rank(site).send(receiver.id(), {.length = 4 * mebibyte, .tag = {5}});
  }
  for (int count = 0; count < 40; ++count, world.run_for(20ms))
    transfer(world.rank(1), receiver, 16);
  judge(name, world);
}

int main() {
  play("control, with no blocks", false);
  play("beside head starts", true);
}
