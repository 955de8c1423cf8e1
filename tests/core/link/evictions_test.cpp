// An endpoint dies or stops, and an outage keeps its agent from saying so in time.
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

/// Each of `count` cuts lasts `length`, and the next begins as soon as the two can't count as one.
void flap(Simulated& world, Duration start, Duration length, int count) {
  for (int index = 0; index < count; ++index) {
    world.timeline.after(start + index * (length + least_gap), [&world, length] {
      world.timeline.after(length, [&world, &cut = world.cut({0})] { world.heal(cut); });
    });
  }
}

/// More are stopped than one datagram can list, and the connection splits the list of evictions.
TEST(Evictions, AnyOfAMachinesEndpointsCanBeEvictedAlone) {
  Simulated world({.machines = 2, .network = {.segment_bytes = 7}});
  Process& sender = world.rank(1);
  std::vector<Process*> endpoints(380);
  for (Process*& endpoint : endpoints) endpoint = world.agent(0).attach(wire::no_slot);
  Process& sleeper = *endpoints.back();
  world.talk(sender, world.rank(0));
  for (Process* endpoint : std::span{endpoints}.subspan(260)) world.stop(*endpoint);
  world.run_for(2900ms);

  const Operation& failed = sender.send(sleeper.id(), {});
  const auto arrived = [&] { return world.agent(0).engine().statistics().waiting_envelopes > 0; };
  ASSERT_TRUE(world.run_until(arrived, 1ms, 1us));
  Outage& cut = world.cut({0});
  const Operation& spared = sender.send(world.rank(0).id(), {});
  world.run_for(300ms);
  world.resume(sleeper);
  world.run_for(1700ms);
  ASSERT_TRUE(failed.ended_with(Cause::peer_stopped));
  EXPECT_EQ(sender.reports.size(), 120);

  world.heal(cut);
  EXPECT_EQ(world.outcome(spared), Cause::none);
  world.run_for(1s);
  catch_up(sender);
  catch_up(sleeper);
  EXPECT_EQ(world.outcome(sleeper.receive(sender.id(), {.waits = false})), Cause::no_message);
  world.talk(sender, sleeper);
}

/// Rank 0 dies behind a cut of 2 s. Its machine is then heard for the lull, and crashes.
void expect_death_reported_after(Duration lull, Simulated& world) {
  Process& victim = world.rank(0);
  world.talk(world.rank(2), victim);
  const Operation& receive = world.rank(2).receive(victim.id(), {});
  Outage& cut = world.cut({0});
  world.kill(victim);
  world.run_for(2s);
  world.heal(cut);
  world.run_for(lull);
  world.crash(0, false);
  EXPECT_NE(world.outcome(receive, 2800ms - lull), Cause::timed_out) << lull / 1ms << " ms";
}

TEST(Evictions, ADeathBehindACutIsReportedInTimeIfTheMachineIsHeardOnlyBriefly) {
  for (Duration lull = 0ms; lull < 500ms; lull += 10ms) {
    Simulated world({.machines = 2, .ranks_per_machine = 2, .network = {.latency = 5ms}});
    expect_death_reported_after(lull, world);
  }
}

TEST(Evictions, SoIsADeathBehindACutOnAShortLink) {
  for (Duration lull = 0ms; lull < 500ms; lull += 20ms) {
    Simulated world({.machines = 2, .ranks_per_machine = 2});
    expect_death_reported_after(lull, world);
  }
}

TEST(Evictions, ASendFailsInTimeIfItsAnswerIsCutOffJustAfterTheNewsOfItsPeersDeath) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    Simulated world({.machines = 2, .ranks_per_machine = 2, .seed = seed});
    const Duration latency = world.network.shape.latency;
    Process& victim = world.rank(0);
    world.run_for(1100ms);
    // The link is still opening, so the message leaves only when its machine wakes.
    const Operation& send = world.rank(2).send(victim.id(), {});
    world.run_for(world.random().between(4 * latency, 8 * latency));
    world.pause(1);
    world.run_for(2 * latency);
    world.kill(victim);
    world.run_for(2500ms);
    world.wake(world.agent(1));
    world.run_for(world.random().between(0s, 4 * latency));
    world.cut({1}, {0}, true, false);
    EXPECT_NE(world.outcome(send, 2350ms), Cause::timed_out) << seed;
  }
}

TEST(Evictions, SoDoesASendOnALinkThatIsAlreadyOpen) {
  for (Duration lull = 0us; lull < 400us; lull += 10us) {
    Simulated world({.machines = 2, .ranks_per_machine = 2});
    Process& victim = world.rank(0);
    world.talk(world.rank(2), victim);
    world.pause(1);
    world.kill(victim);
    const Operation& send = world.rank(2).send(victim.id(), {});
    world.run_for(2500ms);
    world.wake(world.agent(1));
    world.run_for(lull);
    world.cut({1}, {0}, true, false);
    EXPECT_NE(world.outcome(send, 2350ms), Cause::timed_out) << lull / 1us << " us";
  }
}

