#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

TEST(Admission, APayloadThatCouldNeverFitDoesNotHoldUpSmallOnes) {
  Simulated world({.machines = 2, .settings = {.unexpected_bytes = 4 * kibibyte}});
  const wire::PeerId receiver = world.rank(0).id();
  const Operation& large = world.rank(1).send(receiver, {.length = 6 * kibibyte});
  world.run_for(100ms);
  EXPECT_EQ(world.outcome(world.rank(1).send(receiver, {.length = 8})), Cause::none);
  EXPECT_FALSE(large.done());
}

/// The first of a machine's two ranks is flooded up to the cap.
class Reserves : public testing::Test {
 protected:
  static constexpr std::uint64_t cap = 256;
  static constexpr std::uint64_t reserve = cap / 64;

  Reserves() { flood(flooded.id()); }

  void flood(wire::PeerId target) {
    for (std::uint64_t count = 0; count < 2 * cap; ++count) sender.send(target, {});
    world.run_for(200ms);
  }
  void expect_the_other_to_have_its_reserve() {
    for (std::uint64_t count = 0; count < reserve; ++count)
      ASSERT_EQ(world.outcome(sender.send(world.rank(1).id(), {})), Cause::none);
  }

  Simulated world{{.machines = 2, .ranks_per_machine = 2, .settings = {.envelope_limit = cap}}};
  Process& flooded = world.rank(0);
  Process& sender = world.rank(2);
};

TEST_F(Reserves, AreNotTakenByEndpointsThatComeLater) {
  for (int count = 0; count < 3; ++count) {
    const Operation& resolved = sender.resolve(*world.agent(0).attach(wire::no_slot));
    ASSERT_EQ(world.outcome(resolved), Cause::none);
    flood(resolved.report->peer);
  }
  expect_the_other_to_have_its_reserve();
}

TEST_F(Reserves, AreNotTakenByClaims) {
  std::vector<Operation*> claims(2 * cap);
  for (Operation*& claim : claims) {
    claim = &flooded.receive(sender.id(), {.mode = wire::ReceiveMode::claim});
    ASSERT_EQ(world.outcome(*claim), Cause::none);
  }
  expect_the_other_to_have_its_reserve();
  for (Operation* claim : claims)
    ASSERT_EQ(world.outcome(flooded.receive_claimed(*claim, 8)), Cause::none);
  EXPECT_EQ(world.agent(0).engine().statistics().waiting_envelopes, reserve);
}

}  // namespace
}  // namespace orrery::sim
