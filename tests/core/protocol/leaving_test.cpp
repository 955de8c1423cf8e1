// What a leave promises about the messages that were sent before it.
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

/// Rank 1 has sent two messages to rank 0, which has not received them yet.
class Leaving : public testing::Test {
 protected:
  void SetUp() override {
    for (int count = 0; count < 2; ++count)
      ASSERT_EQ(world.outcome(leaver.send(receiver.id(), {})), Cause::none);
  }

  /// Restarts the leaver's machine, which knows nothing of the leave and fills the slot again.
  Process& bring_successor() {
    world.crash(1, false);
    world.rejoin(1, 0);
    world.run_for(1s);
    return world.rank(1);
  }

  void expect_message_from(const Process& sender, wire::PeerId source) {
    const Operation& receive = receiver.receive(source, {});
    ASSERT_EQ(world.outcome(receive), Cause::none);
    EXPECT_EQ(receive.report->incarnation, sender.incarnation());
  }

  Simulated world{{.machines = 3}};
  Process& receiver = world.rank(0);
  Process& leaver = world.rank(1);
};

/// Seed 12964 found this.
TEST_F(Leaving, MessagesOutliveTheLeaversAgentAndASuccessorInItsSlot) {
  ASSERT_EQ(world.outcome(leaver.leave()), Cause::none);
  Process& successor = bring_successor();
  ASSERT_EQ(world.outcome(successor.send(receiver.id(), {})), Cause::none);

  expect_message_from(leaver, leaver.id());
  catch_up(receiver);
  expect_message_from(leaver, leaver.id());
  expect_message_from(successor, leaver.id());
}

TEST_F(Leaving, ASuccessorFailsNoWildcardButMustBeAcknowledged) {
  const Operation& wildcard = receiver.receive(wire::any_peer, {.tag = {7}});
  ASSERT_EQ(world.outcome(leaver.leave()), Cause::none);
  Process& successor = bring_successor();
  ASSERT_EQ(world.outcome(successor.send(receiver.id(), {.tag = {7}})), Cause::none);

  EXPECT_FALSE(wildcard.done());
  ASSERT_EQ(receiver.reports.size(), 1);
  EXPECT_EQ(receiver.reports[0].change, PeerChange::restarted);
  EXPECT_EQ(world.outcome(receiver.send(leaver.id(), {})), Cause::peer_returned);
  catch_up(receiver);
  EXPECT_EQ(world.outcome(wildcard), Cause::none);
}

TEST_F(Leaving, MessagesOutliveTheLossOfTheSuccessorToo) {
  Operation& claim = receiver.receive(leaver.id(), {.mode = wire::ReceiveMode::claim});
  ASSERT_EQ(world.outcome(leaver.leave()), Cause::none);
  world.kill(bring_successor());
  world.run_for(1s);
  receiver.acknowledge(receiver.reports.back(), true);
  bring_successor();

  EXPECT_EQ(world.outcome(receiver.receive_claimed(claim, 8)), Cause::none);
  expect_message_from(leaver, leaver.id());
}

TEST_F(Leaving, MessagesThatACutHadSetAsideAreKeptUntilThatIsAcknowledged) {
  Outage& cut = world.cut({1});
  world.run_for(5s);
  world.heal(cut);
  world.run_for(1s);
  ASSERT_EQ(world.outcome(leaver.leave()), Cause::none);
  world.kill(bring_successor());
  world.run_for(1s);

  EXPECT_EQ(world.outcome(receiver.receive(leaver.id(), {})), Cause::peer_died);
  catch_up(receiver);
  for (int count = 0; count < 2; ++count) expect_message_from(leaver, leaver.id());
}

TEST_F(Leaving, ItFailsInTimeIfAMachineThatKeepsItsMessagesCannotBeTold) {
  world.cut({1}, {0});
  const Operation& leave = leaver.leave();
  ASSERT_EQ(world.outcome(leave), Cause::peer_unreachable);
  EXPECT_EQ(leave.report->peer, receiver.id());
}

