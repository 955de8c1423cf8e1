// A leaver whose flush waits for a receive.
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

/// The parameter is the number of the leaver's peer: of its own machine, or of the other.
class LastSend : public testing::TestWithParam<std::size_t> {
 protected:
  void begin_leave() {
    leaver.stop_receiving();
    leaver.begin_flush(true);
  }

  Simulated world{{.machines = 2, .ranks_per_machine = 2}};
  Process& leaver = world.rank(0);
  Process& peer = world.rank(GetParam());
};

TEST_P(LastSend, FailsTheReceivesThatCannotMatchAndLeavesItsMessagesReceivable) {
  const Operation& waiting = peer.receive(leaver.id(), {.tag = {1}});
  const Operation& wildcard = peer.receive(wire::any_peer, {.tag = {1}});
  const Operation& send = leaver.send(peer.id(), {.protocol = Protocol::pull});
  begin_leave();
  EXPECT_EQ(world.outcome(waiting), Cause::peer_left);
  EXPECT_EQ(world.outcome(world.rank(3).receive(leaver.id(), {})), Cause::peer_left);
  EXPECT_FALSE(wildcard.done());
  EXPECT_EQ(world.outcome(peer.receive(leaver.id(), {})), Cause::none);
  EXPECT_EQ(world.outcome(send), Cause::none);
  EXPECT_EQ(world.outcome(leaver.leave()), Cause::none);
}

TEST_P(LastSend, IsToldBehindTheMessagesThatWaitForTheLink) {
  world.talk(leaver, peer);
  const Operation& receive = peer.receive(leaver.id(), {.tag = {1}});
  Outage& cut = world.cut({0});
  for (int count = 0; count < 5000; ++count) leaver.send(peer.id(), {});
  leaver.send(peer.id(), {.tag = {1}});
  begin_leave();
  world.run_for(200ms);
  world.heal(cut);
  EXPECT_EQ(world.outcome(receive), Cause::none);
  EXPECT_EQ(world.outcome(peer.receive(leaver.id(), {.tag = {1}})), Cause::peer_left);
}

INSTANTIATE_TEST_SUITE_P(Leaving, LastSend, testing::Values(1, 2));

}  // namespace
}  // namespace orrery::sim
