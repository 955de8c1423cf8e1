// A short transfer doesn't wait for others' bytes. The simulation's checks hold each to its bound.
#include <gtest/gtest.h>

#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

constexpr std::uint64_t gigabit = 125;  // In bytes per microsecond.
constexpr Tag late{1};
constexpr Tag halo{2};

/// Machine 0 has met all the others, behind ports with deep queues.
class Ports : public Simulated {
 public:
  explicit Ports(std::size_t machines, std::uint16_t ranks = 1, std::uint64_t rate = gigabit,
                 Duration latency = 50us)
      : Simulated({.machines = machines,
                   .ranks_per_machine = ranks,
                   .network = {.latency = latency,
                               .bytes_per_microsecond = rate,
                               .inward_bytes_per_microsecond = rate,
                               .socket_bytes = 128 * mebibyte}}) {
    run_for(1s);
    for (std::size_t machine = 1; machine < machines; ++machine)
      talk(rank(0), rank(machine * ranks));
    run_for(200ms);
  }

  Operation& transfer(std::size_t from, std::size_t to, std::uint64_t length, Tag tag = {}) {
    receive(from, to, length, tag);
    return send(from, to, length, tag);
  }
  Operation& send(std::size_t from, std::size_t to, std::uint64_t length, Tag tag = late) {
    return rank(from).send(rank(to).id(), {.length = length, .tag = tag});
  }
  Operation& receive(std::size_t from, std::size_t to, std::uint64_t length, Tag tag = late) {
    return rank(to).receive(rank(from).id(), {.length = length, .tag = tag});
  }
  void send_halos(std::size_t from, std::size_t to, std::uint64_t length = 16) {
    for (int count = 0; count < 20; ++count, run_for(5ms)) transfer(from, to, length, halo);
  }
  Region* expose(std::size_t owner, std::uint64_t length) {
    const Operation& exposed = rank(owner).expose(length);
    EXPECT_EQ(outcome(exposed), Cause::none);
    return exposed.region;
  }
  void expect_all_to_end() {
    run_for(1500ms);
    EXPECT_TRUE(std::ranges::all_of(history, &Operation::succeeded));
  }
};

TEST(Fairness, ShortAccessesPassLongOnesThroughoutABurst) {
  for (const auto mode : {wire::AccessMode::read, wire::AccessMode::write}) {
    Ports world(2, 2);
    constexpr std::uint64_t length = 64 * kibibyte;
    // The simulation has no region as long as all of the accesses.
    std::array<Region*, 10> large{};
    for (Region*& region : large) region = world.expose(2, 30 * length);
    Region* small = world.expose(3, 256);
    for (std::uint64_t index = 0; index < 300; ++index) {
      world.rank(0).access(world.rank(2).id(), large.at(index / 30),
                           {.mode = mode, .offset = index % 30 * length, .length = length});
    }
    for (int count = 0; count < 30; ++count, world.run_for(5ms))
      world.rank(1).access(world.rank(3).id(), small, {.length = 256});
    world.expect_all_to_end();
  }
}

TEST(Fairness, ManyHalosDoNotEachWaitForAnAccess) {
  Ports world(2);
  Region* region = world.expose(0, 64 * kibibyte);
  for (int count = 0; count < 300; ++count) {
    world.rank(1).access(world.rank(0).id(), region,
                         {.mode = wire::AccessMode::write, .length = 64 * kibibyte});
  }
  for (int count = 0; count < 300; ++count) world.transfer(1, 0, 16);
  world.expect_all_to_end();
}

TEST(Fairness, AShortFetchPassesLongOnes) {
  for (const std::uint64_t length : {16, 9000}) {
    Ports world(2);
    for (int count = 0; count < 400; ++count) {
      world.send(0, 1, 64 * kibibyte);
      world.run_for(length == 16 ? 1ms : 0ms);
    }
    world.send(0, 1, length, halo);
    world.run_for(1s);
    for (int count = 0; count < 400; ++count) world.receive(0, 1, 64 * kibibyte);
    world.receive(0, 1, length, halo);
    world.expect_all_to_end();
  }
}

TEST(Fairness, HalosPassSmallMessagesToManyRanks) {
  for (const std::uint64_t length : {740, 4096}) {
    Ports world(2, 4);
    for (std::uint64_t count = 0; count < 3 * mebibyte / length; ++count) {
      for (std::size_t rank = 0; rank < 4; ++rank) world.transfer(rank, rank + 4, length);
    }
    world.send_halos(0, 4);
    world.expect_all_to_end();
  }
}

