#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

/// What is tested happens in a context that the index lists.
class ManyContexts : public testing::Test {
 protected:
  static constexpr Context context{1000};

  ManyContexts() {
    for (Context other{1}; other.value <= core::ContextIndex::most_unlisted; ++other.value)
      receiver.receive(live.id(), {.context = other});
    world.talk(peer, receiver);
  }

  Operation& post(wire::PeerId source) {
    Operation& receive = receiver.receive(source, {.context = context});
    world.run_for(10ms);
    EXPECT_TRUE(receiver.endpoint().queues(context).is_listed);
    return receive;
  }

  Simulated world{{.machines = 2, .ranks_per_machine = 32}};
  Process& receiver = world.rank(0);
  Process& live = world.rank(32);
  Process& peer = world.rank(33);
};

TEST_F(ManyContexts, ALeaveFailsAReceiveThatNamesThePeer) {
  const Operation& receive = post(peer.id());
  peer.leave();
  EXPECT_EQ(world.outcome(receive), Cause::peer_left);
}

TEST_F(ManyContexts, ADeathFailsAWildcardOfTheWholeJob) {
  const Operation& receive = post(wire::any_peer);
  world.kill(peer);
  EXPECT_EQ(world.outcome(receive), Cause::peer_died);
}

TEST_F(ManyContexts, ADeathFailsAWildcardOfItsGroup) {
  receiver.enroll(peer.id(), context);
  const Operation& receive = post(wire::any_peer);
  world.kill(peer);
  EXPECT_EQ(world.outcome(receive), Cause::peer_died);
}

TEST_F(ManyContexts, ADeathFailsAWildcardThatCameBeforeThePeerWasEnrolled) {
  receiver.enroll(live.id(), context);
  const Operation& receive = post(wire::any_peer);
  receiver.enroll(peer.id(), context);
  world.run_for(10ms);
  world.kill(peer);
  EXPECT_EQ(world.outcome(receive), Cause::peer_died);
}

TEST_F(ManyContexts, ADeathSetsAWaitingMessageAside) {
  ASSERT_EQ(world.outcome(peer.send(receiver.id(), {.context = context})), Cause::none);
  world.kill(peer);
  world.run_for(1s);
  EXPECT_EQ(world.outcome(receiver.receive(peer.id(), {.context = context})), Cause::peer_died);
}

TEST_F(ManyContexts, PeersThatHaveComeAndGoneAreForgottenAndNoOthers) {
  const Operation& receive = post(peer.id());
  for (std::size_t rank = 1; rank < 32; ++rank) receiver.cancel(post(world.rank(rank).id()));
  EXPECT_LT(receiver.endpoint().queues(context).listed_under.size(), 24);
  world.kill(peer);
  EXPECT_EQ(world.outcome(receive), Cause::peer_died);
}

}  // namespace
}  // namespace orrery::sim
