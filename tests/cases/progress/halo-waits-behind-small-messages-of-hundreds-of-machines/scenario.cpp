// Machine 0 exchanges eight messages with each of the others, and then halos with machine 1.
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

static void play(const char* name, std::size_t others, bool inward) {
  CheckedWorld world({.machines = others + 1, .network = network(125)});
  const auto pass = [&](Site site, std::uint64_t length) -> const Operation& {
    return transfer(world.rank(inward ? site : 0), world.rank(inward ? 0 : site), length);
  };
  world.run_for(1s);
  for (Site site = 1; site <= others; ++site) finish(world, pass(site, 8));
  world.run_for(2s);
  for (Site site = 1; site <= others; ++site) {
    for (int count = 0; count < 8; ++count) pass(site, 8 * kibibyte);
  }
  world.run_for(1ms);
  for (int count = 0; count < 20; ++count, world.run_for(5ms)) pass(1, 16);
  judge(name, world);
}

int main() {
  play("control, from 32 machines", 32, true);
  play("from 499 machines", 499, true);
  play("to 499 machines", 499, false);
}