/// The receiving agent runs once every 2 ms, and the link is idle for most of that time.
TEST(Fairness, PayloadsStayWithTheirEnvelopesIfOnlyAnAgentIsBehind) {
  Ports world(2, 1, 100 * gigabit);
  // This opens the window.
  for (int count = 0; count < 400; ++count) world.transfer(0, 1, 4096);
  world.run_for(5ms);
  std::vector<const Operation*> sends;
  for (int count = 0; count < 2000; ++count) {
    world.transfer(0, 1, 16);
    sends.push_back(&world.transfer(0, 1, 8000));
  }
  for (int round = 0; round < 100 && !sends.back()->done(); ++round) {
    world.pause(1);
    world.run_for(2ms);
    world.wake(world.agent(1));
    world.run_for(20us);
  }
  world.expect_all_to_end();
  EXPECT_EQ(std::ranges::count(sends, Protocol::eager,
                               [](const Operation* send) { return send->report->protocol; }),
            std::ssize(sends));
}

TEST(Fairness, ManyMediumTransfersAreNotCutFinelyAndDelayNoShorterOne) {
  constexpr std::uint64_t transfers = 400;
  Ports world(2, 1, 10 * gigabit);
  for (std::uint64_t count = 0; count < transfers; ++count) world.transfer(0, 1, 500 * kibibyte);
  world.send_halos(0, 1, 70 * kibibyte);
  world.expect_all_to_end();
  EXPECT_LT(world.agent(1).slices_asked_for(), 3 * transfers);
}

TEST(Fairness, SmallMessagesWithoutReceivesDelayNoOtherAndAreStillSent) {
  for (const std::uint64_t length : {16, 4096}) {
    Ports world(2, 4);
    for (int count = 0; count < 1000; ++count) {
      for (std::size_t rank = 0; rank < 4; ++rank) world.send(rank, rank + 4, 4096);
    }
    world.send_halos(0, 4, length);
    world.expect_all_to_end();
  }
}

void exchange_with_many(std::size_t others, bool inward, bool awaited, int count,
                        std::uint64_t length) {
  SCOPED_TRACE(fmt::format("inward {}, awaited {}, {} of {} B", inward, awaited, count, length));
  Ports world(others + 1);
  for (std::size_t other = 1; other <= others; ++other) {
    const std::size_t from = inward ? other : 0;
    for (int index = 0; index < count; ++index) {
      world.send(from, other - from, length);
      if (awaited) world.receive(from, other - from, length);
    }
  }
  world.send_halos(inward ? 1 : 0, inward ? 0 : 1);
  world.expect_all_to_end();
}

TEST(Fairness, HalosPassOneMessageOfEachOfManyMachines) {
  for (const bool inward : {false, true}) {
    for (const bool awaited : {false, true})
      exchange_with_many(120, inward, awaited, 1, 64 * kibibyte);
  }
}

TEST(Fairness, HalosPassSeveralSmallMessagesOfEachOfManyMachines) {
  for (const bool inward : {false, true}) {
    for (const bool awaited : {false, true})
      exchange_with_many(120, inward, awaited, 8, 8 * kibibyte);
    exchange_with_many(200, inward, true, 8, 8 * kibibyte);
  }
}

/// A first window that grew with the round trip would let all of these go at once.
TEST(Fairness, HalosPassTheBurstsOfManyMachinesOnLinksOfAFewMilliseconds) {
  Ports world(33, 1, gigabit, 1500us);
  for (std::size_t other = 1; other <= 32; ++other) {
    for (int count = 0; count < 48; ++count) world.transfer(other, 0, 8 * kibibyte);
  }
  world.send_halos(32, 0);
  world.expect_all_to_end();
}

TEST(Fairness, HalosPassTheWritesOfManyMachines) {
  Ports world(121);
  Region* region = world.expose(0, 120 * 64 * kibibyte);
  for (std::size_t other = 1; other <= 120; ++other) {
    world.rank(other).access(world.rank(0).id(), region,
                             {.mode = wire::AccessMode::write,
                              .offset = (other - 1) * 64 * kibibyte,
                              .length = 64 * kibibyte});
  }
  world.send_halos(1, 0);
  world.expect_all_to_end();
}

