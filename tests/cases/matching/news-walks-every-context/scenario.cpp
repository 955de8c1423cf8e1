// A rank has something waiting for a live peer in each of many contexts, while other ranks die.
#include <ctime>

#include "sim/world/world.hpp"

using namespace orrery;
using namespace orrery::sim;

constexpr std::size_t ranks_per_machine = 64;
constexpr std::uint32_t contexts = 20'000;

/// Neither the host's speed nor its load matters, as only two such times are compared.
static double cpu_seconds() {
  return static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
}

static void play(const char* name, const std::function<void(Process&, Process&, Context)>& post) {
  World world({.machines = 2, .ranks_per_machine = ranks_per_machine});
  Process& busy = world.rank(0);
  Process& live = world.rank(ranks_per_machine);
  world.run_for(1s);
  busy.send(live.id(), {});
  world.run_for(100ms);

  const double start = cpu_seconds();
  for (Context context{1}; context.value <= contexts; ++context.value) post(busy, live, context);
  world.run_for(100ms);
  const double posted = cpu_seconds();
  for (std::size_t slot = 1; slot < ranks_per_machine; ++slot)
    world.kill(world.rank(ranks_per_machine + slot));
  world.run_for(100ms);
  const double losing = cpu_seconds() - posted;
  if (busy.reports.size() != ranks_per_machine - 1) std::exit(1);
  fmt::print("{}: {} in {} contexts took {:.0f} ms to post, and {} deaths then took {:.0f} ms\n",
             losing > posted - start ? "frozen" : "held", name, contexts, (posted - start) * 1e3,
             busy.reports.size(), losing * 1e3);
}

int main() {
  play("receives", [](Process& busy, Process& live, Context context) {
    busy.receive(live.id(), {.context = context});
  });
  play("messages", [](Process& busy, Process& live, Context context) {
    live.send(busy.id(), {.context = context});
  });
  play("wildcards", [](Process& busy, Process& live, Context context) {
    busy.enroll(live.id(), context);
    busy.receive(wire::any_peer, {.context = context});
  });
}
