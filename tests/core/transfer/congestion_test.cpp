// Transfers that wait because their target's memory is behind with the slices that it has had.
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

TEST(Congestion, TransfersThatWaitForSlowMemoryAreNotQueuedAgainAtEachTick) {
  constexpr std::size_t count = 4000;
  constexpr std::size_t length = 2 * kibibyte;
  Simulated world{{.machines = 2, .ranks_per_machine = 1}};
  world.meets = {late_transfers_in_holdups};
  Process& target = world.rank(0);
  Process& origin = world.rank(1);
  world.talk(origin, target);
  Operation& exposing = target.expose(count * length);
  ASSERT_EQ(world.outcome(exposing), Cause::none);

  target.agent().hold_up(target, 3s, 0);
  std::vector<const Operation*> writes;
  for (std::size_t index = 0; index < count; ++index) {
    writes.push_back(&origin.access(target.id(), exposing.region,
                                    {.mode = wire::AccessMode::write,
                                     .offset = index * length,
                                     .length = length,
                                     .pooled = false}));
  }
  for (const Operation* write : writes) ASSERT_EQ(world.outcome(*write), Cause::none);
  // The engine asks about the lanes whenever a transfer joins the queue of turns.
  EXPECT_GE(target.agent().questions_about_lanes(), count);
  EXPECT_LT(target.agent().questions_about_lanes(), 4 * count);
}

}  // namespace
}  // namespace orrery::sim