TEST(Fairness, LiveSendersPassThoseThatAreCutOff) {
  Ports world(53, 1, 25 * gigabit);
  std::vector<Site> rack;
  for (Site site = 3; site < world.sites(); ++site) rack.push_back(site);
  for (Site site = 1; site < world.sites(); ++site) world.send(site, 0, 300'000);
  world.run_for(200ms);
  world.cut(rack);
  for (const Site site : rack) world.receive(site, 0, 300'000);
  world.receive(1, 0, 300'000);
  EXPECT_EQ(world.outcome(world.receive(2, 0, 300'000), 20ms), Cause::none);
  world.run_for(5s);
}

/// The fetches of the rack arrive just before the cut.
TEST(Fairness, LiveReceiversPassThoseThatAreCutOff) {
  for (const Duration latency : {50us, 5000us}) {
    Ports world(52, 1, 25 * gigabit, latency);
    std::vector<Site> rack;
    for (Site site = 2; site < world.sites(); ++site) rack.push_back(site);
    for (const Site site : rack) world.send(0, site, mebibyte);
    world.run_for(200ms);
    for (const Site site : rack) world.receive(0, site, mebibyte);
    world.run_for(latency + 10us);
    world.cut(rack);
    EXPECT_EQ(world.outcome(world.transfer(0, 1, 300'000), 60ms), Cause::none);
    world.run_for(5s);
  }
}

/// Six blocks between machines 0 and 1 wait out an outage. One between 0 and 2 then meets them.
void meet_a_backlog(bool inward, const std::function<void(Ports&)>& outage) {
  Ports world(3);
  const auto transfer = [&](std::size_t other) -> Operation& {
    return world.transfer(inward ? other : 0, inward ? 0 : other, 4 * mebibyte);
  };
  const Operation& first = transfer(1);
  for (int count = 1; count < 6; ++count) transfer(1);
  world.run_for(5ms);
  outage(world);
  ASSERT_EQ(world.outcome(first), Cause::none);
  EXPECT_EQ(world.outcome(transfer(2), 117ms), Cause::none) << "inward " << inward;
  world.expect_all_to_end();
}

TEST(Fairness, ABlockPassesTheBacklogOfACut) {
  for (const bool inward : {false, true}) {
    meet_a_backlog(inward, [](Ports& world) {
      Outage& cut = world.cut({1}, {0});
      world.run_for(1500ms);
      world.heal(cut);
    });
  }
}

TEST(Fairness, ABlockPassesTheBacklogOfAPause) {
  for (const bool inward : {false, true}) {
    meet_a_backlog(inward, [](Ports& world) {
      world.pause(1);
      world.run_for(1500ms);
      world.wake(world.agent(1));
    });
  }
}

/// In each job, one such payload fills less than half of the first window, and two don't fit.
TEST(Fairness, EagerPayloadsOpenTheWindowThatTheyWaitFor) {
  for (const auto& [machines, length] :
       {std::pair<std::size_t, std::uint64_t>{9, 65'536}, {11, 58'079}, {16, 36'000}}) {
    Ports world(machines, 1, gigabit, 1500us);
    for (int count = 0; count < 24; ++count) {
      world.rank(0).send(world.rank(1).id(),
                         {.length = length, .tag = late, .protocol = Protocol::eager});
    }
    EXPECT_EQ(world.outcome(world.transfer(0, 1, 16, halo), 40ms), Cause::none) << machines;
    world.expect_all_to_end();
  }
}

/// The later halos meet what the receiver has fetched. On the fast link, that must not hold it up.
TEST(Fairness, HalosPassTheBurstsOfManyMachinesOnLongLinks) {
  for (const auto& [others, messages, rate] :
       {std::tuple<std::size_t, int, std::uint64_t>{8, 256, gigabit},
        {64, 32, gigabit},
        {64, 128, 100 * gigabit}}) {
    Ports world(others + 1, 1, rate, 5ms);
    for (std::size_t from = 1; from <= others; ++from) {
      for (int count = 0; count < messages; ++count) world.transfer(from, 0, 8 * kibibyte);
    }
    world.send_halos(1, 0);
    world.expect_all_to_end();
  }
}

/// The first window is smaller than one payload, and these are not in the send pool.
TEST(Fairness, EnvelopesWaitForNoRoomThatTheirPayloadsWillNotUse) {
  Ports world(70, 1, 10 * gigabit, 1500us);
  for (int count = 0; count < 40; ++count) {
    world.rank(0).send(
        world.rank(1).id(),
        {.length = 64 * kibibyte, .tag = late, .protocol = Protocol::eager, .pooled = false});
  }
  EXPECT_EQ(world.outcome(world.transfer(0, 1, 16, halo), 40ms), Cause::none);
  world.expect_all_to_end();
}

}  // namespace
}  // namespace orrery::sim
