// The contract's fifth promise on a simulated clock, judged by the benchmark's own arithmetic.
#include <gtest/gtest.h>

#include "bench/deadline/bound.hpp"
#include "bench/harness/samples.hpp"
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

constexpr std::uint64_t gigabit = 125;  // In bytes per microsecond.
constexpr std::uint64_t block = 16 * mebibyte;

/// Machines of one rank each, behind ports with deep queues.
class Traffic {
 public:
  explicit Traffic(int machines, std::uint64_t rate = gigabit, Duration latency = 50us,
                   Duration jitter = {})
      : world({.machines = static_cast<std::size_t>(machines),
               .network = {.latency = latency,
                           .jitter = jitter,
                           .bytes_per_microsecond = rate,
                           .inward_bytes_per_microsecond = rate,
                           .socket_bytes = 16 * mebibyte}}),
        capacity_{.layout = {machines, 1},
                  .port = std::vector(machines, 1e6 * static_cast<double>(rate)),
                  .round_trip = bench::in_seconds(2 * latency + jitter)} {
    world.run_for(1s);
  }

  Operation& send(int from, int to, std::uint64_t length) {
    Process& source = world.rank(from);
    Process& target = world.rank(to);
    Operation& receive = target.receive(source.id(), {.length = length});
    source.send(target.id(), {.length = length});
    transfers_.push_back({"", from, to, length});
    starts_.push_back(seconds(world.now()));
    receives_.push_back(&receive);
    return receive;
  }

  void allow_for_first_contact() { capacity_.round_trip *= 3; }

  void send_halos(int from, int to, Duration span) {
    for (const Instant end = world.now() + span; world.now() < end; world.run_for(5ms)) {
      send(from, to, 16);
    }
  }

  /// Waits for every transfer, and returns the largest time over its bound.
  double worst_over_bound() {
    const auto done = [&] { return std::ranges::all_of(receives_, &Operation::succeeded); };
    EXPECT_TRUE(world.run_until(done, 60s)) << world.verdict();
    const std::vector<double> wire = bench::wire_times(transfers_, starts_, capacity_);
    double worst = 0;
    for (std::size_t index = 0; index < wire.size(); ++index) {
      const double taken = seconds(receives_[index]->completed.time) - starts_[index];
      worst = std::max(worst, taken / bench::bound_for(wire[index]));
    }
    testing::Test::RecordProperty("worst_over_bound", fmt::format("{:.2f}", worst));
    return worst;
  }

  CheckedWorld world;

 private:
  static double seconds(Instant time) { return bench::in_seconds(time.time_since_epoch()); }

  bench::Capacity capacity_;
  std::vector<bench::Transfer> transfers_;
  std::vector<double> starts_;
  std::vector<Operation*> receives_;
};

TEST(Deadline, HalosAndASmallerBlockPassEightBlocks) {
  Traffic traffic(2);
  for (int count = 0; count < 8; ++count) traffic.send(0, 1, block);
  traffic.send_halos(0, 1, 300ms);
  traffic.send(0, 1, mebibyte);
  traffic.send_halos(0, 1, 300ms);
  EXPECT_LE(traffic.worst_over_bound(), 1);
}

TEST(Deadline, TheQueueDoesNotGrowWhileALinkStaysFull) {
  Traffic traffic(2, gigabit / 2);
  for (int round = 0; round < 100; ++round) {
    traffic.send(0, 1, round == 0 ? block : block * 3 / 4);
    traffic.send_halos(0, 1, 200ms);
  }
  EXPECT_LE(traffic.worst_over_bound(), 1);
}

TEST(Deadline, ASmallBlockDoesNotWaitForATurnOfEveryLargeOne) {
  Traffic traffic(2, 10 * gigabit);
  for (int count = 0; count < 64; ++count) traffic.send(0, 1, block / 2);
  traffic.world.run_for(100ms);
  traffic.send(0, 1, 128 * kibibyte);
  EXPECT_LE(traffic.worst_over_bound(), 1);
}

TEST(Deadline, ManySendersDoNotFillTheReceiversPort) {
  Traffic traffic(33);
  for (int sender = 1; sender <= 32; ++sender) traffic.send(sender, 0, 2 * mebibyte);
  traffic.send_halos(1, 0, 500ms);
  EXPECT_LE(traffic.worst_over_bound(), 1);
}

TEST(Deadline, SharesGoByTransferAndNotByMachine) {
  Traffic traffic(10);
  for (int sender = 2; sender < 10; ++sender) traffic.send(sender, 0, block);
  for (int count = 0; count < 8; ++count) traffic.send(1, 0, mebibyte);
  EXPECT_LE(traffic.worst_over_bound(), 1);
}

