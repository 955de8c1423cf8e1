// Accesses from afar wait at a target that is held up, and don't cost a round trip each.
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

using wire::AccessMode;

class FarAccesses : public testing::Test {
 protected:
  static constexpr Duration round_trip = 100ms;

  FarAccesses() {
    world.meets = {late_transfers_in_holdups};
    world.talk(origin, owner);
    world.talk(world.rank(2), owner);
    Operation& exposing = owner.expose(64 * kibibyte);
    EXPECT_EQ(world.outcome(exposing), Cause::none);
    region = exposing.region;
    world.run_for(1s);
  }

  void post(Process& process, std::size_t count) {
    const std::array modes{AccessMode::read, AccessMode::fetch_add, AccessMode::write};
    for (std::size_t index = 0; index < count; ++index) {
      accesses.push_back(
          &process.access(owner.id(), region, {modes[index % 3], 8 * accesses.size()}));
    }
  }
  bool all_succeed_within(Duration limit) {
    return world.run_until([&] { return std::ranges::all_of(accesses, &Operation::succeeded); },
                           limit);
  }
  /// The first is stuck, and the others wait behind it, acknowledged.
  void post_into_holdup(Duration length) {
    owner.agent().hold_up(owner, length);
    post(origin, 9);
    world.run_for(2 * round_trip);
  }
  /// Whether any but the first has stored something.
  bool have_waiters_landed() {
    std::vector<std::byte> bytes(8 * 8);
    EXPECT_TRUE(owner.read(region->memory.address + 8, bytes));
    if (first_seen.empty()) first_seen = bytes;
    return bytes != first_seen;
  }

  Simulated world{{.machines = 3, .network = {.latency = round_trip / 2}}};
  Process& owner = world.rank(0);
  Process& origin = world.rank(1);
  Region* region = nullptr;
  std::vector<const Operation*> accesses;
  std::vector<std::byte> first_seen;
};

TEST_F(FarAccesses, SlowPagesCostNoRoundTripEach) {
  owner.agent().slow_down(owner, 4ms, 300);
  post(origin, 300);
  EXPECT_TRUE(all_succeed_within(300 * 4ms + 3 * round_trip));
}

TEST_F(FarAccesses, TwoOriginsTakeTurns) {
  owner.agent().slow_down(owner, 4ms, 400);
  post(origin, 300);
  world.run_for(20ms);
  const auto of_first = std::exchange(accesses, {});
  post(world.rank(2), 50);
  EXPECT_TRUE(all_succeed_within(2 * 50 * 4ms + 2 * round_trip));
  accesses = of_first;
  EXPECT_TRUE(all_succeed_within(300 * 4ms));
}

TEST_F(FarAccesses, ThoseThatFindNoRoomComeAgain) {
  owner.agent().slow_down(owner, 4ms, 3000);
  post(origin, 3000);
  EXPECT_TRUE(all_succeed_within(3000 * 4ms + 5 * round_trip));
}

TEST_F(FarAccesses, ThoseRefusedAfterTheirAcknowledgementComeAgain) {
  post_into_holdup(4s);
  world.kill(world.rank(2));
  EXPECT_FALSE(have_waiters_landed());
  EXPECT_TRUE(all_succeed_within(5s));
  EXPECT_TRUE(have_waiters_landed());
}

/// The page comes in a cut, which keeps the news of the death from the target's machine.
TEST_F(FarAccesses, NoneLandsAfterTheAddressOfItsOriginsSuccessor) {
  post_into_holdup(600ms);
  have_waiters_landed();
  Outage& cut = world.cut({1});
  world.kill(origin);
  world.run_for(10ms);
  ASSERT_EQ(world.outcome(owner.resolve(*world.agent(1).attach({0}))), Cause::none);
  world.run_for(1s);
  EXPECT_FALSE(have_waiters_landed());
  world.heal(cut);
  world.run_for(5s);
  EXPECT_FALSE(have_waiters_landed());
}

/// None of those that wait takes effect, though the origin is back before the page has come.
class FarAccessesAndFaults : public FarAccesses {
 protected:
  FarAccessesAndFaults() {
    post_into_holdup(12s);
    have_waiters_landed();
  }
  void TearDown() override {
    world.run_for(15s);
    EXPECT_TRUE(std::ranges::all_of(accesses, &Operation::done) || !origin.present());
    EXPECT_FALSE(have_waiters_landed());
  }
};

TEST_F(FarAccessesAndFaults, TheOriginDies) {
  world.kill(origin);
}

TEST_F(FarAccessesAndFaults, TheOriginLeaves) {
  origin.leave();
}

TEST_F(FarAccessesAndFaults, TheOriginIsStopped) {
  world.stop(origin);
  world.run_for(7s);
  world.resume(origin);
}

TEST_F(FarAccessesAndFaults, TheOriginsMachineIsPaused) {
  world.pause(1);
  world.run_for(7s);
  world.wake(origin.agent());
}

TEST_F(FarAccessesAndFaults, TheTargetIsStopped) {
  world.stop(owner);
  world.run_for(7s);
  world.resume(owner);
}

}  // namespace
}  // namespace orrery::sim
