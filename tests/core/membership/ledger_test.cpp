// What a new agent knows from its predecessors.
#include <gmock/gmock.h>

#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

using enum PeerChange;
using testing::ElementsAre;
using testing::IsEmpty;

Agent& replace(Simulated& world, Site site) {
  world.crash(site, true);
  return world.replace_agent(site);
}

std::vector<PeerChange> changes_of(wire::PeerId peer, const Process& told) {
  std::vector<PeerChange> changes;
  for (const wire::PeerReport& report : told.reports) {
    if (report.peer == peer) changes.push_back(report.change);
  }
  return changes;
}

wire::PeerId name_of(Process& other, Process& namer) {
  return namer.resolve(other).report->peer;
}

void greet(Simulated& world, Process& sender, wire::PeerId name, Process& receiver) {
  ASSERT_EQ(world.outcome(sender.send(name, {})), Cause::none);
  EXPECT_EQ(world.outcome(receiver.receive(wire::any_peer, {})), Cause::none);
}

TEST(Ledger, FurtherEndpointsKeepTheirSlotsAndNewcomersGetOthers) {
  Simulated world({.machines = 2});
  Process& sender = world.rank(0);
  const wire::PeerId first = name_of(*world.agent(1).attach(wire::no_slot), sender);
  const wire::PeerId second = name_of(*world.agent(1).attach(wire::no_slot), sender);
  EXPECT_EQ(replace(world, 1).attach(wire::no_slot)->id().slot.value, 3);
  Agent& third = replace(world, 1);
  EXPECT_EQ(third.attach(wire::no_slot)->id().slot.value, 4);
  EXPECT_EQ(third.attach(first.slot), nullptr);
  for (const wire::Slot slot : {wire::Slot{0}, wire::Slot{3}}) third.attach(slot, true);
  for (const wire::PeerId name : {second, first}) {
    Process& survivor = *third.attach(name.slot, true);
    world.run_for(500ms);
    catch_up(sender);
    catch_up(survivor);
    greet(world, sender, name, survivor);
  }
}

TEST(Ledger, AFurtherEndpointThatWasThrownOutGetsItsSlotBack) {
  Simulated world({.machines = 1});
  Process& further = *world.agent(0).attach(wire::no_slot);
  world.kill(further);
  world.run_for(10ms);
  ASSERT_NE(world.agent(0).attach(further.id().slot, true), nullptr);
  EXPECT_THAT(changes_of(further.id(), world.rank(0)), ElementsAre(lost, restarted));
}

TEST(Ledger, ASurvivorLosesAPeerThatIsNoRankBeforeAnyRosterComes) {
  Simulated world({.machines = 2});
  Process& sender = *world.agent(1).attach(wire::no_slot);
  ASSERT_EQ(world.outcome(sender.send(world.rank(0).id(), {})), Cause::none);
  replace(world, 0);
  Process& survivor = *replace(world, 0).attach({0}, true);
  EXPECT_EQ(world.outcome(survivor.receive(sender.id(), {})), Cause::agent_lost);
  world.run_for(1s);
  EXPECT_THAT(changes_of(sender.id(), survivor), ElementsAre(lost, resumed));
}

TEST(Ledger, ALeaverStaysLeftUnderTwoNewAgents) {
  Simulated world({.machines = 3, .ranks_per_machine = 2});
  Process& friend_of_leaver = world.rank(0);
  const wire::PeerId leaver = world.rank(2).id();
  world.talk(world.rank(2), friend_of_leaver);
  ASSERT_EQ(world.outcome(world.rank(2).leave()), Cause::none);
  replace(world, 1);
  Process& neighbour = *replace(world, 1).attach({1}, true);
  EXPECT_EQ(world.outcome(neighbour.receive(leaver, {})), Cause::agent_lost);
  world.run_for(1s);
  EXPECT_THAT(changes_of(leaver, friend_of_leaver), IsEmpty());
  for (Process* other : {&friend_of_leaver, &neighbour, &world.rank(4)}) {
    EXPECT_THAT(changes_of(leaver, *other), testing::Not(testing::Contains(restarted)));
    catch_up(*other);
    EXPECT_EQ(world.outcome(other->send(leaver, {})), Cause::peer_left);
  }
}