TEST(Deadline, OneSenderServesManyReceivers) {
  Traffic traffic(17);
  for (int receiver = 1; receiver <= 16; ++receiver) traffic.send(0, receiver, 4 * mebibyte);
  traffic.send_halos(0, 1, 500ms);
  EXPECT_LE(traffic.worst_over_bound(), 1);
}

TEST(Deadline, OneSenderStartsBlocksToManyReceiversAtOnce) {
  Traffic traffic(65);
  for (int receiver = 1; receiver <= 64; ++receiver) traffic.send(0, receiver, mebibyte);
  traffic.send_halos(0, 1, 500ms);
  EXPECT_LE(traffic.worst_over_bound(), 1);
}

TEST(Deadline, SharesOfTheSendingPortGoByTransferToo) {
  for (const std::uint64_t gigabits : {1, 10}) {
    Traffic traffic(10, gigabits * gigabit);
    for (int receiver = 2; receiver < 10; ++receiver) traffic.send(0, receiver, block);
    for (int count = 0; count < 8; ++count) traffic.send(0, 1, gigabits * mebibyte);
    EXPECT_LE(traffic.worst_over_bound(), 1) << gigabits;
  }
}

TEST(Deadline, ALateReceiverCatchesUpWithThoseThatFillTheSendingPort) {
  Traffic traffic(4);
  for (const int receiver : {1, 2}) traffic.send(0, receiver, block);
  traffic.world.run_for(50ms);
  traffic.send(0, 3, block / 4);
  EXPECT_LE(traffic.worst_over_bound(), 1);
}

TEST(Deadline, ABlockIsNotSlowedByTheQueueThatItsFetchesWaitIn) {
  for (const std::uint64_t gigabits : {1, 10}) {
    Traffic traffic(2, gigabits * gigabit);
    for (std::uint64_t count = 0; count < 4 * gigabits; ++count) traffic.send(0, 1, block);
    traffic.world.run_for(100ms);
    for (std::uint64_t count = 0; count < gigabits; ++count) traffic.send(1, 0, block / 2);
    EXPECT_LE(traffic.worst_over_bound(), 1) << gigabits;
  }
}

TEST(Deadline, EveryMachineSendsBlocksToEveryOther) {
  Traffic traffic(8);
  for (int from = 0; from < 8; ++from) {
    for (int step = 1; step < 8; ++step) traffic.send(from, (from + step) % 8, block / 4);
  }
  traffic.send_halos(0, 1, 100ms);
  traffic.send(2, 3, mebibyte);
  traffic.send_halos(0, 1, 100ms);
  EXPECT_LE(traffic.worst_over_bound(), 1);
}

TEST(Deadline, ManySendersStartBurstsAtOnce) {
  Traffic traffic(65);
  for (int sender = 1; sender <= 64; ++sender) {
    for (int count = 0; count < 16; ++count) traffic.send(sender, 0, 64 * kibibyte);
  }
  traffic.send_halos(1, 0, 500ms);
  EXPECT_LE(traffic.worst_over_bound(), 1);
}

TEST(Deadline, AHaloDoesNotWaitForAFloodOfSmallPayloads) {
  Traffic traffic(2);
  for (int count = 0; count < 5000; ++count) traffic.send(0, 1, 4 * kibibyte);
  for (const std::uint64_t length : {kibibyte, 16UL}) traffic.send(0, 1, length);
  traffic.send_halos(0, 1, 200ms);
  EXPECT_LE(traffic.worst_over_bound(), 1);
}

TEST(Deadline, FirstContactOverALongLink) {
  for (const Duration latency : {5ms, 10ms}) {
    for (std::uint64_t length = mebibyte; length <= block; length *= 2) {
      for (const int from : {0, 1}) {
        Traffic traffic(2, 10 * gigabit, latency);
        traffic.allow_for_first_contact();
        traffic.send(from, 1 - from, length);
        EXPECT_LE(traffic.worst_over_bound(), 1) << length << " B, " << latency / 1ms << " ms";
      }
    }
  }
}

TEST(Deadline, FirstContactOverALongLinkWithJitter) {
  for (const Duration latency : {5ms, 10ms}) {
    for (std::uint64_t length = mebibyte; length <= block; length *= 2) {
      for (const int from : {0, 1}) {
        Traffic traffic(2, 10 * gigabit, latency, latency);
        traffic.allow_for_first_contact();
        traffic.send(from, 1 - from, length);
        EXPECT_LE(traffic.worst_over_bound(), 1) << length << " B, " << latency / 1ms << " ms";
      }
    }
  }
}

