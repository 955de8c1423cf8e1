// What a leave promises about the messages that were sent before it.
#include <gmock/gmock.h>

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

TEST_F(Leaving, AWildcardFailsIfItsMessageWaitsForASuccessorThatIsNotAcknowledged) {
  const Operation& wildcard = receiver.receive(wire::any_peer, {.tag = {7}});
  const Operation& other = receiver.receive(wire::any_peer, {.tag = {8}});
  ASSERT_EQ(world.outcome(leaver.leave()), Cause::none);
  Process& successor = *world.restart_leaver(leaver);
  ASSERT_EQ(world.outcome(successor.send(receiver.id(), {.tag = {7}})), Cause::none);

  ASSERT_EQ(world.outcome(wildcard), Cause::peer_returned);
  EXPECT_EQ(wildcard.report->peer, leaver.id());
  const Wanted probe{.tag = {7}, .mode = wire::ReceiveMode::peek, .waits = false};
  EXPECT_EQ(world.outcome(receiver.receive(wire::any_peer, probe)), Cause::peer_returned);
  expect_message_from(leaver, wire::any_peer);
  catch_up(receiver);
  EXPECT_EQ(world.outcome(receiver.receive(wire::any_peer, {.tag = {7}})), Cause::none);
  EXPECT_FALSE(other.done());
}

TEST(RejoinedLeaver, ItsNeglectedSuccessorFailsAWildcardOnlyIfItHadFailed) {
  for (const bool failed : {false, true}) {
    Simulated world({.machines = 2});
    Process& receiver = world.rank(0);
    const Operation& wildcard = receiver.receive(wire::any_peer, {});
    ASSERT_EQ(world.outcome(world.rank(1).leave()), Cause::none);
    world.agent(1).notice_exit({.clean = !failed, .status = failed});
    world.run_for(1s);
    world.crash(1, false);
    world.rejoin(1, 0).processes().front()->send(receiver.id(), {});
    world.run_for(8s);
    ASSERT_EQ(wildcard.done(), failed);
    catch_up(receiver);
    EXPECT_EQ(world.outcome(wildcard), failed ? Cause::peer_returned : Cause::none);
  }
}

/// Seed 95001200 of `--leavers` found this. Only machine 0 hears of the first leave.
TEST(RejoinedLeaver, ItsSuccessorsLeaveIsNotTakenForARestart) {
  Simulated world({.machines = 3, .network = {.latency = 1ms}});
  world.talk(world.rank(1), world.rank(2));
  world.run_for(1s);
  Outage& cut = world.cut({1}, {2});
  ASSERT_NE(world.outcome(world.rank(1).leave()), Cause::timed_out);
  world.crash(1, false);
  world.heal(cut);
  Process& successor = *world.rejoin(1, 0).processes().front();
  world.run_for(5s);
  catch_up(world.rank(2));
  const Operation& wildcard = world.rank(2).receive(wire::any_peer, {});
  ASSERT_EQ(world.outcome(successor.leave()), Cause::none);
  world.run_for(1s);
  world.crash(1, false);
  EXPECT_EQ(world.outcome(wildcard, 6s), Cause::timed_out);
}

