#include "core/simulated.hpp"
#include "wire/contexts.hpp"

namespace orrery::sim {
namespace {

std::uint64_t sent_directly(const Process& process) {
  return process.library().direct().successes();
}

class DirectConnections : public testing::Test {
 protected:
  DirectConnections() {
    for (int count = 0; count < 3; ++count) {
      world.talk(sender, receiver);
      world.run_for(1ms);
    }
  }

  Simulated world{{.machines = 2, .ranks_per_machine = 1, .messages_before_connection = 0}};
  Process& sender = world.rank(0);
  Process& receiver = world.rank(1);
};

TEST_F(DirectConnections, ABusyPairCostsTheAgentsNothing) {
  int commands = 0;
  world.tamper_with_command = [&](Process&, Record&) { ++commands; };
  for (int count = 0; count < 300; ++count) world.talk(sender, receiver);
  world.tamper_with_command = nullptr;
  EXPECT_EQ(commands, 0);
}

TEST_F(DirectConnections, AMessageThatIsStillOnASlowLinkIsNotRepeated) {
  world.network.shape.bytes_per_microsecond = 10;
  const std::uint64_t before = sent_directly(sender);
  const Operation& receive = receiver.receive(sender.id(), {.length = 40 * kibibyte});
  const Operation& send = sender.send(receiver.id(), {.length = 40 * kibibyte});
  ASSERT_TRUE(send.has_gone_directly);
  for (int count = 0; count < 50; ++count) {
    world.run_for(100us);
    sender.library().direct().poll();
  }
  EXPECT_EQ(world.outcome(send), Cause::none);
  EXPECT_TRUE(receive.succeeded());
  EXPECT_EQ(sent_directly(sender), before + 1);
}

TEST_F(DirectConnections, ASynchronousSendThatIsAwaitedCostsTheAgentsNothing) {
  int commands = 0;
  world.tamper_with_command = [&](Process&, Record&) { ++commands; };
  const Operation& receive = receiver.receive(sender.id(), {});
  EXPECT_EQ(world.outcome(sender.send(receiver.id(), {.synchronous = true})), Cause::none);
  EXPECT_TRUE(receive.succeeded());
  world.tamper_with_command = nullptr;
  EXPECT_EQ(commands, 0);
}

TEST_F(DirectConnections, ASynchronousSendWaitsForItsReceiveAndHoldsNothingUp) {
  for (const bool stops : {false, true}) {
    const Operation& send = sender.send(receiver.id(), {.tag = {1}, .synchronous = true});
    ASSERT_TRUE(send.has_gone_directly);
    sender.send(receiver.id(), {.tag = {2}});
    if (stops) world.stop(sender);
    const Operation& later = receiver.receive(sender.id(), {.tag = {2}});
    world.run_for(45ms);
    EXPECT_TRUE(later.succeeded());
    EXPECT_FALSE(send.outcome);
    EXPECT_EQ(world.outcome(receiver.receive(sender.id(), {.tag = {1}})), Cause::none);
    if (stops) world.resume(sender);
    EXPECT_EQ(world.outcome(send), Cause::none);
  }
}

TEST_F(DirectConnections, AReadIsAnsweredByItsOwnerOrElseByTheAgents) {
  const Operation& exposure = receiver.expose(page_bytes, Access::read);
  ASSERT_EQ(world.outcome(exposure), Cause::none);
  const auto read = [&](std::uint64_t offset) {
    return world.outcome(
        sender.access(receiver.id(), exposure.region,
                      {.mode = wire::AccessMode::read, .offset = offset, .length = 64}));
  };
  EXPECT_EQ(read(0), Cause::none);
  EXPECT_EQ(read(page_bytes), Cause::out_of_bounds);
  EXPECT_EQ(read(64), Cause::none);
  EXPECT_EQ(sender.library().pairs().answered_reads, 2);
  world.stop(receiver);
  EXPECT_EQ(read(128), Cause::none);
  world.resume(receiver);
  ASSERT_EQ(world.outcome(receiver.withdraw(*exposure.region)), Cause::none);
  EXPECT_EQ(read(0), Cause::bad_key);
  EXPECT_EQ(sender.library().pairs().answered_reads, 2);
}

TEST_F(DirectConnections, AHaloGoesDirectlyStraightAfterABlock) {
  const std::uint64_t before = sent_directly(sender);
  const Operation& block = sender.send(receiver.id(), {.length = mebibyte, .tag = {1}});
  world.talk(sender, receiver);
  EXPECT_EQ(sent_directly(sender), before + 1);
  EXPECT_FALSE(block.done());
}

TEST_F(DirectConnections, ASendWhoseAcknowledgementIsCutOffIsFenced) {
  EXPECT_EQ(world.outcome(sender.send(receiver.id(), {.tag = {1}})), Cause::none);
  const std::uint64_t taken = receiver.library().status.pair_messages;
  const Operation& send = sender.send(receiver.id(), {.tag = {2}});
  world.run_for(world.network.shape.latency * 3 / 2);
  ASSERT_GT(receiver.library().status.pair_messages, taken);
  Outage& cut = world.cut({0}, {1});
  EXPECT_EQ(world.outcome(send), Cause::peer_unreachable);
  world.heal(cut);
  world.run_for(2s);
  catch_up(receiver);
  EXPECT_EQ(world.outcome(receiver.receive(sender.id(), {.tag = {1}})), Cause::none);
  EXPECT_EQ(world.outcome(receiver.receive(sender.id(), {.tag = {2}, .waits = false})),
            Cause::no_message);
}

TEST_F(DirectConnections, ALongStopFailsNoSendThatHadArrivedBefore) {
  const Operation& send = sender.send(receiver.id(), {});
  ASSERT_TRUE(send.has_gone_directly);
  world.stop(sender);
  world.run_for(6s);
  world.resume(sender);
  EXPECT_EQ(world.outcome(send), Cause::none);
}

TEST_F(DirectConnections, TheAgentFinishesTheSendsOfAStoppedSender) {
  const Operation& send = sender.send(receiver.id(), {});
  ASSERT_TRUE(send.has_gone_directly);
  world.stop(sender);
  world.run_for(40ms);
  ASSERT_TRUE(send.outcome);
  EXPECT_EQ(send.outcome->cause, Cause::none);
  world.resume(sender);
  world.run_for(100ms);
  EXPECT_EQ(world.outcome(receiver.receive(sender.id(), {})), Cause::none);
  EXPECT_EQ(world.outcome(receiver.receive(sender.id(), {.waits = false})), Cause::no_message);
}

TEST_F(DirectConnections, ASnapshotListsASendUntilItIsAcknowledged) {
  world.run_for(20ms);
  const Operation& send = sender.send(receiver.id(), {.length = 24, .tag = {7}});
  ASSERT_TRUE(send.has_gone_directly);
  const wire::Snapshot snapshot = sender.agent().engine().snapshot();
  EXPECT_EQ(snapshot.endpoints[0].operations, 1);
  ASSERT_EQ(snapshot.operations.size(), 1);
  EXPECT_EQ(snapshot.operations[0].peer, receiver.id());
  EXPECT_EQ(snapshot.operations[0].tag, Tag{7});
  EXPECT_EQ(snapshot.operations[0].length, 24);
  EXPECT_EQ(world.outcome(send), Cause::none);
  EXPECT_TRUE(sender.agent().engine().snapshot().operations.empty());
}

TEST_F(DirectConnections, AClosedContextStillFailsItsSends) {
  const Context context{wire::private_contexts};
  receiver.library().execute(wire::CloseContextsCommand{.first = context, .last = context});
  world.observers.clear();
  EXPECT_EQ(world.outcome(sender.send(receiver.id(), {.context = context})), Cause::group_broken);
}

TEST_F(DirectConnections, AnIdleOneIsClosedAndGivesItsShareBack) {
  EXPECT_GT(receiver.endpoint().credit.ring_capacity, 0);
  world.run_for(11s);
  EXPECT_EQ(sender.library().direct().open_sockets(), 0);
  EXPECT_EQ(sender.endpoint().credit.ring_capacity + receiver.endpoint().credit.ring_capacity, 0);
}

TEST(ADeclinedDirectMessage, IsTakenOnceThereIsRoomThoughItsSenderIsStopped) {
  Simulated world{{.machines = 2,
                   .ranks_per_machine = 1,
                   .settings = {.unexpected_bytes = 64 * kibibyte},
                   .messages_before_connection = 0}};
  Process& sender = world.rank(0);
  Process& receiver = world.rank(1);
  while (sent_directly(sender) == 0 && world.now() < Instant{1s}) world.talk(sender, receiver);
  constexpr std::uint64_t length = 5 * kibibyte;
  for (int count = 0; count < 2; ++count)
    ASSERT_TRUE(sender.send(receiver.id(), {.length = length}).has_gone_directly);
  world.stop(sender);
  world.run_for(100ms);
  for (int count = 0; count < 2; ++count)
    EXPECT_EQ(world.outcome(receiver.receive(sender.id(), {.length = length}), 50ms), Cause::none);
  world.resume(sender);
}

TEST(ManyDirectConnections, AnEndpointHasOnlySoMany) {
  Simulated world{{.machines = 2, .ranks_per_machine = 40, .messages_before_connection = 0}};
  for (std::size_t rank = 40; rank < 80; ++rank) world.talk(world.rank(rank), world.rank(0));
  world.run_for(1ms);
  EXPECT_EQ(world.rank(0).library().direct().open_sockets(), wire::direct_limit);
}

}  // namespace
}  // namespace orrery::sim
