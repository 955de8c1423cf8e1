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
    EXPECT_TRUE(receiver.library().matcher().contexts().at(context).is_listed);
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

TEST_F(ManyContexts, ThoseThatAreIdleAreForgottenAFewAtATime) {
  constexpr std::uint32_t count = 8000;
  const auto contexts = [&] { return receiver.library().matcher().contexts().all().size(); };
  const auto use = [&](std::uint32_t number) {
    return &receiver.receive(peer.id(), {.context = {context.value + number}});
  };
  std::vector<Operation*> receives;
  for (std::uint32_t number = 0; number < count; ++number) receives.push_back(use(number));
  for (Operation* receive : receives) receiver.cancel(*receive);
  receiver.cancel(*use(count));
  EXPECT_GT(contexts(), count / 2);
  for (std::uint32_t number = count; number < 3 * count / 2; ++number)
    receiver.cancel(*use(number));
  EXPECT_LE(contexts(), 2 * core::ContextIndex::most_unlisted);
}

TEST_F(ManyContexts, PeersThatHaveComeAndGoneAreForgottenAndNoOthers) {
  const Operation& receive = post(peer.id());
  for (std::size_t rank = 1; rank < 32; ++rank) receiver.cancel(post(world.rank(rank).id()));
  EXPECT_LT(receiver.library().matcher().contexts().at(context).listed_under.size(), 24);
  world.kill(peer);
  EXPECT_EQ(world.outcome(receive), Cause::peer_died);
}

}  // namespace
}  // namespace orrery::sim