TEST_F(Leaving, ASuccessorIsLostWithItsMachineEvenBeforeItHasJoined) {
  const Operation& wildcard = receiver.receive(wire::any_peer, {.tag = {7}});
  const Operation& unlinked = world.rank(2).receive(wire::any_peer, {});
  ASSERT_EQ(world.outcome(leaver.leave()), Cause::none);
  world.fail_after_leaving(leaver);
  world.run_for(200ms);
  ASSERT_TRUE(receiver.reports.empty());
  Outage& cut = world.cut({1});
  const Process& successor = *world.restart_leaver(leaver);
  world.run_for(5s);

  EXPECT_TRUE(wildcard.ended_with(Cause::peer_unreachable));
  EXPECT_TRUE(unlinked.ended_with(Cause::peer_unreachable));
  ASSERT_EQ(receiver.reports.size(), 1);
  EXPECT_EQ(receiver.reports[0].incarnation, successor.incarnation());
  receiver.acknowledge(receiver.reports[0], true);
  expect_message_from(leaver, wire::any_peer);
  world.heal(cut);
  world.run_for(1s);
  EXPECT_EQ(receiver.reports.back().change, PeerChange::restarted);
  expect_message_from(leaver, leaver.id());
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

TEST_F(Leaving, TheSuccessorsEventTellsOfALeaveThatACutHid) {
  Outage& cut = world.cut({1});
  world.run_for(5s);
  world.outcome(leaver.leave());
  ASSERT_NE(world.restart_leaver(leaver), nullptr);
  world.heal(cut);
  world.run_for(1s);

  const auto event =
      std::ranges::find(receiver.reports, PeerChange::restarted, &wire::PeerReport::change);
  ASSERT_NE(event, receiver.reports.end());
  EXPECT_EQ(event->cause, Cause::peer_left);
}

TEST_F(Leaving, MessagesOutliveAnyNumberOfSuccessorsBehindACut) {
  Outage& cut = world.cut({1});
  world.run_for(5s);
  Process* occupant = &leaver;
  for (int count = 0; count < 400; ++count) {
    // Each death ends a run of leavers.
    count % 4 == 3 ? world.kill(*occupant) : void(occupant->leave());
    world.run_for(50ms);
    occupant = world.restart_leaver(*occupant);
    ASSERT_NE(occupant, nullptr);
  }
  world.heal(cut);
  world.run_for(1s);
  catch_up(receiver);
  for (int count = 0; count < 2; ++count) expect_message_from(leaver, leaver.id());
}

TEST_F(Leaving, OperationsThatReachTheSuccessorFailWithPeerLeft) {
  Region* region = leaver.expose(8).region;
  world.run_for(10ms);
  Outage& cut = world.cut({1});
  const std::array operations{
      &receiver.send(leaver.id(), {}), &receiver.access(leaver.id(), region, {}),
      &receiver.access(leaver.id(), region, {.mode = wire::AccessMode::fetch_add})};
  leaver.leave();
  world.run_for(100ms);
  world.kill(leaver);
  world.run_for(100ms);
  ASSERT_NE(world.restart_leaver(leaver), nullptr);
  world.heal(cut);
  for (const Operation* operation : operations)
    EXPECT_EQ(world.outcome(*operation), Cause::peer_left);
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

/// A short cut leaves a slice in a lane that backs off, while the control stream goes on at once.
class StrandedSlice : public testing::Test {
 protected:
  void strand_it() {
    world.run_for(500us);
    Outage& cut = world.cut({0});
    world.run_for(210ms);
    world.heal(cut);
  }

  Simulated world{{.machines = 2, .network = {.bytes_per_microsecond = 125}}};
  Process& target = world.rank(0);
  Process& leaver = world.rank(1);
};

TEST_F(StrandedSlice, OfALeaversWriteDoesNotLandAfterItsSuccessorIsKnown) {
  constexpr OneSided block{.mode = wire::AccessMode::write, .length = 100 * kibibyte};
  Region* region = target.expose(block.length).region;
  world.run_for(10ms);
  ASSERT_EQ(world.outcome(leaver.access(target.id(), region, block)), Cause::none);
  leaver.access(target.id(), region, block);
  strand_it();
  ASSERT_EQ(world.outcome(leaver.leave()), Cause::none);
  ASSERT_NE(world.restart_leaver(leaver), nullptr);
  ASSERT_TRUE(world.run_until([&] { return !target.reports.empty(); }, 200ms));

  const ByteView memory = target.memory.bytes(region->memory);
  const std::vector at_return(memory.begin(), memory.end());
  world.run_for(3s);
  EXPECT_TRUE(std::ranges::equal(memory, at_return));
}

TEST(KilledLeaver, HangsNoReceiveWheneverItsSuccessorComes) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    Simulated world(
        {.machines = 2,
         .network = {.latency = 500us, .bytes_per_microsecond = 125, .socket_bytes = 16 * kibibyte},
         .seed = seed});
    Process& leaver = world.rank(1);
    world.talk(leaver, world.rank(0));
    const Operation& receive = world.rank(0).receive(leaver.id(), {.length = 2 * mebibyte});
    leaver.send(world.rank(0).id(), {.length = 2 * mebibyte});
    world.run_for(4ms + seed * 100us);
    leaver.leave();
    world.kill(leaver);
    ASSERT_NE(world.restart_leaver(leaver), nullptr);
    EXPECT_THAT(world.outcome(receive), testing::AnyOf(Cause::peer_left, Cause::message_withdrawn));
  }
}

