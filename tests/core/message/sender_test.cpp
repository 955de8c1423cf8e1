#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

TEST(Sender, AMessageThatDiedWithItsSenderIsNotSkippedForOneInTheQueue) {
  for (std::uint64_t seed = 0; seed < 16; ++seed) {
    Simulated world({.machines = 2, .seed = seed});
    Process& sender = world.rank(0);
    world.talk(sender, world.rank(1));
    const Operation& receive = world.rank(1).receive(sender.id(), {.length = 20'000});
    // The agent gets to both commands before it sees that the memory behind the first is gone.
    world.kill(sender);
    sender.send(world.rank(1).id(), {.length = 20'000, .pooled = false});
    sender.send(world.rank(1).id(), {.length = 8});
    EXPECT_NE(world.outcome(receive), Cause::none);
  }
}

TEST(Sender, BothEndsRememberASmallReadButNoOtherTraffic) {
  Simulated world({.machines = 2});
  Process& owner = world.rank(0);
  Process& reader = world.rank(1);
  Region* region = owner.expose(mebibyte).region;
  world.talk(owner, reader);
  ASSERT_EQ(world.outcome(reader.access(owner.id(), region, {.length = mebibyte})), Cause::none);
  for (Process* end : {&owner, &reader}) EXPECT_EQ(end->agent().engine().accessed_at(), Instant{});
  ASSERT_EQ(world.outcome(reader.access(owner.id(), region, {.length = 256})), Cause::none);
  for (Process* end : {&owner, &reader}) EXPECT_GT(end->agent().engine().accessed_at(), Instant{});
}

TEST(Sender, ASendFromABadBufferFailsWithoutWaitingForItsReceive) {
  Simulated world({.machines = 2});
  const wire::PeerId peer = world.rank(1).id();
  EXPECT_EQ(world.outcome(world.rank(0).send(peer, {.length = 20'000, .unmapped = true})),
            Cause::bad_buffer);
  EXPECT_EQ(world.outcome(world.rank(1).receive(world.rank(0).id(), {})), Cause::message_withdrawn);
  world.talk(world.rank(0), world.rank(1));
}

/// How the next payload goes, once several have waited in the stream for so long.
Protocol protocol_after(Duration wait, Duration latency) {
  Simulated world({.machines = 2, .network = {.latency = latency, .socket_bytes = 16 * mebibyte}});
  Process& sender = world.rank(0);
  Process& receiver = world.rank(1);
  const auto send = [&](int count) -> const Operation& {
    for (int index = 1;; ++index) {
      receiver.receive(sender.id(), {.length = core::eager_limit});
      const Operation& last = sender.send(receiver.id(), {.length = core::eager_limit});
      if (index == count) return last;
    }
  };
  EXPECT_EQ(world.outcome(send(32)), Cause::none);
  world.pause(1);
  const Operation& before = send(5);
  world.run_for(wait);
  const Operation& after = send(1);
  world.wake(world.agent(1));
  EXPECT_EQ(world.outcome(after), Cause::none);
  EXPECT_EQ(before.report.value().protocol, Protocol::eager);
  return after.report.value().protocol;
}

TEST(Sender, PayloadsTakeTheLanesOnceTheStreamIsCloggedThoughItsWindowHasRoom) {
  EXPECT_EQ(protocol_after(4ms, 25us), Protocol::pull);
}

TEST(Sender, OnALongerLinkTheStreamMustBeCloggedForLonger) {
  EXPECT_EQ(protocol_after(8ms, 500us), Protocol::eager);
  EXPECT_EQ(protocol_after(20ms, 500us), Protocol::pull);
}

TEST(Sender, ASendToADeadRankFailsThoughItsAgentHasNotYetHeardOfTheDeath) {
  for (const std::size_t receiver : {1, 2}) {
    Simulated world({.machines = 2, .ranks_per_machine = 2});
    Process& victim = world.rank(receiver);
    world.talk(world.rank(0), victim);
    victim.become(Process::State::dead);
    Operation& send = world.rank(0).send(victim.id(), {});
    world.run_for(100ms);
    victim.agent().notice_death(victim);
    EXPECT_EQ(world.outcome(send), Cause::peer_died);
  }
}

TEST(Sender, AnAbandonedSendDoesNotTellOfADeathBeforeItsReport) {
  Simulated world({.machines = 1, .ranks_per_machine = 2, .loop_time = 0us});
  Process& sender = world.rank(0);
  world.rank(1).become(Process::State::dead);
  Operation& send = sender.send(world.rank(1).id(), {});
  sender.cancel(send, true);
  EXPECT_EQ(world.outcome(send), Cause::cancelled);
}

TEST(Sender, AnEnvelopeWaitsForNoRoomForAPayloadThatStaysBehind) {
  // The payloads stay behind at the sender's wish, or because the receiver has declined them.
  for (const Protocol wish : {Protocol::pipeline, Protocol::pull, Protocol::eager}) {
    Simulated world({.machines = 20,
                     .ranks_per_machine = 2,
                     .settings = {.unexpected_bytes = kibibyte},
                     .network = {.latency = 2us, .bytes_per_microsecond = 125}});
    Process& sender = world.rank(0);
    // The window is left at its smallest, as after congestion.
    world.talk(sender, world.rank(2));
    world.network.shape.latency = 1500us;
    const Message middling{.length = core::eager_limit, .protocol = wish};
    sender.send(world.rank(2).id(), middling);
    world.run_for(50ms);
    for (int count = 0; count < 40; ++count) sender.send(world.rank(2).id(), middling);
    world.run_for(20ms);
    const Operation& halo = world.rank(3).receive(sender.id(), {});
    sender.send(world.rank(3).id(), {});
    EXPECT_EQ(world.outcome(halo, 50ms), Cause::none) << static_cast<int>(wish);
  }
}

}  // namespace
}  // namespace orrery::sim
