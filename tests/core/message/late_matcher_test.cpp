// A rank whose matcher is behind its agent, or lies to it. Here it is behind because it is stopped
// for a moment.
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

constexpr Message block{.length = mebibyte};

class LateMatcher : public testing::Test {
 protected:
  explicit LateMatcher(const Settings& settings = {})
      : world({.machines = 2, .ranks_per_machine = 2, .settings = settings}) {
    world.talk(sender, receiver);
  }

  Simulated world;
  Process& receiver = world.rank(0);
  Process& neighbour = world.rank(1);
  Process& sender = world.rank(2);
};

TEST_F(LateMatcher, SmallSendsToAStoppedRankSucceedAndOthersWait) {
  const Operation& receive = receiver.receive(sender.id(), {.length = block.length});
  world.stop(receiver);
  const Operation& large = sender.send(receiver.id(), block);
  EXPECT_EQ(world.outcome(sender.send(receiver.id(), {}), 10ms), Cause::none);
  const Message unpooled{.length = 4 * kibibyte, .pooled = false};
  EXPECT_EQ(world.outcome(sender.send(receiver.id(), unpooled), 10ms), Cause::none);
  world.run_for(1s);
  EXPECT_FALSE(large.done());
  world.resume(receiver);
  EXPECT_EQ(world.outcome(large, 20ms), Cause::none);
  EXPECT_EQ(world.outcome(receive), Cause::none);
}

TEST_F(LateMatcher, AMatchThatTheSendersDeathHasOvertakenFetchesNothing) {
  const Operation& receive = receiver.receive(sender.id(), {.length = block.length});
  world.stop(receiver);
  sender.send(receiver.id(), block);
  world.run_for(10ms);
  world.kill(sender);
  world.run_for(10ms);
  world.resume(receiver);
  EXPECT_EQ(world.outcome(receive, 1ms), Cause::peer_died);
  EXPECT_EQ(receiver.agent().slices_asked_for(), 0);
}

TEST_F(LateMatcher, SendersAreHeldOnceItHasTooMuchToRead) {
  world.stop(receiver);
  const Operation* last = nullptr;
  for (std::uint64_t count = 0; count < core::Admission::unread_limit; ++count)
    last = &sender.send(receiver.id(), {.length = 0});
  const Operation& held = sender.send(receiver.id(), {.length = 0});
  ASSERT_EQ(world.outcome(*last, 1s), Cause::none);
  EXPECT_EQ(world.outcome(held, 200ms), Cause::timed_out);
  world.resume(receiver);
  EXPECT_EQ(world.outcome(held, 5ms), Cause::none);
}

TEST_F(LateMatcher, SoTheyAreWhileItLacksMemoryUnlessAReceiveWaits) {
  receiver.library().status.lacks_memory = 1;
  world.run_for(100ms);
  const Operation& held = sender.send(receiver.id(), {.tag = {1}});
  EXPECT_EQ(world.outcome(held, 200ms), Cause::timed_out);
  world.talk(sender, receiver);
  receiver.library().status.lacks_memory = 0;
  EXPECT_EQ(world.outcome(held, 100ms), Cause::none);
}

TEST_F(LateMatcher, TheFirstProbeOfAPeerThatHasLeftSaysSo) {
  ASSERT_EQ(world.outcome(neighbour.leave()), Cause::none);
  const Wanted probe{.mode = wire::ReceiveMode::peek, .waits = false};
  EXPECT_EQ(world.outcome(receiver.receive(neighbour.id(), probe)), Cause::peer_left);
}

TEST_F(LateMatcher, TheUsualPathsSendTheAgentNothing) {
  std::size_t commands = 0;
  world.tamper_with_command = [&](Process& process, Record&) {
    commands += &process == &receiver ? 1 : 0;
  };
  for (const wire::PeerId source : {sender.id(), wire::any_peer}) {
    EXPECT_TRUE(receiver.receive(source, {.waits = false}).ended_with(Cause::no_message));
    const Operation& early = receiver.receive(source, {});
    for (int count = 0; count < 2; ++count)
      ASSERT_EQ(world.outcome(sender.send(receiver.id(), {})), Cause::none);
    EXPECT_TRUE(early.succeeded());
    EXPECT_TRUE(receiver.receive(source, {}).succeeded());
  }
  world.tamper_with_command = nullptr;
  EXPECT_EQ(commands, 0);
}

TEST_F(LateMatcher, ANeighbourCannotEndASendWithItsTicket) {
  wire::Ticket ticket;
  world.tamper_with_report = [&](Process&, const Record& record) {
    ByteView bytes = record;
    if (const auto arrival = take<wire::Arrival>(bytes)) ticket = arrival->ticket;
  };
  const Operation& send = sender.send(receiver.id(), block);
  world.run_for(10ms);
  world.tamper_with_report = nullptr;
  const wire::ReleaseCommand release{.cause = Cause::cancelled, .ticket = ticket};
  ASSERT_EQ(ticket.source, sender.id());
  neighbour.library().submit(bytes_of(release));
  EXPECT_EQ(world.outcome(send, 100ms), Cause::timed_out);
  receiver.receive(sender.id(), {.length = block.length});
  EXPECT_EQ(world.outcome(send), Cause::none);
}