TEST(UnlinkedLeaver, IsLostToNobodyWhenItsMachineGoesAtOnce) {
  for (const std::size_t machines : {3, 12, 80}) {
    Simulated world({.machines = machines, .ranks_per_machine = 2});
    world.run_for(1s);
    ASSERT_EQ(world.outcome(world.rank(1).leave()), Cause::none);
    world.crash(0, false);
    world.run_for(6s);
    for (std::size_t rank = 2; rank < 2 * machines; ++rank) {
      Process& other = world.rank(rank);
      ASSERT_EQ(other.reports.size(), 1) << rank << " on " << machines << " machines";
      EXPECT_EQ(other.reports[0].peer, world.rank(0).id());
      EXPECT_EQ(world.outcome(other.send(world.rank(1).id(), {})), Cause::peer_left);
    }
  }
}

TEST(UnlinkedLeaver, NorWhenAllItsNeighboursGoWithIt) {
  Simulated world({.machines = 12});
  const Operation& wildcard = world.rank(0).receive(wire::any_peer, {});
  for (std::size_t rank = 1; rank < 12; ++rank) world.rank(rank).leave();
  world.run_for(500ms);
  for (Site site = 1; site < 12; ++site) world.crash(site, false);
  world.run_for(10s);
  EXPECT_FALSE(wildcard.done());
}

TEST(UnlinkedLeaver, DoesNotFailForANeighbourThatItHadNoBusinessWith) {
  Simulated world({.machines = 3});
  world.run_for(1s);
  world.crash(1, false);
  EXPECT_EQ(world.outcome(world.rank(0).leave()), Cause::none);
}

/// Machine 5 hears of the leave, but can't reach machine 0 to hear of the successor.
TEST(UnlinkedLeaver, DoesNotHideItsSuccessor) {
  Simulated world({.machines = 12});
  const Operation& wildcard = world.rank(5).receive(wire::any_peer, {});
  Process& leaver = world.rank(0);
  ASSERT_EQ(world.outcome(leaver.leave()), Cause::none);
  world.run_for(1s);
  world.cut({0}, {5});
  ASSERT_NE(world.restart_leaver(leaver), nullptr);
  EXPECT_EQ(world.outcome(wildcard), Cause::peer_unreachable);
}

/// Nothing reaches machine 0, so machine 1 gets no link, and hears only of the successor's leave.
TEST(UnlinkedLeaver, DoesNotHideThatItsPredecessorDied) {
  for (Duration delay = 100ms; delay < 4s; delay += 100ms) {
    Simulated world({.machines = 2});
    const Operation& wildcard = world.rank(1).receive(wire::any_peer, {});
    world.run_for(1s);
    world.cut({0}, {}, false, true);
    world.kill(world.rank(0));
    world.run_for(10ms);
    Process& successor = *world.agent(0).attach({0});
    world.run_for(delay);
    successor.leave();
    EXPECT_EQ(world.outcome(wildcard, 4900ms - delay), Cause::peer_unreachable);
  }
}

/// Rank 0 has heard rank 1 leave. Its successors come and go behind a cut that ends the link.
class HiddenSuccessors : public testing::Test {
 protected:
  HiddenSuccessors() {
    world.talk(world.rank(1), world.rank(0));
    EXPECT_EQ(world.outcome(world.rank(1).leave()), Cause::none);
    cut = &world.cut({1});
  }
  void leave(Process* successor) { EXPECT_NE(world.outcome(successor->leave()), Cause::timed_out); }
  void replace_agent() {
    world.crash(1, true);
    world.replace_agent(1);
    world.run_for(10ms);
  }
  void heal() {
    world.run_for(5s);
    world.heal(*cut);
    world.run_for(2s);
  }

  Simulated world{{.machines = 2}};
  const Operation& wildcard = world.rank(0).receive(wire::any_peer, {.tag = {1}});
  Outage* cut = nullptr;
};