TEST(Evictions, ASendFailsInTimeIfItsAnswerIsCutOffJustAfterTheNewsOfItsPeersSuccessor) {
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    Simulated world({.machines = 2, .seed = seed});
    const Duration latency = world.network.shape.latency;
    Process& sender = world.rank(1);
    world.talk(sender, world.rank(0));
    world.run_for(1100ms);
    world.pause(1);
    const Operation& send = sender.send(world.rank(0).id(), {});
    world.kill(world.rank(0));
    world.run_for(100ms);
    Process& successor = *world.agent(0).attach({0});
    world.run_for(1900ms);
    world.wake(world.agent(1));
    world.run_for(world.random().between(0s, 4 * latency));
    Outage& cut = world.cut({1});
    EXPECT_NE(world.outcome(send, 2900ms), Cause::timed_out) << seed;

    world.heal(cut);
    world.run_for(1s);
    catch_up(sender);
    catch_up(successor);
    world.talk(sender, successor);
  }
}

TEST(Evictions, AStopBehindAPauseOfItsMachineIsReportedInTimeWheneverThatMachineDies) {
  for (const bool clock_runs : {true, false}) {
    for (const Duration pause : {1s, 2s, 3s}) {
      for (Duration death = pause; death < 4800ms; death += 150ms) {
        Simulated world({.machines = 2});
        const Operation& wildcard = world.rank(1).receive(wire::any_peer, {});
        world.run_for(2s);
        world.stop(world.rank(0));
        world.pause(0, clock_runs);
        world.run_for(pause);
        world.wake(world.agent(0));
        world.run_for(death - pause);
        world.crash(0, false);
        EXPECT_NE(world.outcome(wildcard, 4850ms - death), Cause::timed_out)
            << clock_runs << ", " << pause / 1ms << ", " << death / 1ms;
      }
    }
  }
}

TEST(Evictions, HarmlessCutsInQuickSuccessionDelayNoErrorAndCauseNone) {
  for (const Duration length : {700ms, 1300ms, 1900ms, 2000ms}) {
    for (Duration start = 0s; start < 2500ms; start += 130ms) {
      Simulated world({.machines = 2, .ranks_per_machine = 3, .network = {.latency = 5ms}});
      Process& onlooker = world.rank(3);
      world.talk(onlooker, world.rank(2));
      flap(world, 0s, length, 5);
      const Operation& first = onlooker.send(world.rank(2).id(), {.length = mebibyte / 8});
      world.rank(2).receive(onlooker.id(), {.length = mebibyte / 8});
      world.run_for(start);
      world.kill(world.rank(0));
      world.stop(world.rank(1));
      world.run_for(4850ms);
      EXPECT_EQ(onlooker.reports.size(), 2) << length / 1ms << ", " << start / 1ms;
      world.run_for(8s);
      EXPECT_EQ(onlooker.reports.size(), 2) << length / 1ms << ", " << start / 1ms;
      EXPECT_TRUE(first.succeeded());
    }
  }
}

/// One machine has waited since the cut began. The other dials late, and TCP backs off.
TEST(Evictions, AConnectionThatBreaksLateInAHarmlessCutIsReplacedBeforeTheNext) {
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    Simulated world({.machines = 2, .seed = seed});
    world.talk(world.rank(0), world.rank(1));
    flap(world, 0s, 2s, 2);
    world.run_for(1ms);
    const Operation& send = world.rank(0).send(world.rank(1).id(), {});
    world.run_for(1700ms);
    world.reset_a_connection(1);
    EXPECT_EQ(world.outcome(send, 800ms), Cause::none) << seed;
  }
}

/// To its agent, this looks just like a rank that attaches after the pause, and is then stopped.
TEST(Evictions, AStopJustBeforeTheClockStoodStillIsReportedSoonAfterWaking) {
  Simulated world({.ranks_per_machine = 2, .attached = false});
  Process& neighbour = *world.agent(0).attach({0});
  world.agent(1).attach({0});
  world.run_for(2s);
  Process& newcomer = *world.agent(0).attach({1});
  const Operation& receive = neighbour.receive(newcomer.id(), {});
  world.run_for(10us);
  world.stop(newcomer);
  world.pause(0, false);
  world.run_for(5s);
  world.wake(world.agent(0));
  EXPECT_EQ(world.outcome(receive, 500ms), Cause::peer_stopped);
}

