// Two machines that have met, on a long link.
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
  const std::string nack = world.nack();
  fmt::print("{}: worst {:.2f} of the bound. {}\n", name, world.progress.timings().worst, nack);
}

static void first_read(const char* name, Duration latency) {
  CheckedWorld world({.machines = 2, .network = network(12500, latency)});
  world.run_for(1s);
  finish(world, transfer(world.rank(0), world.rank(1), 8));
  const Operation& exposed = world.rank(1).expose(16 * mebibyte);
  world.run_for(5s);
  world.rank(0).access(world.rank(1).id(), exposed.region, {.length = 16 * mebibyte});
  judge(name, world);
}

static void burst(const char* name, Duration latency) {
  CheckedWorld world({.machines = 2, .network = network(125, latency)});
  const auto send = [&](std::uint64_t length) { transfer(world.rank(0), world.rank(1), length); };
  world.run_for(1s);
  finish(world, transfer(world.rank(0), world.rank(1), 8));
  world.run_for(50ms);
  for (int count = 0; count < 100; ++count, world.run_for(500us)) send(64 * kibibyte);
  for (int count = 0; count < 1000; ++count) send(64 * kibibyte);
  for (int count = 0; count < 40; ++count, world.run_for(5ms)) send(16);
  judge(name, world);
}

static void restart(const char* name, bool restarts) {
  CheckedWorld world({.machines = 2, .ranks_per_machine = 2, .network = network(12500, 5ms)});
  world.run_for(1s);
  finish(world, transfer(world.rank(0), world.rank(2), 8));
  const Operation& exposed = world.rank(2).expose(8 * mebibyte);
  world.run_for(3s);
  finish(world, transfer(world.rank(1), world.rank(3), mebibyte));
  world.run_for(1s);
  world.rank(0).access(world.rank(2).id(), exposed.region,
                       {.mode = wire::AccessMode::write, .length = 8 * mebibyte});
  world.run_for(2ms);
  transfer(world.rank(1), world.rank(3), 8 * mebibyte);
  if (restarts) {
    world.kill(world.rank(0));
    world.run_for(2ms);
    world.agent(0).attach({0});
  }
  judge(name, world);
}

int main() {
  first_read("control, a first read on a short link", 50us);
  burst("control, a burst on a short link", 50us);
  restart("control, with no restart", false);
  first_read("the first large read", 10ms);
  burst("halos behind a burst", 5ms);
  restart("a block beside a restart", true);
}
