// What one machine of a large job pays in links and datagrams, and that it still hears of losses.
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

constexpr std::size_t machines = core::few_machines + 6;
/// This machine is no neighbour of machine 0.
constexpr Site far = 21;
constexpr Context context{1};
constexpr TimeLimit time_to_lapse = core::timing::idle_link_age + 2s;

std::size_t links_of(Agent& agent) {
  return std::ranges::count_if(agent.engine().directory().met(), [](const core::Machine* machine) {
    return machine->link.connection == core::ConnectionState::up;
  });
}

/// Those that machine 0 sends.
std::uint64_t datagrams_during(World& world, Duration span) {
  const std::uint64_t before = world.network.traffic(0).datagrams;
  world.run_for(span);
  return world.network.traffic(0).datagrams - before;
}

/// As under MPI, each machine has a further endpoint. That of machine 0 waits for any of them.
struct FurtherEndpoints {
  explicit FurtherEndpoints(std::size_t size = machines) : world({.machines = size}) {
    for (Site site = 0; site < size; ++site) {
      endpoints.push_back(world.agent(site).attach(wire::no_slot));
      const Operation& resolved = endpoints[0]->resolve(*endpoints.back());
      EXPECT_EQ(world.outcome(resolved), Cause::none);
      endpoints[0]->enroll(resolved.report->peer, context);
    }
    wildcard = &endpoints[0]->receive(wire::any_peer, {.context = context});
    world.run_for(1s);
  }

  Simulated world;
  std::vector<Process*> endpoints;
  const Operation* wildcard = nullptr;
};

TEST(LargeJob, AWildcardForFurtherEndpointsOpensNoLinkUntilOneOfThemDies) {
  auto [world, endpoints, wildcard] = FurtherEndpoints();
  EXPECT_EQ(links_of(world.agent(0)), 0);
  world.kill(*endpoints[far]);
  EXPECT_EQ(world.outcome(*wildcard), Cause::peer_died);
  EXPECT_EQ(links_of(world.agent(0)), 1);
}

TEST(LargeJob, ItFailsForAStopHoweverSoonTheEndpointRunsAgain) {
  auto [world, endpoints, wildcard] = FurtherEndpoints();
  world.stop(*endpoints[far]);
  const Process& witness = world.rank(far);
  world.run_for(3s);
  Outage& cut = world.cut({0}, {far});
  ASSERT_TRUE(world.run_until([&] { return !witness.reports.empty(); }, 1s));
  world.resume(*endpoints[far]);
  world.run_for(200ms);
  world.heal(cut);
  EXPECT_EQ(world.outcome(*wildcard, 1s), Cause::peer_stopped);
}

TEST(LargeJob, ItFailsInTimeForAStopThatACrashHides) {
  auto [world, endpoints, wildcard] = FurtherEndpoints();
  world.stop(*endpoints[far]);
  world.run_for(3s);
  world.crash(far, false);
  EXPECT_NE(world.outcome(*wildcard, 2s), Cause::timed_out);
}

TEST(LargeJob, ItFailsForASilentMachineWhichThenReturnsWithoutALink) {
  auto [world, endpoints, wildcard] = FurtherEndpoints();
  Outage& cut = world.cut({far});
  EXPECT_EQ(world.outcome(*wildcard), Cause::peer_unreachable);
  world.heal(cut);
  world.run_for(5s);
  EXPECT_EQ(endpoints[0]->reports.back().peer, endpoints[far]->id());
  EXPECT_EQ(endpoints[0]->reports.back().change, PeerChange::resumed);
  EXPECT_EQ(links_of(world.agent(0)), 0);
}

TEST(LargeJob, ItDoesNotFailForALeaverWhoseMachineGoes) {
  auto [world, endpoints, wildcard] = FurtherEndpoints();
  ASSERT_EQ(world.outcome(endpoints[far]->leave()), Cause::none);
  world.crash(far, false);
  EXPECT_EQ(world.outcome(*wildcard, 8s), Cause::timed_out);
}