class SmallBudgets : public LateMatcher {
 protected:
  SmallBudgets() : LateMatcher({.unexpected_bytes = 16 * kibibyte, .envelope_limit = 64}) {}
};

TEST_F(SmallBudgets, PayloadsOnTheirWayToReceivesMakeNoOtherSendWaitForOne) {
  constexpr std::uint64_t length = 4 * kibibyte;
  for (int count = 0; count < 8; ++count) receiver.receive(sender.id(), {.length = length});
  world.stop(receiver);
  for (int count = 0; count < 8; ++count) sender.send(receiver.id(), {.length = length});
  const Operation& declined = sender.send(receiver.id(), {.length = length, .tag = {1}});
  world.run_for(10ms);
  const Operation& bare = sender.send(receiver.id(), {.length = length, .tag = {1}});
  ASSERT_EQ(world.outcome(declined, 500ms), Cause::timed_out);
  world.resume(receiver);
  EXPECT_EQ(world.outcome(declined, 100ms), Cause::none);
  EXPECT_EQ(world.outcome(bare, 100ms), Cause::none);
}

TEST_F(SmallBudgets, APickThatComesBackAfterItsSenderHasGoneStrandsNoOther) {
  Process& other = world.rank(3);
  const Operation* last = nullptr;
  for (int count = 0; count < 100; ++count) last = &other.send(receiver.id(), {});
  sender.send(receiver.id(), {.tag = {1}});
  world.run_for(100ms);
  receiver.receive(sender.id(), {.tag = {1}, .mode = wire::ReceiveMode::peek});
  world.stop(receiver);
  world.run_for(100ms);
  world.kill(sender);
  world.resume(receiver);
  for (int count = 0; count < 60; ++count) receiver.receive(other.id(), {});
  EXPECT_EQ(world.outcome(*last, 200ms), Cause::none);
}

/// The pick has ended with its sender, and its line with it, by the time that the verdict comes.
TEST(LateVerdict, LeavesTheNextLineOfThatMachineItsSearches) {
  Simulated world({.machines = 2,
                   .ranks_per_machine = 2,
                   .settings = {.envelope_limit = 16},
                   .network = {.latency = 5ms}});
  Process& receiver = world.rank(0);
  wire::VerdictCommand verdict;
  world.tamper_with_report = [&](Process&, const Record& record) {
    ByteView bytes = record;
    if (const auto arrival = take<wire::Arrival>(bytes)) verdict.ticket = arrival->ticket;
  };
  Operation& ended = world.rank(2).send(receiver.id(), block);
  world.run_for(200ms);
  world.tamper_with_report = nullptr;
  world.rank(2).cancel(ended, true);
  for (int count = 0; count < 20; ++count) world.rank(1).send(receiver.id(), {});
  const Operation& receive = receiver.receive(world.rank(3).id(), {});
  world.run_for(100ms);
  receiver.library().submit(bytes_of(verdict));
  world.run_for(100ms);
  world.rank(3).send(receiver.id(), {});
  EXPECT_EQ(world.outcome(receive, 30ms), Cause::none);
}

TEST(WithheldLoss, FailsNoWildcardOnceTheLossBeforeItIsAcknowledged) {
  Simulated world({.machines = 2});
  Process& target = world.rank(0);
  const Operation& exposing = target.expose(page_bytes);
  world.kill(world.rank(1));
  world.run_for(1s);
  Process& writer = *world.agent(1).attach({0});
  world.run_for(1s);
  target.agent().hold_up(target, 1s);
  writer.access(target.id(), exposing.region, {wire::AccessMode::write});
  world.run_for(100ms);
  world.kill(writer);
  world.run_for(100ms);
  catch_up(target);
  const Operation& wildcard = target.receive(wire::any_peer, {});
  EXPECT_EQ(world.outcome(wildcard, 500ms), Cause::timed_out);
  EXPECT_EQ(world.outcome(wildcard), Cause::peer_died);
}

TEST(LyingMatcher, GetsNoMoreOfTheCapThanAFloodWould) {
  World world({.machines = 2, .ranks_per_machine = 2, .settings = {.envelope_limit = 1024}});
  world.rank(0).library().status.envelopes_freed = -std::uint64_t{1'000'000};
  world.run_for(1s);
  const Operation& send = world.rank(2).send(world.rank(1).id(), {});
  EXPECT_TRUE(world.run_until([&] { return send.succeeded(); }, 100ms));
}

}  // namespace
}  // namespace orrery::sim