/// Rank 0 is overdue when a cut begins. It then runs again and posts, but rank 1 evicts it.
void expect_posts_before_an_eviction_to_fail(Simulated& world, bool give_up) {
  Process& origin = world.rank(0);
  Process& target = world.rank(1);
  Operation& exposure = target.expose(16);
  ASSERT_EQ(world.outcome(exposure), Cause::none);
  world.run_for(2s);
  world.stop(origin);
  world.run_for(2900ms);
  Outage& cut = world.cut({0});
  world.resume(origin);
  const std::array posted{
      &origin.send(target.id(), {}),
      &origin.access(target.id(), exposure.region, {.mode = wire::AccessMode::write}),
      &origin.access(target.id(), exposure.region,
                     {.mode = wire::AccessMode::fetch_add, .offset = 8})};
  ASSERT_TRUE(world.run_until([&] { return !target.reports.empty(); }, 1500ms));
  target.acknowledge(target.reports.front(), give_up);
  world.heal(cut);
  for (const Operation* operation : posted)
    EXPECT_EQ(world.outcome(*operation), Cause::self_stopped);

  world.run_for(1s);
  EXPECT_EQ(target.reports.size(), 2);
  catch_up(origin);
  catch_up(target);
  EXPECT_EQ(world.outcome(target.receive(origin.id(), {.waits = false})), Cause::no_message);
  world.talk(origin, target);
}

TEST(Evictions, WhatAnEvictedRankHadPostedFailsAndTakesNoEffect) {
  for (const bool give_up : {false, true}) {
    Simulated world({.machines = 2});
    world.talk(world.rank(0), world.rank(1));
    expect_posts_before_an_eviction_to_fail(world, give_up);
  }
}

TEST(Evictions, ARosterFromBeforeTheEvictionDoesNotBringTheRankBack) {
  Simulated world({.machines = 2});
  expect_posts_before_an_eviction_to_fail(world, true);
}

/// The eviction has gone with its epoch, so the rank's agent never declares it stopped.
TEST(Evictions, AnEvictedRankResumesInTheSameLifeAfterItsLinkWasLost) {
  Simulated world({.machines = 2});
  Process& origin = world.rank(0);
  Process& target = world.rank(1);
  world.talk(origin, target);
  world.stop(origin);
  world.run_for(2900ms);
  Outage& cut = world.cut({0});
  world.resume(origin);
  world.run_for(6s);
  ASSERT_EQ(target.reports.at(0).cause, Cause::peer_stopped);
  world.heal(cut);
  world.run_for(2s);
  catch_up(origin);
  catch_up(target);
  world.talk(origin, target);
}

/// The stream crawls, so the news of the death is behind the writes for longer than it may take.
/// The world checks that none lands once the target has been told.
TEST(Evictions, ADeadRanksWritesAndAtomicsDoNotLandAfterItsEviction) {
  Simulated world({.machines = 2, .network = {.segment_bytes = 1024}});
  Process& origin = world.rank(0);
  Process& target = world.rank(1);
  world.talk(origin, target);
  Operation& exposure = target.expose(kibibyte);
  ASSERT_EQ(world.outcome(exposure), Cause::none);
  world.network.drops = [](const Socket& socket, const Segment& segment) {
    return socket.site == 0 && segment.kind == Segment::Kind::frames && socket.back_off == 0s;
  };
  for (int pair = 0; pair < 40; ++pair) {
    origin.access(target.id(), exposure.region, {.mode = wire::AccessMode::write, .length = 800});
    origin.access(target.id(), exposure.region, {.mode = wire::AccessMode::fetch_add});
  }
  world.run_for(1ms);
  world.kill(origin);
  ASSERT_TRUE(world.run_until([&] { return !target.reports.empty(); }, 5s));
  EXPECT_EQ(target.reports.front().cause, Cause::peer_died);
  world.network.drops = {};
  world.run_for(2s);
  EXPECT_TRUE(origin.released);
}

/// The pause covers all the time in which the stop is both due and listed.
void expect_a_stopped_ranks_read_to_end_after_a_pause(bool reset) {
  constexpr std::uint64_t length = 50 * kibibyte;
  for (Duration start = 3300ms; start < 3900ms; start += 100ms) {
    Simulated world({.machines = 2, .network = {.segment_bytes = 1024}});
    Process& reader = world.rank(0);
    Process& owner = world.rank(1);
    world.talk(reader, owner);
    Operation& exposure = owner.expose(length);
    ASSERT_EQ(world.outcome(exposure), Cause::none);
    world.network.drops = [](const Socket& socket, const Segment& segment) {
      return socket.site == 1 && segment.kind == Segment::Kind::frames && socket.back_off == 0s;
    };
    const Operation& read = reader.access(owner.id(), exposure.region, {.length = length});
    world.run_for(1ms);
    world.stop(reader);
    world.run_for(start);
    if (reset) world.reset_a_connection(0);
    world.pause(0);
    world.run_for(6050ms - start);
    world.wake(world.agent(0));
    EXPECT_EQ(world.unread_outcome(read, 500ms), Cause::self_stopped) << start / 1ms;
    world.network.drops = {};
  }
}

