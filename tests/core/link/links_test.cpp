#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

TEST(Links, TheFirstBlockOverALongLinkStartsWithAWindowToMatch) {
  constexpr Duration round_trip = 10ms;
  // Which of the two dials is a matter of chance. They are not neighbours, so have never met.
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    Simulated world({.machines = 16,
                     .network = {.latency = round_trip / 2, .socket_bytes = 16 * mebibyte},
                     .seed = seed});
    world.run_for(1005ms);
    const Operation& receive = world.rank(5).receive(world.rank(0).id(), {.length = mebibyte});
    world.rank(0).send(world.rank(5).id(), {.length = mebibyte});
    ASSERT_EQ(world.outcome(receive), Cause::none);
    // Two dials, the rosters, the request and the bytes.
    EXPECT_LT(receive.took(), 8 * round_trip + round_trip / 2);
  }
}

TEST(Links, ADialThatIsResetIsRepeatedAtOnce) {
  Simulated world({.machines = 2});
  world.talk(world.rank(0), world.rank(1));
  world.run_for(1s);
  const Site dialler =
      world.agent(0).agent_id().incarnation < world.agent(1).agent_id().incarnation ? 0 : 1;
  const Operation& send = world.rank(0).send(world.rank(1).id(), {});
  for (int count = 0; count < 3; ++count) world.reset_a_connection(dialler);
  EXPECT_EQ(world.outcome(send, 2ms), Cause::none);
}

TEST(Links, IdleLinksTakeTurnsToHearThatRanksHaveLeft) {
  constexpr Site machines = 200;
  Simulated world({.machines = machines});
  std::vector<const Operation*> waiting;
  for (Site site = 1; site < machines; ++site)
    waiting.push_back(&world.rank(site).receive(world.rank(0).id(), {}));
  world.run_for(1s);
  const auto told = [&] { return std::ranges::count_if(waiting, &Operation::done); };

  world.rank(0).leave();
  world.run_for(10ms);
  EXPECT_GE(told(), 1);
  EXPECT_LE(told(), 16);
  world.run_for(1600ms);
  EXPECT_LE(told(), 100);
  world.run_for(1600ms);
  ASSERT_EQ(told(), std::ssize(waiting));
  EXPECT_EQ(waiting.back()->report->cause, Cause::peer_left);
}

TEST(Links, ADialThatIsLostOnWakingIsRepeatedWithinTheLull) {
  for (const Site sleeper : {0, 1}) {
    Simulated world({.machines = 2});
    world.run_for(1s);
    world.pause(sleeper);
    const Operation& send = world.rank(sleeper).send(world.rank(1 - sleeper).id(), {});
    world.run_for(1900ms);
    Outage& cut = world.cut({sleeper});
    world.wake(world.agent(sleeper));
    world.run_for(10ms);
    world.heal(cut);
    world.run_for(least_gap);
    EXPECT_TRUE(send.succeeded()) << sleeper;
  }
}

/// One waiting heartbeat both shows the pause and opens the link, and each of the others shows
/// more.
TEST(Links, APauseWithTheClockCountsOnceAgainstAFirstContact) {
  for (std::uint64_t seed = 0; seed < 8; ++seed) {
    for (const Duration latency : {1ms, 5ms, 20ms, 60ms}) {
      for (Duration lead = 0ms; lead < 2s; lead += 250ms) {
        Simulated world({.machines = 2, .network = {.latency = latency}, .seed = seed});
        world.run_for(2s + seed * 70ms);
        world.pause(0, false);
        world.run_for(lead);
        const Operation& send = world.rank(1).send(world.rank(0).id(), {});
        world.run_for(2s - lead);
        world.wake(world.agent(0));
        EXPECT_EQ(world.outcome(send), Cause::none)
            << seed << ", " << latency / 1ms << ", " << lead / 1ms;
      }
    }
  }
}