TEST_F(HiddenSuccessors, OneThatDiedIsMournedThoughTheNextHasLeft) {
  world.kill(*world.restart_leaver(world.rank(1)));
  world.run_for(10ms);
  leave(world.agent(1).attach({0}));
  heal();
  EXPECT_TRUE(wildcard.ended_with(Cause::peer_died));
}

TEST_F(HiddenSuccessors, OneThatDiedIsMournedThoughTheNextLives) {
  world.kill(*world.restart_leaver(world.rank(1)));
  world.run_for(10ms);
  world.agent(1).attach({0});
  heal();
  EXPECT_TRUE(wildcard.ended_with(Cause::peer_died));
}

TEST_F(HiddenSuccessors, OneThatDiedIsMournedThoughTwoAgentsHaveGoneSince) {
  world.kill(*world.restart_leaver(world.rank(1)));
  world.run_for(10ms);
  leave(world.agent(1).attach({0}));
  replace_agent();
  replace_agent();
  heal();
  EXPECT_TRUE(wildcard.ended_with(Cause::peer_died));
}

TEST_F(HiddenSuccessors, OneThatDiedUnderAnAgentThatWasNeverMetIsMourned) {
  replace_agent();
  world.kill(*world.agent(1).attach({0}));
  world.run_for(10ms);
  world.agent(1).attach({0});
  replace_agent();
  heal();
  EXPECT_TRUE(wildcard.ended_with(Cause::peer_died));
}

/// Nothing that outlives the machine knows of the death, so both cases must look the same.
TEST(Rejoin, FollowsALeaveWithoutALossWhetherOrNotASuccessorHasDiedUnheard) {
  for (const bool successor_dies : {false, true}) {
    Simulated world({.machines = 2});
    Process& listener = world.rank(0);
    Process& leaver = world.rank(1);
    ASSERT_EQ(world.outcome(leaver.send(listener.id(), {})), Cause::none);
    ASSERT_EQ(world.outcome(leaver.leave()), Cause::none);
    const Operation& wildcard = listener.receive(wire::any_peer, {.tag = {1}});
    Outage& cut = world.cut({1});
    if (successor_dies) world.kill(*world.restart_leaver(leaver));
    world.run_for(5s);
    world.crash(1, false);
    world.heal(cut);
    world.rejoin(1, 0);
    world.run_for(6s);
    ASSERT_EQ(listener.reports.size(), 1U);
    EXPECT_EQ(listener.reports[0].change, PeerChange::restarted);
    EXPECT_EQ(listener.reports[0].cause, Cause::peer_left);
    catch_up(listener);
    EXPECT_EQ(world.outcome(listener.receive(leaver.id(), {})), Cause::none);
    world.rank(1).send(listener.id(), {.tag = {1}});
    EXPECT_EQ(world.outcome(wildcard), Cause::none);
  }
}

TEST(NewAgent, DoesNotRepeatADeathFromBeforeALeave) {
  Simulated world({.machines = 2});
  world.talk(world.rank(1), world.rank(0));
  world.kill(world.rank(1));
  world.run_for(1s);
  Process& successor = *world.agent(1).attach({0});
  EXPECT_EQ(world.outcome(successor.leave()), Cause::none);
  world.run_for(1s);
  catch_up(world.rank(0));
  const Operation& wildcard = world.rank(0).receive(wire::any_peer, {.tag = {1}});
  world.crash(1, true);
  world.replace_agent(1);
  world.run_for(7s);
  EXPECT_FALSE(wildcard.done());
}

TEST_F(HiddenSuccessors, NoneThatLeftIsMourned) {
  for (int count = 0; count < 3; ++count) leave(world.restart_leaver(world.rank(1)));
  world.restart_leaver(world.rank(1));
  heal();
  EXPECT_FALSE(wildcard.done());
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

/// Ranks 2 and 3 are of another job, which has the address of rank 0, but never a link to it.
class IdleStrangers : public testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(world.outcome(leaver.resolve(server)), Cause::none); }

  wire::PeerId introduce(const Process& stranger) {
    const Operation& resolution = server.resolve(stranger);
    EXPECT_EQ(world.outcome(resolution), Cause::none);
    server.enroll(resolution.report->peer, context);
    return resolution.report->peer;
  }

  void end_their_job() {
    for (Process* process : {&leaver, &other}) {
      if (process->present()) {
        ASSERT_EQ(world.outcome(process->leave()), Cause::none);
      }
    }
    world.agent(1).finish();
    world.run_for(10s);
  }

  static constexpr Context context{1};
  Simulated world{{.machines = 1, .ranks_per_machine = 2, .strangers = 1}};
  Process& server = world.rank(0);
  Process& leaver = world.rank(2);
  Process& other = world.rank(3);
};

