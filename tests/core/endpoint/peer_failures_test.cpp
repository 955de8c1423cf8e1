#include "core/simulated.hpp"
#include "wire/blame.hpp"
#include "wire/contexts.hpp"

namespace orrery::sim {
namespace {

TEST(PeerFailures, AStrangerThatRestartedBeforeItWasResolvedIsNotAccused) {
  Simulated world({.machines = 1, .strangers = 1});
  world.kill(*world.agent(1).occupant({0}));
  world.run_for(10ms);
  const Process& stranger = *world.agent(1).attach({0});
  const Operation& resolved = world.rank(0).resolve(stranger);
  EXPECT_EQ(world.outcome(world.rank(0).send(resolved.report->peer, {})), Cause::none);
  EXPECT_TRUE(world.rank(0).reports.empty());
}

/// The agent that was dialled writes its roster and a message, the sender is restarted, and the
/// successor's address is resolved before any of that has been read.
TEST(PeerFailures, ARosterThatIsOlderThanAnAddressAccusesNobodyAndLendsItNoMessage) {
  Simulated world({.machines = 1, .strangers = 1, .network = {.latency = 10ms}});
  Process& receiver = world.rank(1);
  Process& predecessor = world.rank(0);
  const wire::PeerId name = predecessor.resolve(receiver).report->peer;
  receiver.send(receiver.resolve(*world.agent(0).attach(wire::no_slot)).report->peer, {});
  const core::Link& link = world.agent(0).engine().directory()[name.machine].link;
  ASSERT_TRUE(world.run_until([&] { return link.state == core::LinkState::open; }, 1s));
  predecessor.send(name, {.tag = {1}});
  world.run_for(1ms);
  world.kill(predecessor);
  world.run_for(1ms);
  Process& successor = *world.agent(0).attach({0});
  const wire::PeerId peer = receiver.resolve(successor).report->peer;

  const Operation& receive = receiver.receive(peer, {.ignore = ~std::uint64_t{0}});
  successor.send(name, {.tag = {2}});
  ASSERT_EQ(world.outcome(receive), Cause::none);
  EXPECT_EQ(receive.report->tag, Tag{2});
  EXPECT_EQ(receive.report->incarnation, successor.incarnation());
  EXPECT_TRUE(receiver.reports.empty());
}

/// A cut has healed between a server and a client that the server has in no group.
struct HealedStranger {
  explicit HealedStranger(bool has_sent) {
    const wire::PeerId name = client.resolve(server).report->peer;
    const wire::PeerId bystander =
        client.resolve(*world.agent(0).attach(wire::no_slot)).report->peer;
    EXPECT_EQ(world.outcome(client.send(has_sent ? name : bystander, {.tag = {1}})), Cause::none);
    Outage& cut = world.cut({0});
    world.run_for(7s);
    world.heal(cut);
    EXPECT_TRUE(world.run_until([&] { return has_return(client) && has_return(server); }, 5s));
    catch_up(client);
    EXPECT_EQ(world.outcome(client.send(name, {})), Cause::none);
  }

  static bool has_return(const Process& process) {
    return !process.reports.empty() && process.reports.back().change == PeerChange::resumed;
  }