TEST_F(Leaving, ItFailsIfThatMachineWasLostBeforeAndTheMessagesStillArriveAfterAHeal) {
  Outage& cut = world.cut({1}, {0});
  world.run_for(5s);
  EXPECT_EQ(world.outcome(leaver.leave()), Cause::peer_unreachable);
  world.heal(cut);
  world.run_for(1s);
  catch_up(receiver);
  expect_message_from(leaver, leaver.id());
}

TEST_F(Leaving, ItSucceedsIfTheLostMachineKeepsNoneOfItsMessages) {
  world.talk(world.rank(2), leaver);
  world.crash(2, false);
  world.run_for(5s);
  EXPECT_EQ(world.outcome(leaver.leave()), Cause::none);
}

TEST(LeavingAtTheEnd, NoAgentExitsWhileAnotherWaitsForItsAcknowledgement) {
  for (const bool same_job : {true, false}) {
    for (std::uint64_t seed = 0; seed < 20; ++seed) {
      Simulated world({.machines = same_job ? 2U : 1U,
                       .strangers = same_job ? 0U : 1U,
                       .network = {.latency = 5ms},
                       .seed = seed});
      const wire::PeerId name = world.rank(0).resolve(world.rank(1)).report->peer;
      ASSERT_EQ(world.outcome(world.rank(0).send(name, {})), Cause::none);
      world.run_for(1s);
      // A harmless cut keeps machine 1's answers back. If it exits, all but the first may be lost.
      world.timeline.after(1s, [&, &cut = world.cut({1}, {0}, true, false)] { world.heal(cut); });
      world.rank(0).send(name, {});
      world.run_for(1ms);
      const Operation& leave = world.rank(0).leave();
      world.agent(0).finish();
      world.run_for(6ms);
      world.rank(1).leave();
      world.agent(1).finish();
      EXPECT_EQ(world.outcome(leave), Cause::none) << same_job << ", seed " << seed;
    }
  }
}

TEST(LeavingAtTheEnd, NorDoesOneThatEndsSoonAfterTheFirstContact) {
  for (const bool same_job : {true, false}) {
    for (Duration delay = 0ms; delay < 60ms; delay += 1ms) {
      Simulated world({.machines = same_job ? 2U : 1U,
                       .strangers = same_job ? 0U : 1U,
                       .network = {.latency = 5ms}});
      const wire::PeerId name = world.rank(0).resolve(world.rank(1)).report->peer;
      ASSERT_EQ(world.outcome(world.rank(0).send(name, {})), Cause::none);
      world.run_for(delay);
      const Operation& leave = world.rank(0).leave();
      world.agent(0).finish();
      // Machine 1 hears of that leave and of the end, but a harmless cut keeps its answers back.
      world.timeline.after(1s, [&, &cut = world.cut({1}, {0}, true, false)] { world.heal(cut); });
      world.run_for(6ms);
      world.rank(1).leave();
      world.agent(1).finish();
      EXPECT_EQ(world.outcome(leave), Cause::none) << same_job << ", " << delay / 1ms << " ms";
    }
  }
}

TEST(TwoLeaves, ALaterOneOnTheSameMachineDoesNotHoldUpTheFirst) {
  Simulated world({.machines = 3, .ranks_per_machine = 2});
  for (const std::size_t other : {2, 4}) world.rank(0).send(world.rank(other).id(), {});
  world.run_for(5s);
  world.crash(1, false);
  const Operation& leave = world.rank(0).leave();
  world.run_for(2500ms);
  ASSERT_FALSE(leave.done());
  world.crash(2, false);
  world.rank(1).leave();
  world.run_for(2500ms);
  EXPECT_TRUE(leave.ended_with(Cause::peer_unreachable));
}

}  // namespace
}  // namespace orrery::sim
