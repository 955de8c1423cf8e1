// The end of a trial reports a send as hanging if the workload can't drain it in time.
#include "core/simulated.hpp"
#include "sim/trial/workload.hpp"

namespace orrery::sim {
namespace {

/// Seed 1057951 of `--stops` had such a backlog, which the trial took too slowly.
TEST(Draining, ABacklogBehindATinyCapIsNoHang) {
  Simulated world({.machines = 2, .settings = {.envelope_limit = 2}});
  Process& sender = world.rank(0);
  for (int count = 0; count < 500; ++count) sender.send(world.rank(1).id(), {});
  EXPECT_TRUE(Workload(world).drain_until([&] { return sender.pending.empty(); }, 20s));
}

TEST(Draining, ASendThatNobodyTakesStillHangs) {
  Simulated world({.machines = 2});
  const Operation& send = world.rank(0).send(
      world.rank(1).id(), {.context = {Workload::contexts}, .synchronous = true});
  EXPECT_FALSE(Workload(world).drain_until([&] { return send.done(); }, 20s));
}

}  // namespace
}  // namespace orrery::sim