/// Seed 101974 of `--flaps` found this. One machine has waited for the link through a whole cut.
/// The other, which dials, comes to want it just before the lull, and never suspects a silence.
TEST(Links, ADialFromTheEndOfACutIsRepeatedWithinTheLull) {
  for (const Site early : {0, 1}) {
    for (const Duration lead : {50ms, 200ms, 400ms, 600ms}) {
      Simulated world({.machines = 1, .strangers = 1, .network = {.latency = 5ms}});
      Process& first = world.rank(0);
      Process& second = *world.agent(1).processes().front();
      const auto [one, other] =
          early == 0 ? std::pair{&first, &second} : std::pair{&second, &first};
      world.run_for(1s);
      Outage& cut = world.cut({0}, {1});
      const Operation& send = one->send(one->resolve(*other).report->peer, {});
      world.run_for(2s - lead);
      other->send(other->resolve(*one).report->peer, {});
      world.run_for(lead);
      world.heal(cut);
      world.run_for(least_gap);
      EXPECT_TRUE(send.succeeded()) << early << ", " << lead / 1ms;
    }
  }
}

/// The two ways of a connection back off by themselves, so one may come back long before the other.
TEST(Links, AnOldAcknowledgementDoesNotWasteTheLull) {
  for (Duration delay = 0ms; delay < 1400ms; delay += 100ms) {
    for (const Duration rest : {1350ms, 1390ms, 1400ms}) {
      Simulated world({.machines = 2, .network = {.latency = 5ms}});
      world.talk(world.rank(0), world.rank(1));
      world.pause(1);
      world.rank(0).send(world.rank(1).id(), {});
      world.run_for(10ms);
      Outage& cut = world.cut({0});
      world.run_for(550ms);
      world.wake(world.agent(1));
      world.run_for(delay);
      const Operation& send = world.rank(0).send(world.rank(1).id(), {});
      world.run_for(rest - delay);
      world.heal(cut);
      world.run_for(least_gap);
      EXPECT_TRUE(send.succeeded()) << delay / 1ms << " ms into " << rest / 1ms << " ms";
    }
  }
}

TEST(Links, ARedialThatABriefCutSwallowsIsRepeatedWithinTheLull) {
  for (Duration gap = 0ms; gap < 500ms; gap += 10ms) {
    for (const auto& [site, brief] : {std::pair{0U, 170ms}, {1, 170ms}, {0, 400ms}, {1, 400ms}}) {
      Simulated world({.machines = 2, .network = {.latency = 5ms}});
      const auto cut_for = [&](Duration length, Duration lull) {
        Outage& cut = world.cut({0});
        world.run_for(length);
        world.heal(cut);
        world.run_for(lull);
      };
      world.talk(world.rank(0), world.rank(1));
      const Operation& send = world.rank(site).send(world.rank(1 - site).id(), {});
      cut_for(1100ms, gap);
      cut_for(brief, 600ms);
      EXPECT_TRUE(send.succeeded()) << gap / 1ms << " ms, then " << brief / 1ms << " ms";
    }
  }
}

/// Seed 71291788 of `--flaps` found this. TCP backs off while the sender's machine is paused, so
/// the redial is overdue when that wakes, and the next outage leaves only one lull for it.
TEST(Links, AStallThatBeganBeforeAPauseIsRedialledInTheNextLull) {
  for (Duration pause = 500ms; pause <= 2s; pause += 50ms) {
    Simulated world({.machines = 2});
    world.talk(world.rank(0), world.rank(1));
    world.run_for(1s);
    Outage& cut = world.cut({1}, {}, false, true);
    const Operation& send = world.rank(0).send(world.rank(1).id(), {.length = 8});
    world.run_for(1ms);
    world.pause(0);
    world.run_for(pause - 1ms);
    world.wake(world.agent(0));
    world.run_for(2s - pause);
    world.heal(cut);
    world.run_for(550ms);
    world.pause(1);
    world.run_for(2s);
    world.wake(world.agent(1));
    EXPECT_EQ(world.outcome(send, 2s), Cause::none) << pause / 1ms << " ms";
  }
}

}  // namespace
}  // namespace orrery::sim
