#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

/// One machine, whose ranks ask for a ring with their first message.
class Machine : public Simulated {
 public:
  explicit Machine(std::uint16_t rank_count, const Settings& chosen = {})
      : Simulated({.machines = 1,
                   .ranks_per_machine = rank_count,
                   .settings = chosen,
                   .ranks = {.first_ring_after = 0}}) {}

  /// Whether a message, after one that may have opened the ring, goes without the agent.
  bool has_ring(Process& sender, Process& receiver, std::uint64_t length = 8) {
    talk(sender, receiver);
    const core::Stream& stream = agent(0).engine().directory().self().link.stream;
    run_for(1ms);
    const std::uint64_t before = stream.end();
    receiver.receive(sender.id(), {.length = length});
    EXPECT_EQ(outcome(sender.send(receiver.id(), {.length = length})), Cause::none);
    return stream.end() == before;
  }
  /// Sends payloads that only the largest ring takes, until the ring has stopped growing.
  void grow_ring(Process& sender, Process& receiver) {
    for (int count = 0; count < 5; ++count) has_ring(sender, receiver, 64 * kibibyte);
  }
};

TEST(PairBroker, RingsGrowForBusyPairsAndTakeAtMostHalfOfTheBudget) {
  constexpr std::uint16_t ranks = 32;
  Machine world(ranks);
  Process& receiver = world.rank(0);
  for (std::size_t rank = 1; rank < ranks; ++rank)
    EXPECT_TRUE(world.has_ring(world.rank(rank), receiver));
  EXPECT_FALSE(world.has_ring(world.rank(1), receiver, 64 * kibibyte));
  for (std::size_t rank = 1; rank < ranks; ++rank) world.grow_ring(world.rank(rank), receiver);

  EXPECT_TRUE(world.has_ring(world.rank(1), receiver, 64 * kibibyte));
  EXPECT_TRUE(world.has_ring(world.rank(ranks - 1), receiver));
  EXPECT_GE(receiver.endpoint().payload_budget, world.settings.unexpected_bytes / 2);
}

TEST(PairBroker, EveryRankOfAFullMachineGetsARingToOneReceiver) {
  Machine world(128);
  for (std::size_t rank = 1; rank < 128; ++rank)
    EXPECT_TRUE(world.has_ring(world.rank(rank), world.rank(0))) << rank;
}

/// The world's checks see to the budgets.
TEST(PairBroker, FloodsThroughRingsAndAgentTogetherStayWithinTheBudgets) {
  constexpr std::uint16_t ranks = 8;
  Machine world(ranks, {.unexpected_bytes = 256 * kibibyte, .envelope_limit = 4096});
  Process& receiver = world.rank(0);
  for (std::size_t rank = 1; rank < ranks; ++rank)
    ASSERT_TRUE(world.has_ring(world.rank(rank), receiver));
  for (std::size_t rank = 1; rank < ranks; ++rank) {
    for (int count = 0; count < 1000; ++count)
      world.rank(rank).send(receiver.id(), {.length = rank % 2 * 1000});
  }
  world.run_for(100ms);
  EXPECT_LE(waiting_envelopes(world.agent(0)), 4096);
  EXPECT_GT(receiver.library().usage().unexpected_peak_bytes.get(), 128 * kibibyte);
  for (int count = 0; count < 1000 * (ranks - 1); ++count)
    ASSERT_EQ(world.outcome(receiver.receive(wire::any_peer, {.length = 1000})), Cause::none);
}

TEST(PairBroker, GivesNoRingThatTheSettingsHaveNoRoomOrUseFor) {
  for (const Settings& settings : {Settings{.unexpected_bytes = 16 * kibibyte},
                                   {.envelope_limit = 256},
                                   {.protocol = Protocol::eager}}) {
    Machine world(2, settings);
    EXPECT_FALSE(world.has_ring(world.rank(0), world.rank(1)));
  }
}

TEST(PairBroker, AllowsNoOfferWhereRanksMayNotReadOrPinEnough) {
  for (const Settings& settings : {Settings{.cross_memory = false}, {.pinned_bytes = mebibyte}}) {
    Machine world(2, settings);
    EXPECT_TRUE(world.has_ring(world.rank(0), world.rank(1)));
    EXPECT_FALSE(world.has_ring(world.rank(0), world.rank(1), mebibyte));
  }
}

TEST(PairBroker, GivesNoRingUntilBothHaveAcknowledgedAReturn) {
  Machine world(2);
  Process& sender = world.rank(0);
  Process& receiver = world.rank(1);
  world.stop(sender);
  world.run_for(6s);
  world.resume(sender);
  world.run_for(1s);
  catch_up(sender);
  ASSERT_EQ(world.outcome(sender.send(receiver.id(), {})), Cause::none);
  EXPECT_EQ(receiver.endpoint().ring_capacity, 0);
  catch_up(receiver);
  ASSERT_EQ(world.outcome(receiver.receive(sender.id(), {})), Cause::none);
  for (int count = 0; count < 100; ++count) world.talk(sender, receiver);
  EXPECT_TRUE(world.has_ring(sender, receiver));
}

TEST(PairBroker, ARestartedSenderTakesOverItsPredecessorsShare) {
  Machine world(2);
  Process& receiver = world.rank(1);
  ASSERT_TRUE(world.has_ring(world.rank(0), receiver));
  const std::uint64_t budget = receiver.endpoint().payload_budget;
  world.kill(world.rank(0));
  world.run_for(100ms);
  Process& successor = *world.agent(0).attach({0});
  world.run_for(100ms);
  catch_up(receiver);
  EXPECT_TRUE(world.has_ring(successor, receiver));
  EXPECT_EQ(receiver.endpoint().payload_budget, budget);
}

}  // namespace
}  // namespace orrery::sim
