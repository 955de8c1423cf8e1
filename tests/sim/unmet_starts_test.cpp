// Operations that wait for a start which their machine has yet to meet.
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

TEST(UnmetStarts, ASendToOneThatIsNeverMetDoesNotReachTheNextInItsSlot) {
  Simulated world({.machines = 3});
  Process& sender = world.rank(0);
  const auto name_of = [&](const Process& endpoint) {
    const Operation& resolving = sender.resolve(endpoint);
    EXPECT_EQ(world.outcome(resolving), Cause::none);
    return resolving.report->peer;
  };
  world.run_for(1s);
  Outage& cut = world.cut({0}, {1});
  world.crash(1, true);
  Agent& replacement = world.replace_agent(1);
  replacement.attach({0});
  const Operation& send = sender.send(name_of(*replacement.attach(wire::no_slot)), {});
  world.crash(1, false);
  world.run_for(100ms);
  Process& stranger = *world.rejoin(1, 2).attach(wire::no_slot);
  const Operation& its_own = sender.send(name_of(stranger), {});
  const Operation& receive = stranger.receive(sender.id(), {});
  world.heal(cut);
  EXPECT_EQ(world.outcome(send), Cause::peer_died);
  ASSERT_EQ(world.outcome(receive), Cause::none);
  EXPECT_EQ(receive.report->value, its_own.number);
}

}  // namespace
}  // namespace orrery::sim
