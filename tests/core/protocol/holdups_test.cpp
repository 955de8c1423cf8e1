// Memory that is slow to answer, so that the host goes on without its copy.
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

using wire::AccessMode;

constexpr Duration slow = 6s;

/// The parameter is the number of the slow rank's peer: of its own machine, or of the other.
class HeldUp : public testing::TestWithParam<std::size_t> {
 protected:
  HeldUp() {
    // No bound holds for what needs the slow rank.
    std::erase(world.observers, &world.progress);
    world.talk(peer, rank);
    world.talk(rank, peer);
  }

  Region& expose(Process& owner) {
    Operation& exposing = owner.expose(64 * kibibyte);
    EXPECT_EQ(world.outcome(exposing), Cause::none);
    return *exposing.region;
  }
  void hold_up(std::size_t spared = 0) { rank.agent().hold_up(rank, slow, spared); }

  void expect_others_to_be_served() {
    Region& region = expose(bystander);
    EXPECT_EQ(world.outcome(peer.access(bystander.id(), &region, {}), 10ms), Cause::none);
    EXPECT_EQ(world.outcome(peer.send(bystander.id(), {}), 10ms), Cause::none);
  }
  void expect_late_success(const std::vector<const Operation*>& operations) {
    world.run_for(slow / 2);
    for (const Operation* operation : operations) EXPECT_FALSE(operation->done());
    expect_others_to_be_served();
    for (const Operation* operation : operations) EXPECT_EQ(world.outcome(*operation), Cause::none);
  }

  Simulated world{{.machines = 2, .ranks_per_machine = 3}};
  Process& rank = world.rank(0);
  Process& bystander = world.rank(1);
  Process& peer = world.rank(GetParam());
};

TEST_P(HeldUp, AccessesToItWaitAndApplyOnce) {
  Region& region = expose(rank);
  const std::array modes{AccessMode::read, AccessMode::write, AccessMode::fetch_add};
  for (std::size_t spared = 0; spared < 4; ++spared) {
    hold_up(spared);
    std::vector<const Operation*> accesses;
    for (std::size_t index = 0; index < 300; ++index)
      accesses.push_back(&peer.access(rank.id(), &region, {modes[index % 3], 8 * (index % 5)}));
    expect_late_success({accesses.begin() + 2, accesses.end()});
  }
}

TEST_P(HeldUp, ItsWritesWait) {
  Region& region = expose(peer);
  hold_up();
  std::vector<const Operation*> writes;
  for (std::size_t index = 0; index < 100; ++index)
    writes.push_back(&rank.access(peer.id(), &region, {AccessMode::write, 8 * index}));
  expect_late_success(writes);
}

TEST_P(HeldUp, MessagesToAndFromItWaitAndKeepTheirOrder) {
  for (const Protocol protocol : {Protocol::automatic, Protocol::eager, Protocol::pipeline}) {
    for (const bool inward : {true, false}) {
      Process& sender = inward ? peer : rank;
      Process& receiver = inward ? rank : peer;
      hold_up();
      std::vector<const Operation*> receives;
      for (const std::uint64_t length : {12 * kibibyte, 8UL, 20 * kibibyte}) {
        receives.push_back(&receiver.receive(sender.id(), {.length = length}));
        sender.send(receiver.id(), {.length = length, .protocol = protocol});
      }
      expect_late_success({receives.front(), receives.back()});
    }
  }
}

TEST_P(HeldUp, AnEagerSendStillNeedsNoReceive) {
  hold_up();
  expect_late_success(
      {&rank.send(peer.id(), {.length = 12 * kibibyte, .protocol = Protocol::eager})});
}

TEST_P(HeldUp, AWithdrawalWaitsForTheWriteThatIsUnderWay) {
  Region& region = expose(rank);
  hold_up();
  const Operation& write = peer.access(rank.id(), &region, {AccessMode::write});
  world.run_for(10ms);
  expect_late_success({&write, &rank.withdraw(region)});
}

TEST_P(HeldUp, ItsDeathIsNotHeldUp) {
  Region& region = expose(rank);
  hold_up();
  const std::array reads{&peer.access(rank.id(), &region, {}),
                         &peer.access(rank.id(), &region, {})};
  world.run_for(10ms);
  world.kill(rank);
  for (const Operation* read : reads) EXPECT_EQ(world.outcome(*read, 1s), Cause::peer_died);
  world.run_for(slow);
  EXPECT_TRUE(rank.released);
}

INSTANTIATE_TEST_SUITE_P(Holdups, HeldUp, testing::Values(2, 3));

}  // namespace
}  // namespace orrery::sim
