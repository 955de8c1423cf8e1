#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

/// Commands that are given without running the world in between fall into one round of the agent.
class LocalOrder : public testing::Test {
 protected:
  LocalOrder() { world.run_for(1ms); }

  Simulated world{{.machines = 1, .ranks_per_machine = 2}};
  Process& sender = world.rank(0);
  Process& receiver = world.rank(1);
};

TEST_F(LocalOrder, AnAwaitedMessageOvertakesNoneInTheStream) {
  const Operation& first = receiver.receive(sender.id(), {.length = mebibyte});
  const Operation& second = receiver.receive(sender.id(), {.length = mebibyte});
  sender.send(receiver.id(), {.length = mebibyte});
  sender.send(receiver.id(), {.length = 8});
  ASSERT_EQ(world.outcome(first), Cause::none);
  ASSERT_EQ(world.outcome(second), Cause::none);
  EXPECT_EQ(second.report->length, 8);
}

TEST_F(LocalOrder, AnAwaitedMessageOvertakesNoneThatWaitsForTheWindow) {
  constexpr std::uint64_t length = 4 * kibibyte;
  for (int count = 0; count < 100; ++count) sender.send(receiver.id(), {.length = length});
  sender.send(receiver.id(), {.length = length, .tag = {1}});
  // An attachment has the stream read to its end, but sends nothing more.
  ASSERT_NE(sender.agent().attach(wire::no_slot), nullptr);
  const Operation& receive = receiver.receive(sender.id(), {.length = length, .tag = {1}});
  sender.send(receiver.id(), {.length = 8, .tag = {1}});
  ASSERT_EQ(world.outcome(receive), Cause::none);
  EXPECT_EQ(receive.report->length, length);
}

}  // namespace
}  // namespace orrery::sim