TEST_F(IdleStrangers, FailNoWildcardOnceTheyHaveLeftAndTheirAgentHasEnded) {
  const wire::PeerId name = introduce(leaver);
  end_their_job();
  Operation& wildcard = server.receive(wire::any_peer, {.context = context});
  EXPECT_EQ(world.outcome(server.send(name, {})), Cause::peer_left);
  EXPECT_EQ(world.outcome(wildcard), Cause::timed_out);
  EXPECT_TRUE(server.reports.empty());
}

TEST_F(IdleStrangers, OneThatDiedIsLostThoughAnotherHasLeft) {
  introduce(leaver);
  const wire::PeerId name = introduce(other);
  world.kill(other);
  end_their_job();
  world.crash(1, false);
  const Operation& wildcard = server.receive(wire::any_peer, {.context = context});
  ASSERT_EQ(world.outcome(wildcard), Cause::peer_unreachable);
  EXPECT_EQ(wildcard.report->peer, name);
  EXPECT_EQ(server.reports.size(), 1);
}

TEST_F(IdleStrangers, FailNoLeaveWhereOneHasLeftAndAnotherHasDied) {
  introduce(leaver);
  introduce(other);
  world.kill(other);
  end_their_job();
  world.crash(1, false);
  server.receive(wire::any_peer, {.context = context});
  EXPECT_EQ(world.outcome(server.leave()), Cause::none);
}