/// Opens a further endpoint there, for which the wildcard of `waiter` waits too.
Process& add_member(Simulated& world, Process& waiter) {
  Process& member = *world.agent(far).attach(wire::no_slot);
  const Operation& resolved = waiter.resolve(member);
  EXPECT_EQ(world.outcome(resolved), Cause::none);
  waiter.enroll(resolved.report->peer, context);
  return member;
}

TEST(LargeJob, HoweverManyHaveLeftTheNextEndpointNeedsNoLinkUntilItDies) {
  auto [world, endpoints, wildcard] = FurtherEndpoints();
  for (int count = 0; count < 300; ++count)
    ASSERT_EQ(world.outcome(add_member(world, *endpoints[0]).leave()), Cause::none);
  Process& last = add_member(world, *endpoints[0]);
  world.run_for(1s);
  EXPECT_EQ(links_of(world.agent(0)), 0);
  world.kill(last);
  EXPECT_EQ(world.outcome(*wildcard), Cause::peer_died);
}

/// If they alternate with endpoints that stay, their runs are too many for the notices.
TEST(LargeJob, NoneOfManyLeaversIsLostWithItsMachine) {
  for (const bool alternates : {false, true}) {
    auto [world, endpoints, wildcard] = FurtherEndpoints();
    std::set<wire::PeerId> staying{world.rank(far).id(), endpoints[far]->id()};
    for (int count = 0; count < 100; ++count) {
      ASSERT_EQ(world.outcome(add_member(world, *endpoints[0]).leave()), Cause::none);
      if (alternates) staying.insert(add_member(world, *endpoints[0]).id());
    }
    world.run_for(alternates ? 1s : 0s);
    EXPECT_EQ(links_of(world.agent(0)), alternates ? 1 : 0);
    world.crash(far, false);
    world.run_for(6s);
    std::set<wire::PeerId> lost;
    for (const wire::PeerReport& report : endpoints[0]->reports) lost.insert(report.peer);
    EXPECT_EQ(lost, staying);
  }
}

TEST(LargeJob, ALeaverComesToCountAsGoneWithoutALink) {
  auto [world, endpoints, wildcard] = FurtherEndpoints();
  const wire::PeerId staying = add_member(world, *endpoints[0]).id();
  ASSERT_EQ(world.outcome(endpoints[far]->leave()), Cause::none);
  world.run_for(15s);
  core::Directory& directory = world.agent(0).engine().directory();
  EXPECT_EQ(directory.find(endpoints[far]->id())->state, wire::MemberState::left);
  EXPECT_EQ(directory.find(staying)->state, wire::MemberState::present);
  EXPECT_EQ(links_of(world.agent(0)), 0);
  EXPECT_FALSE(wildcard->done());
}

/// Four times the machines have 18 neighbours each, instead of 14.
TEST(LargeJob, IdlenessAndALossCostAMachineNoMoreDatagramsForEachNeighbour) {
  const auto cost_among = [](std::size_t size) {
    auto [world, endpoints, wildcard] = FurtherEndpoints(size);
    const std::uint64_t idle = datagrams_during(world, 2s);
    world.kill(*endpoints[far]);
    const std::uint64_t death = datagrams_during(world, 6s);
    world.crash(far + 1, false);
    return std::array{idle, death, datagrams_during(world, 6s)};
  };
  const std::array small = cost_among(machines);
  const std::array large = cost_among(4 * machines);
  for (std::size_t phase = 0; phase < small.size(); ++phase)
    EXPECT_LE(large[phase] / 18.0, 1.1 * small[phase] / 14.0) << phase;
}

TEST(LargeJob, BothEndsLearnOfACutHoweverLongAgoTheirOnlyPostWas) {
  for (const bool outward : {true, false}) {
    for (Duration phase = 0s; phase < 1500ms; phase += 300ms) {
      Simulated world({.machines = machines});
      ASSERT_EQ(world.outcome(world.rank(0).send(world.rank(far).id(), {})), Cause::none);
      world.run_for(time_to_lapse + phase);
      world.cut({0}, {far}, outward, !outward);
      world.run_for(5s);
      EXPECT_EQ(world.rank(0).reports.size(), 1);
      EXPECT_EQ(world.rank(far).reports.size(), 1);
    }
  }
}