TEST(Deadline, AWindowThatHurriesDoesNotOverfillALongSlowLink) {
  for (const Duration latency : {4ms, 10ms}) {
    Traffic traffic(2, gigabit, latency);
    traffic.world.rank(0).send(traffic.world.rank(1).id(), {.tag = {1}});
    traffic.world.run_for(1s);
    for (int count = 0; count < 4; ++count) traffic.send(0, 1, block);
    traffic.send_halos(0, 1, 400ms);
    EXPECT_LE(traffic.worst_over_bound(), 1) << latency / 1ms << " ms";
  }
}

TEST(Deadline, SlicesThatAResetLeavesWithoutASliceAckHoldNothingUp) {
  Traffic traffic(3);
  for (int count = 0; count < 20; ++count) {
    const Operation& cut_short =
        traffic.world.rank(1).receive(traffic.world.rank(0).id(), {.length = mebibyte});
    traffic.world.rank(0).send(traffic.world.rank(1).id(), {.length = mebibyte});
    traffic.world.run_for(1ms + count * 150us);
    traffic.world.rank(count % 2).agent().reset_a_connection();
    ASSERT_TRUE(traffic.world.run_until([&] { return cut_short.succeeded(); }, 4s));
  }
  traffic.world.run_for(2s);
  for (const int receiver : {1, 2}) traffic.send(0, receiver, block / 2);
  EXPECT_LE(traffic.worst_over_bound(), 1);
}

/// Slices that wait for their lanes to be dialled hold the sending port's window, and so delay the
/// blocks for other machines too. Seed 2016229 of `simulate --stops` once found this.
TEST(Deadline, BlocksThatOutwaitedAResetDoNotHoldThePortWhileTheirLanesAreDialled) {
  constexpr std::uint64_t length = 8 * mebibyte;
  Simulated world({.machines = 4,
                   .network = {.latency = 5ms,
                               .bytes_per_microsecond = 100 * gigabit,
                               .socket_bytes = 128 * mebibyte}});
  Process& source = world.rank(0);
  for (const int target : {1, 2, 3}) {
    world.talk(source, world.rank(target));
    source.send(world.rank(target).id(), {.length = length});
  }
  world.run_for(100ms);
  for (const Site site : {1, 2}) world.reset_a_connection(site);
  world.run_for(3s);
  const Operation* receive = nullptr;
  for (const int target : {1, 2, 3}) {
    receive = &world.rank(target).receive(source.id(), {.length = length});
    world.run_for(100us);
  }
  EXPECT_EQ(world.outcome(*receive), Cause::none);
  world.run_for(1s);
}

TEST(Deadline, JitterIsNotTakenForAQueue) {
  for (const Duration latency : {5ms, 10ms}) {
    Traffic traffic(2, 10 * gigabit, latency, latency);
    traffic.world.run_for(10s);
    for (int count = 0; count < 16; ++count) traffic.send(0, 1, block);
    EXPECT_LE(traffic.worst_over_bound(), 1) << latency / 1ms << " ms";
  }
}

TEST(Deadline, ManySendersOfMiddlingMessages) {
  Traffic traffic(17);
  for (int sender = 1; sender <= 16; ++sender) {
    for (int count = 0; count < 64; ++count) traffic.send(sender, 0, 64 * kibibyte);
  }
  traffic.send_halos(1, 0, 500ms);
  EXPECT_LE(traffic.worst_over_bound(), 1);
}

TEST(Deadline, HalosDoNotWaitForTheBytesOfABurst) {
  Traffic traffic(2);
  for (int count = 0; count < 512; ++count) traffic.send(0, 1, 64 * kibibyte);
  traffic.send_halos(0, 1, 300ms);
  EXPECT_LE(traffic.worst_over_bound(), 1);
}

TEST(Deadline, NorOnALongSlowLinkThatIsInUse) {
  Traffic traffic(2, gigabit, 5ms);
  traffic.send(0, 1, 16);
  traffic.world.run_for(50ms);
  for (int count = 0; count < 300; ++count, traffic.world.run_for(1ms))
    traffic.send(0, 1, 64 * kibibyte);
  for (int count = 0; count < 256; ++count) traffic.send(0, 1, 64 * kibibyte);
  traffic.send_halos(0, 1, 100ms);
  EXPECT_LE(traffic.worst_over_bound(), 1);
}

