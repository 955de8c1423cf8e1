#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

void resume_and_talk(Simulated& world, std::size_t sender, std::size_t receiver) {
  for (const std::size_t rank : {sender, receiver}) catch_up(world.rank(rank));
  world.talk(world.rank(sender), world.rank(receiver));
}

/// Machine 1's clock falls 4 s behind, and it misses a start of machine 2, which is returned. Then
/// machine 0, which knows better, is paused.
Agent& make_a_stale_informant(Simulated& world) {
  world.run_for(1s);
  world.crash(2, false);
  Outage& cut = world.cut({1});
  world.pause(1, false);
  world.run_for(4s);
  world.wake(world.agent(1));
  world.run_for(1s);
  Agent& earlier = world.rejoin(2, 0);
  world.run_for(100ms);
  world.pause(0);
  world.pause(2);
  world.heal(cut);
  return earlier;
}

/// Seed 1060868 found this.
TEST(SeatDispute, AStartThatAStaleInformantSeatedBelowADeadOneStillRejoins) {
  for (const bool informant_lives : {true, false}) {
    Simulated world({.machines = 3});
    const wire::AgentId earlier = make_a_stale_informant(world).agent_id();
    world.crash(2, false);
    ASSERT_TRUE(earlier.succeeds(world.rejoin(2, 1).agent_id()));
    world.run_for(1s);
    if (!informant_lives) world.crash(1, false);
    world.wake(world.agent(0));
    world.run_for(5s);
    resume_and_talk(world, 0, 2);
  }
}

/// Both starts of machine 2 live, and machine 1 has met only the later, which has the lower seat.
struct TwoStarts {
  TwoStarts() {
    world.run_for(1s);
    world.wake(world.agent(0));
    // This is too soon for the earlier start to be passed over for being lost.
    world.run_for(500ms);
  }

  Simulated world{{.machines = 3}};
  Agent& earlier = make_a_stale_informant(world);
  Agent& later = world.rejoin(2, 1);
};

/// To every machine this looks like the zombie that was frozen together with its witness, below.
TEST(SeatDispute, AMachineThatHasMetTheLaterStartNeverGoesBackToTheEarlier) {
  for (const bool later_lives : {true, false}) {
    TwoStarts scene;
    auto& [world, earlier, later] = scene;
    ASSERT_TRUE(earlier.agent_id().succeeds(later.agent_id()));
    if (!later_lives) world.crash(2, false);
    world.wake(earlier);
    world.run_for(15s);
    EXPECT_EQ(world.agent(1).engine().directory()[{2}].agent_id, later.agent_id());
    EXPECT_TRUE(earlier.engine().is_doubted());
  }
}

TEST(SeatDispute, AFurtherStartUnitesTheJobThroughEitherSide) {
  for (const Site informant : {0, 1}) {
    TwoStarts scene;
    auto& [world, earlier, later] = scene;
    world.wake(earlier);
    world.run_for(5s);
    world.crash(2, false);
    const wire::AgentId third = world.rejoin(2, informant).agent_id();
    world.run_for(5s);
    EXPECT_EQ(earlier.engine().successor(), third);
    for (const std::size_t other : {0, 1}) resume_and_talk(world, other, 2);
  }
}

TEST(SeatDispute, AMachineThatSleptWithItsClockAcceptsAStartThatWasSeatedOverTheOneItKnew) {
  Simulated world({.machines = 3});
  world.crash(2, false);
  world.rejoin(2, 0);
  world.run_for(2s);
  world.pause(1, false);
  world.crash(2, false);
  const wire::AgentId successor = world.rejoin(2, 0).agent_id();
  world.run_for(10s);
  world.wake(world.agent(1));
  world.run_for(5s);
  EXPECT_EQ(world.agent(1).engine().directory()[{2}].agent_id, successor);
}

TEST(SeatDispute, ItTakesThePlaceOfAnEarlierStartThatIsAliveButLost) {
  Simulated world({.machines = 3});
  Agent& earlier = make_a_stale_informant(world);
  ASSERT_TRUE(earlier.agent_id().succeeds(world.rejoin(2, 1).agent_id()));
  world.run_for(1s);
  world.wake(world.agent(0));
  world.run_for(5s);
  world.wake(earlier);
  world.run_for(3s);
  EXPECT_EQ(earlier.engine().successor(), world.agent(2).agent_id());
  for (const std::size_t other : {0, 1}) resume_and_talk(world, other, 2);
}

