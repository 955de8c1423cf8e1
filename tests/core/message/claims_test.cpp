// A message that a claim holds, while its sender is lost and comes back.
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

TEST(Claims, DroppingOneIsTheReceiveThatASynchronousSendWaitsFor) {
  Simulated world({.machines = 2});
  Process& receiver = world.rank(0);
  const Operation& send = world.rank(1).send(receiver.id(), {.synchronous = true});
  Operation& claim = receiver.receive(wire::any_peer, {.mode = wire::ReceiveMode::claim});
  ASSERT_EQ(world.outcome(claim), Cause::none);
  EXPECT_EQ(world.outcome(send, 1s), Cause::timed_out);
  receiver.receive_claimed(claim, 0);
  EXPECT_EQ(world.outcome(send), Cause::none);
}

/// The first of two messages is claimed, and the second received. Then a cut loses their sender.
class ClaimAcrossACut : public testing::Test {
 protected:
  ClaimAcrossACut() {
    world.talk(sender, receiver);
    world.run_for(100ms);
    cut = &world.cut({1});
    world.run_for(5s);
  }

  void heal() {
    world.heal(*cut);
    world.run_for(2s);
    catch_up(sender);
    catch_up(receiver);
  }
  Cause look() { return world.outcome(receiver.receive(sender.id(), {.waits = false})); }
  std::uint64_t envelopes() { return world.statistics_of(receiver).waiting_envelopes; }

  Simulated world{{.machines = 2}};
  Process& receiver = world.rank(0);
  Process& sender = world.rank(1);
  Operation& first = sender.send(receiver.id(), {});
  Operation& claim = receiver.receive(sender.id(), {.mode = wire::ReceiveMode::claim});
  Outage* cut = nullptr;
};

TEST_F(ClaimAcrossACut, KeepsItsMessageFromOtherReceives) {
  heal();
  EXPECT_EQ(look(), Cause::no_message);
  EXPECT_EQ(world.outcome(receiver.receive_claimed(claim, 8)), Cause::none);
  EXPECT_EQ(envelopes(), 0);
}

TEST_F(ClaimAcrossACut, FailsWhileTheSenderIsLostAndCanBeTriedAgain) {
  EXPECT_EQ(world.outcome(receiver.try_claimed(claim, 8)), Cause::peer_unreachable);
  heal();
  EXPECT_EQ(world.outcome(receiver.try_claimed(claim, 8)), Cause::none);
  EXPECT_EQ(world.outcome(receiver.receive_claimed(claim, 8)), Cause::bad_argument);
}

TEST_F(ClaimAcrossACut, DiscardsItsMessageIfItIsDroppedMeanwhile) {
  receiver.receive_claimed(claim, 0);
  EXPECT_EQ(envelopes(), 0);
  heal();
  EXPECT_EQ(look(), Cause::no_message);
}

TEST_F(ClaimAcrossACut, LosesItsMessageIfTheSenderIsGivenUp) {
  receiver.acknowledge(receiver.reports.front(), true);
  heal();
  EXPECT_EQ(world.outcome(receiver.receive_claimed(claim, 8)), Cause::peer_unreachable);
  EXPECT_EQ(look(), Cause::no_message);
}

TEST_F(ClaimAcrossACut, LosesItsMessageIfTheSenderHasASuccessor) {
  world.kill(sender);
  world.run_for(100ms);
  world.agent(1).attach({0});
  world.heal(*cut);
  world.run_for(2s);
  catch_up(receiver);
  EXPECT_NE(world.outcome(receiver.receive_claimed(claim, 8)), Cause::none);
  EXPECT_EQ(envelopes(), 0);
}

TEST(Claim, WhoseFetchMeetsALossRepeatsThatAndBlamesNoArgument) {
  Simulated world({.machines = 2});
  Process& receiver = world.rank(0);
  Process& sender = world.rank(1);
  sender.send(receiver.id(), {.protocol = Protocol::pipeline});
  Operation& claim = receiver.receive(sender.id(), {.mode = wire::ReceiveMode::claim});
  ASSERT_EQ(world.outcome(claim), Cause::none);
  world.crash(1, false);
  EXPECT_EQ(world.outcome(receiver.try_claimed(claim, 8)), Cause::peer_unreachable);
  EXPECT_EQ(world.outcome(receiver.try_claimed(claim, 8)), Cause::peer_unreachable);
}

/// The leave is heard, but the answer to the fetch is cut off.
TEST(Claim, WhoseFetchMeetsTheLossOfALeaversMachineSaysThatThePeerHasLeft) {
  Simulated world({.machines = 2});
  Process& receiver = world.rank(0);
  Process& sender = world.rank(1);
  sender.send(receiver.id(), {.protocol = Protocol::pipeline});
  Operation& claim = receiver.receive(sender.id(), {.mode = wire::ReceiveMode::claim});
  ASSERT_EQ(world.outcome(claim), Cause::none);
  world.network.shape.latency = 10ms;
  sender.leave();
  world.run_for(8ms);
  const Operation& fetch = receiver.try_claimed(claim, 8);
  world.run_for(8ms);
  world.cut({1});
  ASSERT_EQ(world.outcome(fetch), Cause::peer_unreachable);
  ASSERT_TRUE(receiver.reports.empty());
  EXPECT_EQ(world.outcome(receiver.try_claimed(claim, 8)), Cause::peer_left);
}

}  // namespace
}  // namespace orrery::sim