TEST_F(IdleStrangers, UseUpNoNameWhereTheyAreUnknown) {
  end_their_job();
  EXPECT_EQ(world.agent(0).engine().directory().names(), 1);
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

/// Rank 0 has links to both other machines. Machine 1 has just crashed, so a leave must fail.
class FailingLeave : public testing::Test {
 protected:
  static constexpr std::uint64_t block = 2 * mebibyte;

  void SetUp() override {
    for (const std::size_t peer : {1, 2}) world.talk(leaver, world.rank(peer));
    world.run_for(5s);
    world.crash(1, false);
  }

  /// The flush fails after 3.6 s. Just before that, machine 2 is cut off for 2 s, in the middle of
  /// the transfer that `start` returns.
  void expect_error_in_time_despite(const std::function<Operation&()>& start) {
    world.run_for(3595ms);
    const Operation& transfer = start();
    world.run_for(5ms);
    world.timeline.after(2s, [&, &cut = world.cut({0}, {2})] { world.heal(cut); });
    ASSERT_FALSE(transfer.done());
    EXPECT_EQ(world.outcome(leaver.leave(3600ms, true), 1400ms), Cause::peer_unreachable);
    world.run_for(5s);
    EXPECT_TRUE(world.agent(2).has_heard_leave_of(leaver));
  }

  Simulated world{{.machines = 3,
                   .network = {.latency = 500us,
                               .bytes_per_microsecond = 12,
                               .socket_bytes = 16 * kibibyte,
                               .segment_bytes = 4 * kibibyte}}};
  Process& leaver = world.rank(0);
  Process& other = world.rank(2);
};

/// Seed 1003741 found this. Machine 2 answers for a moment, which renews its lease, and crashes.
TEST_F(FailingLeave, IsNotPutOffByASecondFaultAndItsUnansweredSends) {
  Outage& cut = world.cut({0}, {2});
  const Operation& first = leaver.send(other.id(), {.length = 8 * kibibyte});
  for (int count = 0; count < 7; ++count) leaver.send(other.id(), {.length = 8 * kibibyte});
  const Operation& leave = leaver.leave();
  world.run_for(2500ms);
  world.heal(cut);
  ASSERT_TRUE(world.run_until([&] { return first.succeeded(); }, 1s, 100us));
  world.crash(2, false);
  ASSERT_EQ(world.outcome(leave, leave.called_at + 5s - world.now()), Cause::peer_unreachable);
  EXPECT_EQ(leave.report->peer.machine.value, 1);
}

TEST_F(FailingLeave, CountsTheTimeOfAFlushThatSucceeded) {
  world.run_for(2500ms);
  world.crash(2, false);
  EXPECT_EQ(world.outcome(leaver.leave(2500ms), 2500ms), Cause::peer_unreachable);
}

TEST_F(FailingLeave, IsNotHeldByAFetchInTheControlStream) {
  expect_error_in_time_despite([&]() -> Operation& {
    other.send(leaver.id(), {.length = 64 * kibibyte, .protocol = Protocol::pipeline});
    return leaver.receive(other.id(), {.length = 64 * kibibyte});
  });
}

TEST_F(FailingLeave, IsNotHeldByABlockOnItsWayOut) {
  expect_error_in_time_despite([&]() -> Operation& {
    other.receive(leaver.id(), {.length = block});
    return leaver.send(other.id(), {.length = block});
  });
}

/// The sockets have taken every slice so far, so only the kernel still refers to the pages.
TEST_F(FailingLeave, ClosesTheLanesThatHoldPagesOfAZeroCopySend) {
  world.network.shape.socket_bytes = 8 * mebibyte;
  world.run_for(4380ms);
  other.receive(leaver.id(), {.length = block});
  leaver.send(other.id(), {.length = block});
  world.run_for(20ms);
  world.timeline.after(400ms, [&, &cut = world.cut({0}, {2})] { world.heal(cut); });
  EXPECT_EQ(world.outcome(leaver.leave(4400ms, true), 600ms), Cause::peer_unreachable);
  world.run_for(2s);
}

TEST_F(FailingLeave, IsNotHeldByABlockOnItsWayIn) {
  expect_error_in_time_despite([&]() -> Operation& {
    other.send(leaver.id(), {.length = block});
    return leaver.receive(other.id(), {.length = block});
  });
}

TEST_F(FailingLeave, IsNotHeldByAReadOfItsRegion) {
  const Operation& exposure = leaver.expose(block);
  expect_error_in_time_despite([&]() -> Operation& {
    return other.access(leaver.id(), exposure.region, {.length = block});
  });
}

TEST_F(FailingLeave, StillTellsAMachineBehindAHarmlessCutBeforeItReturns) {
  ASSERT_EQ(world.outcome(leaver.send(other.id(), {})), Cause::none);
  world.run_for(4s);
  world.timeline.after(2s, [&, &cut = world.cut({0}, {2})] { world.heal(cut); });
  ASSERT_EQ(world.outcome(leaver.leave()), Cause::peer_unreachable);
  EXPECT_TRUE(world.agent(2).has_heard_leave_of(leaver));
}

/// Seed 1160212 found this. No machine is lost within the 5 s, as one moment renews the lease.
TEST(UnansweredLeave, FailsInTimeThoughItsPeerAnswersForAMoment) {
  Simulated world(
      {.machines = 2, .network = {.bytes_per_microsecond = 12, .segment_bytes = 4 * kibibyte}});
  Process& leaver = world.rank(0);
  world.talk(leaver, world.rank(1));
  Outage& cut = world.cut({0}, {1});
  const Operation& first = leaver.send(world.rank(1).id(), {.length = 8 * kibibyte});
  for (int count = 0; count < 7; ++count) leaver.send(world.rank(1).id(), {.length = 8 * kibibyte});
  const Operation& leave = leaver.leave();
  world.run_for(2500ms);
  world.heal(cut);
  ASSERT_TRUE(world.run_until([&] { return first.succeeded(); }, 1s, 100us));
  world.crash(1, false);
  EXPECT_EQ(world.outcome(leave, leave.called_at + 5s - world.now()), Cause::peer_unreachable);
}

/// The last link's turn comes late, so its answer is not overdue when a harmless cut delays it.
TEST(UnansweredLeave, InALargeJobAllowsForTheWaitForATurn) {
  Simulated world({.machines = 500});
  for (std::size_t peer = 1; peer < 500; ++peer) world.talk(world.rank(0), world.rank(peer));
  world.run_for(5s);
  const Operation& leave = world.rank(0).leave();
  world.run_for(2800ms);
  ASSERT_FALSE(leave.done());
  world.timeline.after(2s, [&, &cut = world.cut({0})] { world.heal(cut); });
  EXPECT_EQ(world.outcome(leave), Cause::none);
}

/// With so many links, a leave is normally told to a few machines at each tick.
TEST(FailingLeaveInALargeJob, TellsEveryMachineBeforeItsDeadline) {
  Simulated world({.machines = 80});
  for (std::size_t peer = 1; peer < 80; ++peer) world.talk(world.rank(0), world.rank(peer));
  world.run_for(5s);
  EXPECT_EQ(world.outcome(world.rank(0).leave(4s, true), 1s), Cause::none);
}

/// Seed 8340504 of `--flaps` found this. The acknowledgement waits in TCP's back-off at the other
/// machine, while a neighbour's message gets through in the lull.
TEST(LeaveBetweenTwoHarmlessCuts, UsesTheLullThoughOtherBytesAreDelivered) {
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    Simulated world({.machines = 2, .ranks_per_machine = 2, .seed = seed});
    Process& leaver = world.rank(2);
    world.talk(leaver, world.rank(0));
    world.run_for(1s + seed * 40ms);
    Outage& first = world.cut({0}, {1}, true, false);
    const Operation& leave = leaver.leave();
    world.run_for(2s);
    world.heal(first);
    world.rank(3).send(world.rank(0).id(), {.length = 4 * kibibyte});
    world.run_for(501ms);
    Outage& second = world.cut({0});
    world.run_for(2s);
    world.heal(second);
    EXPECT_EQ(world.outcome(leave), Cause::none) << seed;
  }
}