/// Machine 1 rejoins, runs for that long, is paused with its clock, and gets a successor.
Agent& make_a_zombie_that_looks_young(Simulated& world, Duration lifetime) {
  world.crash(1, false);
  Agent& zombie = world.rejoin(1, 0);
  if (lifetime > 0s) world.run_for(lifetime);
  world.pause(1, false);
  world.run_for(2s);
  world.rejoin(1, 0);
  world.run_for(2s);
  return zombie;
}

TEST(SeatDispute, AZombieWhoseClockStoodStillYieldsEvenToASuccessorThatIsPaused) {
  Simulated world({.machines = 2});
  Agent& zombie = make_a_zombie_that_looks_young(world, 1s);
  const wire::AgentId successor = world.agent(1).agent_id();
  world.pause(1);
  world.run_for(5s);
  world.wake(zombie);
  world.run_for(5s);
  ASSERT_TRUE(zombie.alive());
  EXPECT_EQ(zombie.engine().successor(), successor);
}

TEST(SeatDispute, OneThatNobodyEverMetYieldsForGoodToASuccessorThatAnswers) {
  Simulated world({.machines = 2});
  Agent& zombie = make_a_zombie_that_looks_young(world, 0s);
  const wire::AgentId successor = world.agent(1).agent_id();
  world.wake(zombie);
  world.run_for(12s);
  world.pause(1);
  world.run_for(10s);
  ASSERT_TRUE(zombie.alive());
  EXPECT_EQ(zombie.engine().successor(), successor);
}

/// Seed 80428736 found this. The other zombie has lost the successor only since it is turned away.
TEST(SeatDispute, AnotherZombiesWordThatTheSuccessorIsLostCountsForNothing) {
  Simulated world({.machines = 2});
  Agent& zombie = make_a_zombie_that_looks_young(world, 0s);
  const wire::AgentId successor = world.agent(1).agent_id();
  Agent& other_zombie = world.agent(0);
  world.pause(0);
  world.run_for(5s);
  world.rejoin(0, 1);
  world.run_for(1s);
  world.wake(other_zombie);
  world.wake(zombie);
  world.run_for(3s);
  world.crash(0, false);
  world.run_for(5s);
  EXPECT_TRUE(zombie.alive());
  EXPECT_EQ(other_zombie.engine().directory()[{1}].agent_id, successor);
}

TEST(SeatDispute, AZombieTakesNoNewSeatFromASuccessorThatIsLost) {
  Simulated world({.machines = 2});
  world.run_for(1s);
  Outage& cut = world.cut({1});
  world.timeline.after(300ms, [&] { world.heal(cut); });
  Agent& zombie = make_a_zombie_that_looks_young(world, 200ms);
  Agent& successor = world.agent(1);
  world.pause(1);
  world.run_for(5s);
  world.wake(zombie);
  world.run_for(3s);
  world.wake(successor);
  world.run_for(5s);
  EXPECT_FALSE(zombie.alive());
  EXPECT_EQ(world.agent(1).agent_id(), successor.agent_id());
  resume_and_talk(world, 0, 1);
}

/// The witness can't know that it isn't machine 1 of `TwoStarts`, so the successor asks to be
/// started again, and the simulated operator does that.
TEST(SeatDispute, AZombieThatWasFrozenTogetherWithItsWitnessYieldsToAFurtherStart) {
  Simulated world({.machines = 3});
  Outage& cut = world.cut({0});
  world.crash(2, false);
  Agent& zombie = world.rejoin(2, 1);
  world.run_for(1s);
  world.pause(1, false);
  world.pause(2, false);
  world.run_for(2s);
  world.heal(cut);
  world.run_for(1s);
  const wire::AgentId successor = world.rejoin(2, 0).agent_id();
  world.run_for(2s);
  // A harmless pause keeps the witness from meeting the successor at once.
  world.pause(2);
  world.timeline.after(1500ms, [&, &paused = world.agent(2)] { world.wake(paused); });
  world.wake(world.agent(1));
  world.wake(zombie);
  world.run_for(15s);
  EXPECT_TRUE(world.agent(2).agent_id().succeeds(successor));
  ASSERT_TRUE(zombie.alive());
  EXPECT_EQ(zombie.engine().successor(), world.agent(2).agent_id());
  for (const std::size_t other : {0, 1}) resume_and_talk(world, other, 2);
}

}  // namespace
}  // namespace orrery::sim