/// The death of a further endpoint has linked machine 0 to every other, a while ago.
class IdleLinks : public Simulated {
 public:
  IdleLinks() : Simulated({.machines = machines}) {
    run_for(1s);
    kill(*agent(0).attach(wire::no_slot));
    run_for(2 * time_to_lapse);
    EXPECT_EQ(links_of(agent(0)), machines - 1);
    for (const Site site : {Site{0}, far}) rank(site).reports.clear();
  }

  [[nodiscard]] bool has_lease(Site holder, Site other) {
    return agent(holder).engine().directory()[rank(other).id().machine].lease.held();
  }
};

TEST(LargeJob, IdleLinksCostNoDatagramsAndWorkAtOnce) {
  Simulated strangers({.machines = machines});
  strangers.run_for(1s);
  IdleLinks world;
  EXPECT_LE(datagrams_during(world, 5s), datagrams_during(strangers, 5s) * 11 / 10);
  EXPECT_EQ(world.outcome(world.rank(0).send(world.rank(far).id(), {}), 1ms), Cause::none);
}

TEST(LargeJob, TheLeasesThatADeathHasBroughtLapseToo) {
  Simulated world({.machines = machines, .ranks_per_machine = 2});
  world.run_for(1s);
  const std::uint64_t before = datagrams_during(world, 5s);
  world.kill(world.rank(0));
  world.run_for(2 * time_to_lapse);
  EXPECT_LE(datagrams_during(world, 5s), before * 11 / 10);
}

TEST(LargeJob, APostOnAnIdleLinkRidesOutAHarmlessCut) {
  IdleLinks world;
  Outage& cut = world.cut({0}, {far});
  const Operation& send = world.rank(0).send(world.rank(far).id(), {});
  world.run_for(2s);
  world.heal(cut);
  EXPECT_EQ(world.outcome(send), Cause::none);
}

TEST(LargeJob, APostOnAnIdleLinkShowsBothEndsALastingCut) {
  for (const bool sends : {true, false}) {
    IdleLinks world;
    Process& near = world.rank(0);
    const Process& other = world.rank(far);
    world.cut({0}, {far}, sends, !sends);
    world.run_for(1s);
    ASSERT_FALSE(world.has_lease(0, far) || world.has_lease(far, 0));
    const Operation& posted = sends ? near.send(other.id(), {}) : near.receive(other.id(), {});
    world.run_for(5s);
    EXPECT_EQ(world.outcome(posted, 0s), Cause::peer_unreachable);
    EXPECT_EQ(other.reports.size(), 1);
  }
}

TEST(LargeJob, PollingOnAnIdleLinkShowsALastingCut) {
  for (const bool names_source : {true, false}) {
    for (const bool probes : {true, false}) {
      IdleLinks world;
      Process& near = world.rank(0);
      const wire::PeerId source = names_source ? world.rank(far).id() : wire::any_peer;
      const auto poll = [&] {
        if (probes) return world.outcome(near.receive(source, {.waits = false}), 1ms);
        Operation& receive = near.receive(source, {});
        near.cancel(receive);
        return world.outcome(receive, 1ms);
      };
      world.cut({0}, {far});
      for (int second = 0; second < 5; ++second) {
        poll();
        world.run_for(990ms);
      }
      EXPECT_EQ(poll(), Cause::peer_unreachable) << names_source << probes;
    }
  }
}

TEST(LargeJob, AWildcardKeepsTheLeasesOfLinksForAsLongAsItWaits) {
  IdleLinks world;
  const Operation& wildcard = world.rank(0).receive(wire::any_peer, {});
  world.run_for(2 * time_to_lapse);
  world.cut({0}, {far});
  EXPECT_EQ(world.outcome(wildcard), Cause::peer_unreachable);
}

TEST(LargeJob, TheNewsTellsOfACrashAtTheEndOfAnIdleLink) {
  IdleLinks world;
  world.crash(far, false);
  EXPECT_TRUE(world.run_until([&] { return !world.rank(0).reports.empty(); }, 5s));
}

}  // namespace
}  // namespace orrery::sim
