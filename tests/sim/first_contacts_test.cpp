// Every machine of a large job turns to every other at once, as in a tree walk.
#include <gtest/gtest.h>

#include "sim/world/world.hpp"

namespace orrery::sim {
namespace {

constexpr std::size_t machines = core::few_machines + 6;
/// This machine is no neighbour of machine 0.
constexpr Site far = 21;

/// The checks of sim/checks know nothing of held packets, so these tests look for themselves.
class FirstContacts : public testing::Test, Observer {
 protected:
  FirstContacts() {
    world_.observers.push_back(this);
    world_.run_for(2s);
  }

  void announced(Process& /*process*/, const wire::PeerReport& /*report*/) override { ++events_; }

  void send_from_all_to_all() {
    for (Site from = 0; from < machines; ++from) {
      for (Site to = 0; to < machines; ++to)
        sends_.push_back(&world_.rank(from).send(world_.rank(to).id(), {}));
    }
  }
  [[nodiscard]] std::size_t successes() const {
    return std::ranges::count_if(sends_, &Operation::succeeded);
  }
  [[nodiscard]] std::uint64_t total(std::uint64_t Traffic::*count) const {
    std::uint64_t sum = 0;
    for (Site site = 0; site < machines; ++site) sum += world_.network.traffic(site).*count;
    return sum;
  }

  World world_{{.machines = machines, .network = {.latency = 1ms, .longest_hold = 0s}}};
  std::vector<const Operation*> sends_;
  std::size_t events_ = 0;
};

TEST_F(FirstContacts, PacketsThatAreHeldForSecondsCostNoMachineAndFewRetries) {
  constexpr std::size_t links = machines * (machines - 1) / 2;
  world_.network.shape.longest_hold = 2100ms;
  send_from_all_to_all();
  world_.run_for(7s);
  EXPECT_EQ(events_, 0);
  EXPECT_EQ(successes(), sends_.size());
  EXPECT_LT(total(&Traffic::dials), 3 * links / 2);
  EXPECT_LT(total(&Traffic::knocks), links);
}

TEST_F(FirstContacts, ALoneOneOutlastsALease) {
  Outage& cut = world_.cut({0}, {far});
  const Operation& send = world_.rank(0).send(world_.rank(far).id(), {});
  world_.run_for(3900ms);
  world_.heal(cut);
  world_.run_for(2s);
  EXPECT_EQ(events_, 0);
  EXPECT_TRUE(send.succeeded());
}

/// The dialler's kernel sees nothing amiss, so only the other end's heartbeat can tell it.
TEST_F(FirstContacts, AConnectionThatIsDeadFromItsHelloOnIsReplaced) {
  const auto dead = std::make_shared<const Socket*>();
  world_.network.drops = [dead](const Socket& socket, const Segment& segment) {
    if (*dead == nullptr && segment.kind == Segment::Kind::hello) *dead = &socket;
    return *dead == &socket;
  };
  const Operation& send = world_.rank(0).send(world_.rank(far).id(), {});
  world_.run_for(2s);
  EXPECT_TRUE(send.succeeded());
}

TEST_F(FirstContacts, ACutOfThePairStillFailsBothEndsInTime) {
  world_.network.shape.longest_hold = 1s;
  world_.cut({0}, {far});
  const Operation& wildcard = world_.rank(far).receive(wire::any_peer, {});
  const Operation& send = world_.rank(0).send(world_.rank(far).id(), {});
  world_.run_for(error_deadline);
  EXPECT_TRUE(send.done() && !send.succeeded());
  EXPECT_TRUE(wildcard.done() && !wildcard.succeeded());
  EXPECT_EQ(events_, 2);
}

/// On such a link, each redial is under way for a tick or more before it is seen to be lost.
TEST_F(FirstContacts, SoDoesAFirewallForTcpAloneOnALongerLink) {
  world_.network.shape.latency = 40ms;
  world_.network.drops = [](const Socket& /*socket*/, const Segment& /*segment*/) { return true; };
  const Operation& there = world_.rank(0).send(world_.rank(far).id(), {});
  const Operation& back = world_.rank(far + 1).send(world_.rank(1).id(), {});
  world_.run_for(error_deadline);
  EXPECT_TRUE(there.done() && !there.succeeded());
  EXPECT_TRUE(back.done() && !back.succeeded());
}

/// Which end dials differs among these pairs, as does whether they have met.
TEST_F(FirstContacts, SoDoesAFilterThatOnlyTheIdleEndCanSee) {
  constexpr Site pairs = 8;
  for (Site near = 0; near < pairs; near += 2)
    world_.rank(near).send(world_.rank(far + near).id(), {});
  world_.run_for(2s);
  world_.network.drops = [](const Socket& socket, const Segment& /*segment*/) {
    return socket.site == far + socket.other->site;
  };
  for (Site near = 0; near < pairs; ++near)
    sends_.push_back(&world_.rank(near).send(world_.rank(far + near).id(), {}));
  world_.run_for(error_deadline);
  EXPECT_TRUE(std::ranges::all_of(sends_, &Operation::done));
  EXPECT_EQ(successes(), 0);
}

TEST_F(FirstContacts, EverybodyStillHearsInTimeOfAMachineThatHasJustCrashed) {
  world_.network.shape.longest_hold = 2s;
  const wire::PeerId victim = world_.rank(far).id();
  world_.crash(far, false);
  world_.run_for(900ms);
  for (Site from = 0; from < machines; ++from) {
    for (Site to = 0; to < machines && from != far; ++to)
      world_.rank(from).send(to == far ? victim : world_.rank(to).id(), {});
  }
  world_.run_for(error_deadline - 900ms);
  EXPECT_EQ(events_, machines - 1);
  world_.run_for(2s);
  EXPECT_EQ(events_, machines - 1);
}

TEST_F(FirstContacts, AMachineThatStallsIsNotSwamped) {
  send_from_all_to_all();
  world_.run_for(2s);
  const std::uint64_t dials = total(&Traffic::dials);
  world_.pause(far);
  send_from_all_to_all();
  world_.run_for(1900ms);
  world_.wake(world_.agent(far));
  world_.run_for(1s);
  EXPECT_EQ(successes(), sends_.size());
  EXPECT_EQ(total(&Traffic::dials), dials);
  EXPECT_LT(total(&Traffic::knocks), machines);
}

/// Every machine links to one that has lost a rank, though each has few links of its own.
TEST_F(FirstContacts, NorIsOneThatHasLostARankAndIsSlowToConnect) {
  world_.kill(world_.rank(far));
  world_.network.drops = [](const Socket& socket, const Segment& /*segment*/) {
    return socket.site == far || socket.other->site == far;
  };
  world_.run_for(1s);
  const std::uint64_t before = world_.network.traffic(far).datagrams;
  world_.run_for(1s);
  EXPECT_LT(world_.network.traffic(far).datagrams - before, 8 * machines);
  EXPECT_LT(total(&Traffic::knocks), 4 * machines);
}

}  // namespace
}  // namespace orrery::sim