TEST(Deadline, AStreamOfSmallMessagesDoesNotStarveABlock) {
  Traffic traffic(2);
  const Operation& large = traffic.send(0, 1, block);
  for (int count = 0; count < 4000 && !large.done(); ++count) {
    traffic.send(0, 1, 8 * kibibyte);
    traffic.world.run_for(130us);
  }
  EXPECT_TRUE(large.done());
  EXPECT_LE(traffic.worst_over_bound(), 1);
}

TEST(Deadline, WindowsGrowToFillALongLink) {
  Traffic traffic(2, 10 * gigabit, 5ms);
  for (int count = 0; count < 8; ++count) traffic.send(0, 1, block);
  EXPECT_LE(traffic.worst_over_bound(), 1);
  for (int count = 0; count < 1500; ++count) {
    for (int burst = 0; burst < 16; ++burst) traffic.send(0, 1, 8 * kibibyte);
    traffic.world.run_for(250us);
  }
  EXPECT_LE(traffic.worst_over_bound(), 1);
}

TEST(Deadline, ARoundTripThatWasMeasuredDuringASlowStartIsNotBelieved) {
  Traffic traffic(2);
  traffic.world.network.shape.latency = 40ms;
  traffic.world.run_for(20s);
  traffic.world.network.shape.latency = 50us;
  traffic.world.run_for(100ms);
  traffic.send(0, 1, block);
  traffic.send_halos(0, 1, 100ms);
  EXPECT_LE(traffic.worst_over_bound(), 1);
}

TEST(Deadline, ALongLinkThatLookedShortWhileAClockStoodStillIsFilledAgain) {
  for (const Duration phase : {0ms, 2ms, 52ms, 502ms}) {
    Traffic traffic(2, 10 * gigabit, 10ms);
    traffic.send(0, 1, mebibyte);
    traffic.world.run_for(1s + phase);
    // The pause swallows the time of slices, and in some phases that of a challenge.
    traffic.world.rank(1).receive(traffic.world.rank(0).id(), {.length = mebibyte});
    traffic.world.rank(0).send(traffic.world.rank(1).id(), {.length = mebibyte});
    traffic.world.run_for(11ms);
    traffic.world.pause(1, false);
    traffic.world.run_for(1s);
    traffic.world.wake(traffic.world.agent(1));
    traffic.world.run_for(2s);
    traffic.send(0, 1, block);
    traffic.allow_for_first_contact();
    EXPECT_LE(traffic.worst_over_bound(), 1) << phase / 1ms;
  }
}

/// Lets the two agents run in turn, each for 2 ms in every 40, as on a host with far too few cores.
void starve_agents(CheckedWorld& world, Duration span) {
  for (const Instant end = world.now() + span; world.now() < end;) {
    for (const Site site : {0, 1}) {
      world.wake(world.agent(site));
      world.run_for(2ms);
      world.pause(site);
      world.run_for(18ms);
    }
  }
}

TEST(Deadline, WaitingForACoreIsNotTakenForAQueueInTheNetwork) {
  Traffic traffic(2, 100 * gigabit);
  traffic.send(0, 1, block);
  traffic.world.run_for(100ms);
  starve_agents(traffic.world, 1s);
  const Operation& receive = traffic.send(0, 1, block);
  // A window takes 40 ms to come back. Sixteen of 1 MB would not be done in this time.
  starve_agents(traffic.world, 400ms);
  EXPECT_TRUE(receive.succeeded());
}

TEST(Deadline, ALanesDiallingStartsWithTheRequestToWrite) {
  Traffic traffic(2, 10 * gigabit, 10ms);
  Process& target = traffic.world.rank(1);
  Region* region = target.expose(mebibyte).region;
  traffic.send_halos(0, 1, 200ms);
  const Operation& write = traffic.world.rank(0).access(
      target.id(), region, {.mode = wire::AccessMode::write, .length = mebibyte});
  EXPECT_TRUE(traffic.world.run_until([&] { return write.succeeded(); }, 70ms));
}

TEST(Deadline, SilentSendersDoNotHoldTheMachinesWindow) {
  Traffic traffic(6);
  for (int sender = 1; sender <= 4; ++sender) traffic.send(sender, 0, block);
  traffic.world.run_for(100ms);
  for (Site site = 1; site <= 4; ++site) traffic.world.pause(site);
  traffic.world.run_for(100ms);

  const Operation& bystander = traffic.send(5, 0, 4 * mebibyte);
  ASSERT_TRUE(traffic.world.run_until([&] { return bystander.succeeded(); }, 1s));
  EXPECT_LE(bench::in_seconds(bystander.took()), bench::bound_for(4.0 * mebibyte / gigabit / 1e6));
}

}  // namespace
}  // namespace orrery::sim