  Simulated world{{.machines = 1, .strangers = 1}};
  Process& server = world.rank(0);
  Process& client = world.rank(1);
};

TEST(PeerFailures, AReturnSaysWhetherTheStrangerWasEverHeard) {
  for (const bool has_sent : {false, true}) {
    const HealedStranger scene(has_sent);
    EXPECT_EQ(scene.server.reports.back().never_heard == 0, has_sent);
  }
}

TEST(PeerFailures, AWildcardDoesNotWaitForEverBesideTheMessageOfAReturnedStranger) {
  HealedStranger scene(false);
  auto& [world, server, client] = scene;
  const Operation& other = server.receive(wire::any_peer, {.tag = {2}});
  EXPECT_EQ(world.outcome(server.receive(wire::any_peer, {})), Cause::peer_returned);
  EXPECT_FALSE(other.done());
  catch_up(server);
  EXPECT_EQ(world.outcome(server.receive(wire::any_peer, {})), Cause::none);
}

TEST(PeerFailures, GivingUpADeadPeerLateSparesItsSuccessorsMessages) {
  Simulated world({.machines = 2});
  Process& receiver = world.rank(0);
  world.kill(*world.agent(1).occupant({0}));
  world.run_for(1s);
  Process& successor = *world.agent(1).attach({0});
  ASSERT_EQ(world.outcome(successor.send(receiver.id(), {})), Cause::none);
  receiver.acknowledge(receiver.reports.front(), true);
  catch_up(receiver);
  EXPECT_EQ(world.outcome(receiver.receive(successor.id(), {})), Cause::none);
}

TEST(PeerFailures, APeerThatResumesLeavesNoPartOfAnOldCollectiveBehind) {
  Simulated world({.machines = 3});
  Process& receiver = world.rank(0);
  Process& sender = world.rank(1);
  const Context old{wire::private_contexts};
  const Context fresh{wire::private_contexts + 1};
  for (const Context context : {old, Context{}})
    ASSERT_EQ(world.outcome(sender.send(receiver.id(), {.context = context})), Cause::none);
  Outage& cut = world.cut({1});
  world.run_for(6s);
  world.heal(cut);
  world.run_for(4s);
  catch_up(sender);
  const Operation& part = sender.send(receiver.id(), {.context = fresh});
  world.run_for(1s);
  catch_up(receiver);
  for (const Context context : {fresh, Context{}})
    EXPECT_EQ(world.outcome(receiver.receive(sender.id(), {.context = context})), Cause::none);
  EXPECT_EQ(world.outcome(part), Cause::none);
  EXPECT_EQ(world.statistics_of(receiver).waiting_envelopes, 0);
}

TEST(PeerFailures, ASuccessorsPartOfACollectiveIsNotTakenForADeadPeers) {
  Simulated world({.machines = 2});
  Process& receiver = world.rank(0);
  const Context old{wire::private_contexts};
  ASSERT_EQ(world.outcome(world.rank(1).send(receiver.id(), {.context = old})), Cause::none);
  world.kill(world.rank(1));
  world.run_for(1s);
  world.agent(1).attach({0});
  world.run_for(1s);
  catch_up(receiver);
  EXPECT_TRUE(receiver.endpoint().closed.find(old));
}

/// The library has yet to say which groups the death has broken.
TEST(PeerFailures, ASuccessorsPartOfACollectiveIsNotConfirmedBeforeItsReturnIsAcknowledged) {
  Simulated world({.machines = 2});
  Process& receiver = world.rank(0);
  const Context old{wire::private_contexts};
  const Context fresh{wire::private_contexts + 1};
  world.kill(world.rank(1));
  world.run_for(10ms);
  Process& successor = *world.agent(1).attach({0});
  const Operation& stale = successor.send(receiver.id(), {.context = old});
  const Operation& sound = successor.send(receiver.id(), {.context = fresh});
  world.run_for(1s);
  EXPECT_FALSE(stale.done());

  catch_up(receiver);
  EXPECT_EQ(world.outcome(receiver.receive(successor.id(), {.context = fresh})), Cause::none);
  EXPECT_EQ(world.outcome(sound), Cause::none);
  EXPECT_FALSE(stale.done());
  receiver.receive(successor.id(), {.context = old});
}

TEST(PeerFailures, AContextThatTheAgentClosesNamesAStrangerAsItsOwnJobDoes) {
  Simulated world({.machines = 1, .strangers = 1});
  Process& sender = world.rank(1);
  const Context old{wire::private_contexts};
  const wire::PeerId name = sender.resolve(world.rank(0)).report->peer;
  ASSERT_EQ(world.outcome(sender.send(name, {.context = old})), Cause::none);
  const auto digest_of = [&](Site site) {
    return wire::digest_of(world.agent(site).engine().directory().self().agent_id.job, {});
  };
  const wire::Blame blame{.culprit = digest_of(1), .witness = digest_of(0)};
  world.kill(sender);
  world.run_for(1s);
  EXPECT_EQ(world.rank(0).endpoint().closed.find(old), blame.packed());
}

TEST(PeerFailures, APauseIsNotBlamedForAMachineThatHasFallenSilent) {
  for (Duration lead = 0ms; lead < 1500ms; lead += 100ms) {
    Simulated world({.machines = 3});
    world.run_for(1s);
    world.cut({2});
    world.run_for(lead);
    world.pause(1);
    world.run_for(2300ms);
    world.wake(world.agent(1));
    world.run_for(6s);
    ASSERT_FALSE(world.rank(1).reports.empty());
    EXPECT_EQ(world.rank(1).reports.front().own_absence, 0) << lead / 1ms;
  }
}

/// The lease on the silent machine ends during the pause, or before a third ping is due.
TEST(PeerFailures, APauseThatOutlastsALeaseIsNotBlamedForAMachineThatWasCutOffMeanwhile) {
  for (Duration length = 2700ms; length < 3s; length += 50ms) {
    for (Duration lead = 0ms; lead < 500ms; lead += 50ms) {
      Simulated world({.machines = 3});
      world.run_for(1s + lead);
      world.cut({2});
      world.run_for(100ms);
      world.pause(1);
      world.run_for(length);
      world.wake(world.agent(1));
      world.run_for(6s);
      ASSERT_EQ(world.rank(1).reports.size(), 1);
      EXPECT_EQ(world.rank(1).reports.front().own_absence, 0) << length / 1ms << " " << lead / 1ms;
    }
  }
}

/// The stream's stall reaches its limit as the agent wakes.
TEST(PeerFailures, APauseIsNotBlamedForASilentMachineThatOwesAnAcknowledgement) {
  for (Duration lead = 1500ms; lead < 3s; lead += 100ms) {
    Simulated world({.machines = 3});
    world.talk(world.rank(1), world.rank(2));
    world.run_for(1s);
    world.cut({2});
    world.rank(1).send(world.rank(2).id(), {});
    world.run_for(lead);
    world.pause(1);
    world.run_for(2300ms);
    world.wake(world.agent(1));
    world.run_for(6s);
    ASSERT_EQ(world.rank(1).reports.size(), 1);
    EXPECT_EQ(world.rank(1).reports.front().own_absence, 0) << lead / 1ms;
  }
}

TEST(PeerFailures, APauseIsNotBlamedForAMachineThatCanSendButHearsNothing) {
  for (Duration length = 2100ms; length < 2500ms; length += 300ms) {
    for (Duration lead = 100ms; lead < 3s; lead += 100ms) {
      Simulated world({.machines = 3});
      world.run_for(1s);
      world.cut({2}, {}, false, true);
      world.run_for(lead);
      world.pause(1);
      world.run_for(length);
      world.wake(world.agent(1));
      world.run_for(6s);
      ASSERT_EQ(world.rank(1).reports.size(), 1);
      EXPECT_EQ(world.rank(1).reports.front().own_absence, 0) << length / 1ms << " " << lead / 1ms;
    }
  }
}

TEST(PeerFailures, APauseIsBlamedAndNotASoundMachineBehindALongLink) {
  for (const Duration latency : {125ms, 150ms, 200ms}) {
    for (Duration length = 2500ms; length < 3200ms; length += 70ms) {
      Simulated world({.machines = 3, .network = {.latency = latency}});
      world.run_for(length);
      world.pause(1);
      world.run_for(length);
      world.wake(world.agent(1));
      world.run_for(3s);
      for (const auto& report : world.rank(1).reports) {
        if (report.change != PeerChange::lost) continue;
        EXPECT_EQ(report.own_absence, 1) << latency / 1ms << " " << length / 1ms;
      }
    }
  }
}

TEST(PeerFailures, TheTimeToAnswerOnALongLinkKeepsToTheDeadline) {
  for (Duration lead = 100ms; lead < 3s; lead += 100ms) {
    Simulated world({.machines = 3, .network = {.latency = 200ms}});
    world.run_for(2s);
    world.crash(2, false);
    world.run_for(lead);
    world.pause(1);
    world.run_for(2100ms);
    world.wake(world.agent(1));
    world.run_for(std::max<Duration>(5s - lead - 2100ms, 500ms));
    const auto& reports = world.rank(1).reports;
    EXPECT_EQ(std::ranges::count(reports, world.rank(2).id(), &wire::PeerReport::peer), 1)
        << lead / 1ms;
  }
}

/// Either end may be the one that finds the stream stalled.
TEST(PeerFailures, APauseIsNotBlamedForACutOfTcpAlone) {
  for (const int sender : {1, 2}) {
    for (Duration lead = 1100ms; lead < 4s; lead += 100ms) {
      CheckedWorld world({.machines = 3});
      world.observers.clear();  // The checks know nothing of such a cut.
      world.rank(1).send(world.rank(2).id(), {});
      world.run_for(1s);
      world.network.drops = [](const Socket& socket, const Segment&) {
        return socket.site + socket.other->site == 3;
      };
      world.rank(sender).send(world.rank(3 - sender).id(), {});
      world.run_for(lead);
      world.pause(1);
      world.run_for(2300ms);
      world.wake(world.agent(1));
      world.run_for(3s);
      ASSERT_EQ(world.rank(1).reports.size(), 1);
      EXPECT_EQ(world.rank(1).reports.front().own_absence, 0) << sender << " " << lead / 1ms;
    }
  }
}

/// Seed 7445383 found this. Only a roster can tell of the old death, and no connection brings one.
TEST(PeerFailures, AnAnswerAfterAPauseGivesARestartedAgentNoMoreTimeForARoster) {
  Simulated world({.machines = 3, .ranks_per_machine = 2});
  world.kill(world.rank(5));
  world.run_for(10s);
  world.crash(1, false);
  world.pause(2);
  world.rejoin(1, 0);
  world.run_for(1400ms);
  world.pause(1);
  world.run_for(2900ms);
  world.network.drops = [](const Socket& socket, const Segment&) {
    return socket.site + socket.other->site == 3;
  };
  world.wake(world.agent(2));
  world.wake(world.agent(1));
  world.run_for(700ms);
  EXPECT_EQ(world.rank(2).standings[world.rank(5).id()].state, Standing::State::lost);
}

TEST(PeerFailures, APauseIsBlamedForTheLossesThatItCauses) {
  for (Duration length = 2500ms; length < 5s; length += 50ms) {
    Simulated world({.machines = 8});
    world.talk(world.rank(1), world.rank(4));
    world.run_for(1s + length / 7);
    world.pause(1);
    world.run_for(length);
    world.wake(world.agent(1));
    world.run_for(8s);
    for (const wire::PeerReport& report : world.rank(1).reports)
      EXPECT_TRUE(report.change != PeerChange::lost || report.own_absence != 0) << length / 1ms;
  }
}

TEST(PeerFailures, AWildcardThatOutlivesItsGroupMissesNoMemberOfALaterOne) {
  Simulated world({.machines = 1, .strangers = 1});
  Process& receiver = world.rank(0);
  const Context context{1};
  receiver.enroll(receiver.id(), context);
  const Operation& wildcard = receiver.receive(wire::any_peer, {.context = context});
  world.run_for(1ms);
  const wire::EnrollCommand dismissal{
      .change = wire::Enrolment::dismiss, .peer = receiver.id(), .context = context};
  receiver.library().matcher().execute(dismissal);
  receiver.enroll(receiver.resolve(world.rank(1)).report->peer, context);
  world.run_for(1s);
  world.kill(world.rank(1));
  EXPECT_EQ(world.outcome(wildcard), Cause::peer_died);
}

/// Each of two machines' last news of the other is that its only rank is dead. Returns the first
/// one's name for the second's rank.
wire::PeerId talk_die_and_part(Simulated& world) {
  const wire::PeerId name = world.rank(0).resolve(world.rank(1)).report->peer;
  EXPECT_EQ(world.outcome(world.rank(0).send(name, {})), Cause::none);
  world.kill(world.rank(0));
  world.kill(world.rank(1));
  world.run_for(10ms);
  Outage& cut = world.cut({0});
  world.run_for(5s);
  world.heal(cut);
  return name;
}

TEST(PeerFailures, ANewAddressRevivesTheLinkToAStrangerWhoseRanksHadAllDied) {
  Simulated world({.machines = 1, .strangers = 1});
  const wire::PeerId name = talk_die_and_part(world);
  Process& successor = *world.agent(0).attach({0});
  successor.resolve(*world.agent(1).attach({0}));
  world.run_for(1s);
  catch_up(successor);
  EXPECT_EQ(world.outcome(successor.send(name, {})), Cause::none);
}

TEST(PeerFailures, ARankOfAnotherJobThatRestartsAfterACutIsReportedBack) {
  Simulated world({.machines = 1, .strangers = 1});
  talk_die_and_part(world);
  const Process& successor = *world.agent(0).attach({0});
  world.agent(1).attach({0});
  world.run_for(2s);
  EXPECT_EQ(successor.reports.back().change, PeerChange::restarted);
}

TEST(PeerFailures, ASurvivorThatGivesUpSparesWhatWasSentToItsNewIncarnation) {
  Simulated world({.machines = 2});
  Process& sender = world.rank(0);
  world.crash(1, true);
  Agent& successor = world.restart(1, world.agent(0).current_table(), true);
  world.run_for(1s);
  catch_up(sender);
  ASSERT_EQ(world.outcome(sender.send({{1}, {0}}, {})), Cause::none);
  Process& survivor = *successor.attach({0}, true);
  world.run_for(10ms);
  for (const wire::PeerReport& report : std::vector(survivor.reports)) {
    survivor.acknowledge(report, report.change == PeerChange::lost);
  }
  EXPECT_EQ(world.outcome(survivor.receive(sender.id(), {})), Cause::none);
}

TEST(PeerFailures, ARankThatWasStoppedMustAcknowledgeItselfBeforeItSkipsAMessageOfItsOwn) {
  Simulated world({.machines = 1});
  Process& rank = world.rank(0);
  const Operation& first = rank.send(rank.id(), {.protocol = Protocol::pipeline});
  world.run_for(10ms);
  world.stop(rank);
  EXPECT_EQ(world.unread_outcome(first), Cause::self_stopped);
  world.resume(rank);
  EXPECT_EQ(world.outcome(rank.send(rank.id(), {})), Cause::peer_returned);
  EXPECT_EQ(world.outcome(rank.receive(rank.id(), {})), Cause::peer_returned);
  catch_up(rank);
  world.talk(rank, rank);
}

TEST(PeerFailures, ASurvivorIsToldThatItsMessagesToItselfWentWithItsAgent) {
  Simulated world({.machines = 1});
  ASSERT_EQ(world.outcome(world.rank(0).send(world.rank(0).id(), {})), Cause::none);
  world.crash(0, true);
  Process& survivor = *world.restart(0, world.agent(0).table(), false).attach({0}, true);
  EXPECT_EQ(world.outcome(survivor.send(survivor.id(), {})), Cause::peer_returned);
  catch_up(survivor);
  world.talk(survivor, survivor);
}

TEST(PeerFailures, ASequenceOfAnAgentIsNeverQuotedToItsSuccessor) {
  const Message request{.protocol = Protocol::pipeline};
  // The successor's stream starts over, so its sends get the same sequence numbers.
  for (std::uint64_t seed = 0; seed < 4; ++seed) {
    Simulated world({.machines = 2, .ranks_per_machine = 2, .seed = seed});
    for (int count = 0; count < 8; ++count) world.rank(2).send(world.rank(0).id(), request);
    world.run_for(100ms);
    world.rank(2).leave();
    world.run_for(100ms);
    world.crash(1, true);

    Agent& successor = world.restart(1, world.agent(0).table(), false);
    successor.notice_exit({{0}, 1});
    Process& sender = *successor.attach({1});
    for (int count = 0; count < 8; ++count) sender.send(world.rank(1).id(), request);
    world.run_for(100ms);
    world.rank(0).stop_receiving();
    world.run_for(100ms);
    EXPECT_EQ(sender.pending.size(), 8);
  }
}

TEST(PeerFailures, AnEndpointOfANewAgentIsNotTakenForAnOldOne) {
  // Incarnations are random, so a comparison between two agents' would be right half the time.
  for (std::uint64_t seed = 0; seed < 16; ++seed) {
    Simulated world({.machines = 2, .seed = seed});
    world.rank(0).resolve(*world.agent(1).attach(wire::no_slot));
    world.crash(1, true);
    Agent& successor = world.rejoin(1, 0);
    world.run_for(1s);
    const Process& newcomer = *successor.attach(wire::no_slot);
    EXPECT_EQ(world.outcome(world.rank(0).resolve(newcomer)), Cause::none);
  }
}

TEST(PeerFailures, ASurvivorIsNeverToldThatADeadIncarnationIsBack) {
  Simulated world({.machines = 2});
  world.kill(world.rank(1));
  world.run_for(10ms);
  const Process& successor = *world.agent(1).attach({0});
  world.run_for(1s);
  world.crash(0, true);
  const Process& survivor = *world.replace_agent(0).attach({0}, true);
  world.run_for(1s);
  std::vector<Incarnation> returned;
  for (const wire::PeerReport& report : survivor.reports) {
    if (report.peer == successor.id() && report.change != PeerChange::lost)
      returned.push_back(report.incarnation);
  }
  EXPECT_EQ(returned, std::vector{successor.incarnation()});
}

}  // namespace
}  // namespace orrery::sim