/// Seed 8800409 with 70 machines found this.
TEST(LeaveInALargeJob, WaitsForNoTurnsAfterItsAgentsPause) {
  for (const Duration pause : {3550ms, 3700ms, 3850ms}) {
    Simulated world({.machines = 70});
    world.talk(world.rank(0), world.rank(27));
    world.run_for(100ms);
    world.pause(0);
    const Operation& leave = world.rank(0).leave();
    world.run_for(pause);
    world.wake(world.agent(0));
    EXPECT_NE(world.outcome(leave, 5s - pause), Cause::timed_out) << pause / 1ms;
  }
}

TEST(LeaveInALargeJob, FailsNoWildcardIfItsAgentIsReplacedAtOnce) {
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    constexpr std::size_t machines = 66;
    Simulated world({.machines = machines, .seed = seed});
    std::vector<const Operation*> wildcards;
    for (std::size_t rank = 1; rank < machines; ++rank)
      wildcards.push_back(&world.rank(rank).receive(wire::any_peer, {}));
    world.run_for(1s + seed * 25ms);
    ASSERT_EQ(world.outcome(world.rank(0).leave()), Cause::none);
    world.crash(0, true);
    world.replace_agent(0);
    world.run_for(6s);
    EXPECT_EQ(std::ranges::count_if(wildcards, &Operation::done), 0) << seed;
  }
}

TEST_F(Leaving, ASlowFlushAndAHarmlessCutCauseNoError) {
  world.run_for(10s);
  world.timeline.after(2s, [&, &cut = world.cut({1}, {0})] { world.heal(cut); });
  EXPECT_EQ(world.outcome(leaver.leave(4s)), Cause::none);
}

/// Seed 1045729 found this. Machine 0 renews the zombie's lease, but meets the successor before it
/// has a connection on which to hear of the leave.
TEST(ZombiesLeave, FailsInTime) {
  Simulated world({.machines = 3, .network = {.latency = 5ms}});
  world.talk(world.rank(1), world.rank(0));
  world.run_for(1s);
  Agent& zombie = world.agent(1);
  world.pause(1, true);
  const Operation& leave = world.rank(1).leave();
  world.reset_a_connection(0);
  world.run_for(1500ms);
  world.pause(0, true);
  world.rejoin(1, 2);
  world.run_for(1s);
  world.wake(zombie);
  world.wake(world.agent(0));
  EXPECT_EQ(world.outcome(leave, 2500ms), Cause::peer_unreachable);
}

}  // namespace
}  // namespace orrery::sim