TEST(Ledger, AWildcardFailsForALeaverUntilTheSurvivorHasAcknowledgedItsOwnLoss) {
  Simulated world({.machines = 3});
  const wire::PeerId leaver = world.rank(1).id();
  ASSERT_EQ(world.outcome(world.rank(1).send(world.rank(0).id(), {.context = {1}})), Cause::none);
  ASSERT_EQ(world.outcome(world.rank(1).leave()), Cause::none);
  Process& survivor = *replace(world, 0).attach({0}, true);
  world.run_for(1s);
  const auto look = [&](Context context) {
    return world.outcome(survivor.receive(wire::any_peer, {.context = context, .waits = false}));
  };
  survivor.enroll(leaver, {1});
  survivor.enroll(world.rank(2).id(), {2});
  for (const wire::PeerReport& report : std::vector(survivor.reports)) {
    if (report.peer != survivor.id()) survivor.acknowledge(report);
  }
  ASSERT_EQ(world.outcome(world.rank(2).leave()), Cause::none);
  EXPECT_EQ(look({1}), Cause::agent_lost);
  EXPECT_EQ(look({2}), Cause::no_message);
  catch_up(survivor);
  EXPECT_EQ(look({1}), Cause::no_message);
}

TEST(Ledger, ASuccessorDoesNotHideThatALeaversMessagesWentWithTheAgent) {
  Simulated world({.machines = 2});
  Process& leaver = world.rank(1);
  ASSERT_EQ(world.outcome(leaver.send(world.rank(0).id(), {})), Cause::none);
  ASSERT_EQ(world.outcome(leaver.leave()), Cause::none);
  Process& survivor = *replace(world, 0).attach({0}, true);
  world.run_for(1s);
  Process& successor = *world.restart_leaver(leaver);
  world.run_for(1s);
  EXPECT_THAT(changes_of(leaver.id(), survivor), ElementsAre(lost, restarted));
  EXPECT_EQ(survivor.reports.back().cause, Cause::agent_lost);
  survivor.acknowledge(survivor.reports.back());
  catch_up(successor);
  world.talk(successor, survivor);
}

TEST(Ledger, ALeaverMayGetItsSuccessorUnderTheNextAgent) {
  Simulated world({.machines = 2});
  Process& receiver = world.rank(0);
  ASSERT_EQ(world.outcome(world.rank(1).send(receiver.id(), {})), Cause::none);
  ASSERT_EQ(world.outcome(world.rank(1).leave()), Cause::none);
  Process& successor = *replace(world, 1).attach({0});
  world.run_for(1s);
  EXPECT_THAT(changes_of(successor.id(), receiver), ElementsAre(restarted));
  catch_up(receiver);
  EXPECT_EQ(world.outcome(receiver.receive(successor.id(), {})), Cause::none);
  world.talk(successor, receiver);
}

TEST(Ledger, AnAnnouncedSuccessorIsLostWithItsMachineUnderANewAgentHere) {
  Simulated world({.machines = 2});
  Process& leaver = world.rank(1);
  world.talk(leaver, world.rank(0));
  ASSERT_EQ(world.outcome(leaver.leave()), Cause::none);
  world.fail_after_leaving(leaver);
  world.run_for(1s);
  world.crash(1, false);
  const Process& survivor = *replace(world, 0).attach({0}, true);
  world.run_for(5s);
  EXPECT_THAT(changes_of(leaver.id(), survivor), ElementsAre(lost));
}

TEST(Ledger, AnExitWithoutALeaveBetweenTwoAgentsIsADeath) {
  Simulated world({.machines = 2});
  replace(world, 1).notice_exit({.slot = {0}, .clean = 1});
  world.run_for(1s);
  EXPECT_THAT(changes_of({{1}, {0}}, world.rank(0)), ElementsAre(lost));
  EXPECT_EQ(world.outcome(world.rank(0).send({{1}, {0}}, {})), Cause::peer_died);
}

TEST(Ledger, AStoppedRankIsNotBackUntilItAttaches) {
  Simulated world({.machines = 2, .ranks_per_machine = 2});
  const wire::PeerId stopped = world.rank(2).id();
  Agent& successor = replace(world, 1);
  Process& neighbour = *successor.attach({1}, true);
  world.run_for(8s);
  for (Process* other : {&world.rank(0), &neighbour}) {
    EXPECT_THAT(changes_of(stopped, *other), ElementsAre(lost));
    catch_up(*other);
    EXPECT_NE(world.outcome(other->send(stopped, {})), Cause::none);
  }
  Process& survivor = *successor.attach(stopped.slot, true);
  world.run_for(1s);
  for (Process* process : {&world.rank(0), &neighbour, &survivor}) catch_up(*process);
  world.talk(world.rank(0), survivor);
  world.talk(survivor, neighbour);
}

TEST(Ledger, AStoppedRankFailsANewcomerInTime) {
  // The checks know of no stop that began under an earlier agent.
  World world({.machines = 1});
  world.crash(0, true);
  Process& newcomer = *world.replace_agent(0).attach(wire::no_slot);
  const Operation& receive = newcomer.receive({{0}, {0}}, {});
  world.run_for(2500ms);
  EXPECT_FALSE(receive.done());
  world.run_for(2s);
  EXPECT_TRUE(receive.ended_with(Cause::peer_stopped));
}