TEST(Evictions, AStoppedRanksReadEndsSoonAfterItsMachineWakesThoughItsAnswerCrawls) {
  expect_a_stopped_ranks_read_to_end_after_a_pause(false);
}

TEST(Evictions, AStoppedRanksReadEndsSoonAfterItsMachineWakesWithoutAConnection) {
  expect_a_stopped_ranks_read_to_end_after_a_pause(true);
}

/// Rank 0 has died so long ago that its eviction is due, but it is still listed. Just before a
/// tick, one end of a transfer with its successor dies too, and the answers are under way at that
/// tick.
void expect_no_new_connection_for_an_old_death(bool reads, bool successor_dies) {
  Simulated world({.machines = 2, .ranks_per_machine = 2, .network = {.latency = 10ms}});
  const auto connections = [&] {
    return world.agent(1).engine().directory()[world.rank(1).id().machine].link.connection_number;
  };
  Process& partner = world.rank(2);
  world.talk(partner, world.rank(0));
  world.kill(world.rank(0));
  world.run_for(100ms);
  Process& successor = *world.agent(0).attach({0});
  world.run_for(100ms);
  catch_up(partner);
  Region* region = successor.expose(4 * mebibyte).region;
  world.run_for(4500ms);
  world.run_for(core::tick_interval - world.now().time_since_epoch() % core::tick_interval.get());

  const std::uint32_t before = connections();
  world.run_for(core::tick_interval - 15ms);
  if (successor_dies) world.kill(successor);
  reads ? partner.access(successor.id(), region, {.length = 4 * mebibyte})
        : partner.send(successor.id(), {});
  world.run_for(5ms);
  if (!successor_dies) world.kill(partner);
  world.run_for(2s);
  EXPECT_EQ(connections(), before) << reads << ", " << successor_dies;
}

TEST(Evictions, AnOldDeathCostsNoConnectionWhenATransferWithTheSuccessorFails) {
  for (const bool successor_dies : {false, true}) {
    expect_no_new_connection_for_an_old_death(false, successor_dies);
    expect_no_new_connection_for_an_old_death(true, successor_dies);
  }
}

/// Seed 71629150 of `--stops` found this. The stop is over, but it is still listed, and so old that
/// an eviction would be due. A transfer with that rank fails just before a tick.
TEST(Evictions, AStopThatIsOverCostsNoConnectionThoughTheRankIsASuccessor) {
  Simulated world({.machines = 2, .ranks_per_machine = 2, .network = {.latency = 10ms}});
  const core::Link& link = world.agent(1).engine().directory()[world.rank(1).id().machine].link;
  Process& partner = world.rank(2);
  world.talk(partner, world.rank(0));
  world.kill(world.rank(0));
  world.run_for(100ms);
  Process& successor = *world.agent(0).attach({0});
  world.run_for(10s);
  world.stop(successor);
  world.run_for(4600ms);
  world.resume(successor);
  world.run_for(100ms);
  catch_up(partner);
  catch_up(successor);
  world.run_for(core::tick_interval - world.now().time_since_epoch() % core::tick_interval.get());

  const std::uint32_t before = link.connection_number;
  world.run_for(core::tick_interval - 15ms);
  partner.send(successor.id(), {});
  world.run_for(5ms);
  world.kill(partner);
  world.run_for(2s);
  EXPECT_EQ(link.connection_number, before);
}

/// Seed 59801927 of `--holdups --flaps` found this. The eviction falls due in a harmless cut, in
/// which a probe stalls. Each new connection brings a fetch, which clears the list of evictions.
TEST(Evictions, AnOldDeathDoesNotCostEachNewConnectionAfterACut) {
  for (Duration latency = 3ms; latency <= 8ms; latency += 1ms) {
    for (const std::uint32_t site : {0U, 1U}) {
      Simulated world({.machines = 2, .ranks_per_machine = 2, .network = {.latency = latency}});
      Process& receiver = world.rank(2 * site + 1);
      Process& sender = world.rank(2 - 2 * site);
      world.talk(sender, receiver);
      world.kill(world.rank(2 * site));
      world.run_for(2300ms);
      const Operation& send = sender.send(receiver.id(), {.length = 4 * mebibyte});
      world.run_for(250ms);

      Outage& cut = world.cut({0});
      receiver.receive(sender.id(), {.length = 4 * mebibyte});
      world.run_for(2s);
      world.heal(cut);
      EXPECT_EQ(world.outcome(send, 500ms), Cause::none) << latency / 1ms << " ms, " << site;
    }
  }
}

}  // namespace
}  // namespace orrery::sim