TEST(Ledger, EndpointsOfTheSameMachineHaveRestarted) {
  Simulated world({.machines = 1, .ranks_per_machine = 2});
  Agent& successor = replace(world, 0);
  const Process& first = *successor.attach({0}, true);
  const Process& second = *successor.attach({1}, true);
  EXPECT_THAT(changes_of(second.id(), first), ElementsAre(lost, restarted));
  EXPECT_THAT(changes_of(first.id(), second), ElementsAre(lost, restarted));
}

TEST(Ledger, OldLeavesAreNoNews) {
  Simulated world({.machines = 2});
  ASSERT_EQ(world.outcome(world.rank(1).leave()), Cause::none);
  Process& peer = *world.restart_leaver(world.rank(1));
  world.run_for(1s);
  const Process& survivor = *replace(world, 0).attach({0}, true);
  world.run_for(1s);
  EXPECT_THAT(changes_of(peer.id(), survivor), ElementsAre(lost, resumed));
}

TEST(Ledger, AnotherJobHearsOfANewAgent) {
  Simulated world({.machines = 1, .strangers = 1});
  Process& server = world.rank(1);
  const wire::PeerId server_name = name_of(server, world.rank(0));
  const wire::PeerId client_name = name_of(world.rank(0), server);
  ASSERT_EQ(world.outcome(world.rank(0).send(server_name, {})), Cause::none);
  Process& client = *replace(world, 0).attach({0}, true);
  world.run_for(1s);
  EXPECT_THAT(changes_of(client_name, server), ElementsAre(lost, restarted));
  EXPECT_THAT(changes_of(server_name, client), ElementsAre(lost, resumed));
  catch_up(server);
  catch_up(client);
  greet(world, server, client_name, client);
}

TEST(Ledger, TwoJobsFindEachOtherWhenBothHaveNewAgents) {
  Simulated world({.machines = 1, .strangers = 1});
  const wire::PeerId name = name_of(world.rank(1), world.rank(0));
  ASSERT_EQ(world.outcome(world.rank(0).send(name, {})), Cause::none);
  world.crash(1, true);
  Process& client = *replace(world, 0).attach({0}, true);
  Process& server = *world.replace_agent(1).attach({0}, true);
  world.run_for(2s);
  EXPECT_THAT(changes_of(name, client), ElementsAre(lost, restarted));
  catch_up(server);
  catch_up(client);
  greet(world, client, name, server);
}

TEST(Ledger, AnAddressMayBeTheFirstNewsOfANewAgent) {
  Simulated world({.machines = 1, .strangers = 1});
  Process& client = world.rank(0);
  client.resolve(world.rank(1));
  Agent& successor = replace(world, 1);
  successor.attach({0}, true);
  Process& newcomer = *successor.attach(wire::no_slot);
  const Operation& resolved = client.resolve(newcomer);
  ASSERT_EQ(world.outcome(resolved), Cause::none);
  greet(world, client, resolved.report->peer, newcomer);
}

TEST(Ledger, AnEndpointThatHasStoppedReceivingRefusesMessagesWhileItIsAwaited) {
  Simulated world({.machines = 1, .ranks_per_machine = 2, .attached = false});
  Process& deaf = *world.agent(0).attach({0});
  deaf.stop_receiving();
  world.run_for(10ms);
  replace(world, 0);
  Agent& agent = replace(world, 0);
  Process& newcomer = *agent.attach({1});
  // To the rank, `peer_left` would hide the loss of what was sent to it before it joined.
  catch_up(newcomer);
  EXPECT_EQ(world.outcome(newcomer.send(deaf.id(), {})), Cause::agent_lost);
  EXPECT_EQ(world.outcome(agent.attach(wire::no_slot)->send(deaf.id(), {})), Cause::peer_left);
  agent.attach({0}, true, false);
  catch_up(newcomer);
  EXPECT_EQ(world.outcome(newcomer.send(deaf.id(), {})), Cause::peer_left);
}

TEST(Ledger, ASurvivorThatHasStoppedReceivingBetweenTwoAgentsNeedsNoCommand) {
  Simulated world({.machines = 2});
  world.talk(world.rank(0), world.rank(1));
  const Process& survivor = *replace(world, 1).attach({0}, true, false);
  world.run_for(1s);
  catch_up(world.rank(0));
  EXPECT_EQ(world.outcome(world.rank(0).send(survivor.id(), {})), Cause::peer_left);
}

TEST(Ledger, ANewProcessInTheSeatOfOneThatHadStoppedReceivingReceives) {
  Simulated world({.machines = 2});
  world.talk(world.rank(0), world.rank(1));
  world.rank(1).stop_receiving();
  world.run_for(10ms);
  Process& successor = *replace(world, 1).attach({0});
  world.run_for(1s);
  catch_up(world.rank(0));
  world.talk(world.rank(0), successor);
}

}  // namespace
}  // namespace orrery::sim
