// Faults at each moment of one large transfer. The world's own checks are most of the test.
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

constexpr NetworkShape gigabit{.bytes_per_microsecond = 125, .socket_bytes = 64 * kibibyte};

/// A send that is large enough for its pages to be lent, and takes 8.4 ms on the wire.
struct LentSend {
  explicit LentSend(Duration head_start) {
    world.talk(sender, receiver);
    receive = &receiver.receive(sender.id(), {.length = mebibyte});
    send = &sender.send(receiver.id(), {.length = mebibyte, .protocol = Protocol::pull});
    world.run_for(head_start);
  }

  Simulated world{{.network = gigabit}};
  Process& sender = world.rank(0);
  Process& receiver = world.rank(1);
  Operation* send = nullptr;
  Operation* receive = nullptr;
};

TEST(Lending, AnAbandonedSendEndsOnlyWhenItsPagesAreOffTheWire) {
  for (Duration moment = 1ms; moment < 10ms; moment += 100us) {
    LentSend lent(moment);
    lent.sender.cancel(*lent.send, true);
    EXPECT_NE(lent.world.outcome(*lent.send), Cause::timed_out);
    EXPECT_NE(lent.world.outcome(*lent.receive), Cause::timed_out);
  }
}

/// The window was sized for a fast link. The queue stays short, so the control stream is well.
TEST(Lending, SlicesOnASlowLaneDoNotHoldBackTheErrorForALostPeer) {
  constexpr std::uint64_t length = longest_payload;
  for (const bool stops : {false, true}) {
    for (const bool loses_sender : {false, true}) {
      Simulated world({.network = {.latency = 2ms, .segment_bytes = 4 * kibibyte}});
      Process& sender = world.rank(0);
      Process& receiver = world.rank(1);
      const auto start_transfer = [&] {
        return std::array{
            &sender.send(receiver.id(), {.length = length, .protocol = Protocol::pull}),
            &receiver.receive(sender.id(), {.length = length})};
      };
      ASSERT_EQ(world.outcome(*start_transfer()[0]), Cause::none);
      world.network.shape.bytes_per_microsecond = 1;
      world.network.shape.socket_bytes = 4 * kibibyte;
      const Operation& survivors = *start_transfer()[loses_sender ? 1 : 0];
      world.run_for(50ms);
      Process& victim = loses_sender ? sender : receiver;
      stops ? world.stop(victim) : world.kill(victim);
      EXPECT_EQ(world.outcome(survivors), stops ? Cause::peer_stopped : Cause::peer_died)
          << stops << loses_sender;
    }
  }
}

/// Such a peer is not evicted. The parameters are the kind of transfer, and whether its origin
/// stops.
class SlowLaneAndShortStop : public testing::TestWithParam<std::tuple<std::string, bool>> {
 protected:
  static constexpr std::uint64_t length = longest_payload;

  std::vector<const Operation*> start_transfer(Region* region) {
    const std::string& kind = std::get<0>(GetParam());
    if (kind == "read" || kind == "write") {
      const auto mode = kind == "read" ? wire::AccessMode::read : wire::AccessMode::write;
      return {&origin.access(target.id(), region, {mode, 0, length})};
    }
    const Protocol protocol = kind == "pull" ? Protocol::pull : Protocol::pipeline;
    return {&origin.send(target.id(), {.length = length, .protocol = protocol}),
            &target.receive(origin.id(), {.length = length})};
  }

  Simulated world{{.network = {.latency = 2ms, .segment_bytes = 4 * kibibyte}}};
  Process& origin = world.rank(0);
  Process& target = world.rank(1);
};

TEST_P(SlowLaneAndShortStop, BothEndsGetTheirErrorsInTime) {
  const Operation& exposing = target.expose(length);
  ASSERT_EQ(world.outcome(exposing), Cause::none);
  ASSERT_EQ(world.outcome(*start_transfer(exposing.region)[0]), Cause::none);
  world.network.shape.bytes_per_microsecond = 1;
  world.network.shape.socket_bytes = 4 * kibibyte;
  const auto operations = start_transfer(exposing.region);
  world.run_for(50ms);
  Process& victim = std::get<1>(GetParam()) ? origin : target;
  world.stop(victim);
  world.run_for(3900ms);
  world.resume(victim);
  world.run_for(1100ms);
  for (const Operation* operation : operations) {
    EXPECT_EQ(world.outcome(*operation, 0s),
              operation->owner == &victim ? Cause::self_stopped : Cause::peer_stopped);
  }
}

INSTANTIATE_TEST_SUITE_P(Lending, SlowLaneAndShortStop,
                         testing::Combine(testing::Values("pull", "pipeline", "read", "write"),
                                          testing::Bool()));

/// The receiver can't tell that it was paused, and hears nothing more, as the last piece lands.
TEST(Lending, PagesReusedAfterTheSenderGaveUpAreNeverDelivered) {
  for (Duration moment = 7ms; moment < 10ms; moment += 50us) {
    LentSend lent(moment);
    lent.world.pause(1, false);
    lent.world.run_for(10ms);
    lent.world.cut({0});
    lent.world.run_for(6s);
    EXPECT_TRUE(lent.send->done());
    lent.world.wake(lent.world.agent(1));
    EXPECT_NE(lent.world.outcome(*lent.receive), Cause::timed_out);
  }
}

/// The fetches are repeated on the new connection, though the receiver has stopped expecting them.
TEST(Lending, NothingIsLentToAFetchFromBeforeAReset) {
  for (Duration moment = 10us; moment < 9ms; moment += moment / 8) {
    LentSend lent(moment);
    Outage& cut = lent.world.cut({0});
    lent.world.run_for(10ms);
    lent.world.reset_a_connection(1);
    lent.receiver.leave();
    lent.world.heal(cut);
    EXPECT_NE(lent.world.outcome(*lent.send), Cause::timed_out);
    lent.world.run_for(100ms);
  }
}

/// How many slices each of that many messages takes, on a fast link with a wide open window.
std::uint64_t slices_for_each_of(int messages, std::uint64_t length = 8 * mebibyte) {
  Simulated world({.network = {.bytes_per_microsecond = 12'500, .socket_bytes = 4 * mebibyte}});
  Process& sender = world.rank(0);
  Process& receiver = world.rank(1);
  const auto exchange = [&](int count) {
    const std::uint64_t before = world.agent(1).slices_asked_for();
    std::vector<const Operation*> receives(count);
    for (int index = 0; index < count; ++index) {
      sender.send(receiver.id(), {.length = length, .protocol = Protocol::pull});
    }
    world.run_for(1ms);
    for (auto& receive : receives) receive = &receiver.receive(sender.id(), {.length = length});
    for (const Operation* receive : receives) EXPECT_EQ(world.outcome(*receive), Cause::none);
    return (world.agent(1).slices_asked_for() - before) / count;
  };
  exchange(4);
  return exchange(messages);
}

TEST(Puller, ALoneBlockIsSpreadOverTheLanes) {
  EXPECT_EQ(slices_for_each_of(1), 16);
  EXPECT_LE(slices_for_each_of(4), 8);
}

TEST(Puller, OnlyALoneBlockGetsFinerTowardsItsEnd) {
  EXPECT_EQ(slices_for_each_of(1, 16 * mebibyte), 8 + 16);
  EXPECT_LE(slices_for_each_of(2, 16 * mebibyte), 10);
}

/// The reset can come after a slice has been stored, and before the core has heard of that.
TEST(Puller, AResetMakesNoByteOfAWriteLandTwice) {
  for (Duration moment = 500us; moment < 3ms; moment += 10us) {
    Simulated world({.network = gigabit, .loop_time = 200us, .seed = std::uint64_t(moment / 1us)});
    const Operation& exposure = world.rank(0).expose(256 * kibibyte);
    world.talk(world.rank(0), world.rank(1));
    const Operation& write =
        world.rank(1).access(world.rank(0).id(), exposure.region,
                             {.mode = wire::AccessMode::write, .length = 256 * kibibyte});
    world.run_for(moment);
    world.reset_a_connection(0);
    EXPECT_EQ(world.outcome(write), Cause::none);
  }
}

/// No news of a death follows the news that a rank has left.
TEST(Puller, AReadEndsIfItsSourceIsKilledWhileLeaving) {
  for (Duration moment = 1ms; moment < 9ms; moment += 250us) {
    Simulated world({.network = gigabit});
    Process& owner = world.rank(0);
    Process& reader = world.rank(1);
    const Operation& exposure = owner.expose(mebibyte);
    world.talk(owner, reader);
    const Operation& read = reader.access(owner.id(), exposure.region, {.length = mebibyte});
    world.run_for(moment);
    owner.leave();
    world.run_for(10us);
    if (owner.state == Process::State::leaving) world.kill(owner);
    EXPECT_NE(world.outcome(read), Cause::timed_out);
  }
}

/// Its agent finds the memory gone first, and the command to leave only afterwards.
TEST(Puller, AReadEndsIfItsSourceIsKilledWithItsLeavingStillUnread) {
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Simulated world({.network = gigabit, .seed = seed});
    Process& owner = world.rank(0);
    Process& reader = world.rank(1);
    const Operation& exposure = owner.expose(mebibyte);
    world.talk(owner, reader);
    const Operation& read = reader.access(owner.id(), exposure.region, {.length = mebibyte});
    world.run_for(world.random().between(1ms, 9ms));
    world.pause(0);
    world.run_for(1ms);
    owner.leave();
    world.kill(owner);
    world.wake(world.agent(0));
    EXPECT_NE(world.outcome(read), Cause::timed_out);
  }
}

/// Blocks keep a queue at the port, so a stream whose socket is small carries little. The small
/// message needs that stream for its payload, or else for its fetch and its finish. The others are
/// longer in coming than their bound allows, so this world has no checks.
void fetch_behind_others(std::uint64_t length, bool same_way) {
  SCOPED_TRACE(fmt::format("behind messages of {} B, the same way {}", length, same_way));
  World world(
      {.machines = 5,
       .network = {.latency = 2us, .bytes_per_microsecond = 125, .socket_bytes = 16 * kibibyte}});
  Process& busy = world.rank(0);
  Process& partner = world.rank(1);
  Process& sender = same_way ? busy : partner;
  Process& receiver = same_way ? partner : busy;
  const Operation& small =
      sender.send(receiver.id(), {.length = kibibyte, .tag = {1}, .protocol = Protocol::pipeline});
  for (std::uint64_t sent = 0; sent < mebibyte; sent += length)
    busy.send(partner.id(), {.length = length, .protocol = Protocol::pipeline});
  for (std::size_t rank = 2; rank < 5; ++rank)
    busy.send(world.rank(rank).id(), {.length = 8 * mebibyte});
  world.run_for(1s);
  for (std::size_t rank = 2; rank < 5; ++rank)
    world.rank(rank).receive(busy.id(), {.length = 8 * mebibyte});
  world.run_for(20ms);
  for (std::uint64_t posted = 0; posted < mebibyte; posted += length)
    partner.receive(busy.id(), {.length = length});
  world.run_for(100us);
  receiver.receive(sender.id(), {.length = kibibyte, .tag = {1}});
  world.run_for(40ms);
  EXPECT_TRUE(small.succeeded());
  world.run_for(1s);
  EXPECT_TRUE(std::ranges::all_of(world.history, &Operation::succeeded));
}

TEST(FetchesInTheStream, ASmallOneDoesNotWaitForAllTheAnswersToOthers) {
  for (const bool same_way : {false, true}) {
    fetch_behind_others(8 * kibibyte, same_way);
    fetch_behind_others(core::eager_limit, same_way);
  }
}

/// Whether such a message takes a round trip longer than one that is pipelined, and so never lent.
bool is_confirmed(std::uint64_t length, Duration latency) {
  const auto end_with = [&](Protocol protocol) {
    Simulated world({.network = {.latency = latency}});
    Process& sender = world.rank(0);
    Process& receiver = world.rank(1);
    world.talk(sender, receiver);
    world.run_for(1s);
    const Operation& receive = receiver.receive(sender.id(), {.length = length});
    sender.send(receiver.id(), {.length = length, .protocol = protocol});
    EXPECT_EQ(world.outcome(receive), Cause::none);
    return world.timeline.now();
  };
  return end_with(Protocol::pull) - end_with(Protocol::pipeline) > latency;
}

TEST(Confirmation, OnlyLongMessagesAreLent) {
  EXPECT_FALSE(is_confirmed(512 * kibibyte, 200us));
  EXPECT_TRUE(is_confirmed(mebibyte, 800us));
}

/// A write from the send pool still goes eagerly, as it needs no copy from the rank.
TEST(LocalAccesses, BytesCopiedFromARankDoNotPassThroughTheStream) {
  Simulated world({.machines = 1, .ranks_per_machine = 2});
  Process& origin = world.rank(0);
  Process& owner = world.rank(1);
  Operation& exposing = owner.expose(32 * kibibyte);
  ASSERT_EQ(world.outcome(exposing), Cause::none);
  const core::Stream& stream = origin.agent().engine().directory().self().link.stream;
  for (const auto mode : {wire::AccessMode::write, wire::AccessMode::read}) {
    const std::uint64_t before = stream.end();
    EXPECT_EQ(
        world.outcome(origin.access(owner.id(), exposing.region,
                                    {.mode = mode, .length = 32 * kibibyte, .pooled = false})),
        Cause::none);
    EXPECT_LT(stream.end() - before, kibibyte);
  }
}

/// The machines are no neighbours, so the ping that is lost is their first.
TEST(Confirmation, IsNotOwedOnALongLinkWhoseRoundTripIsUnknown) {
  Simulated world({.machines = 24, .network = {.latency = 5ms}});
  world.run_for(1s);
  Process& sender = world.rank(11);
  Process& receiver = world.rank(21);
  world.network.shape.loss = 100;
  world.talk(receiver, sender);
  const Operation& send = sender.send(receiver.id(), {.length = mebibyte});
  receiver.receive(sender.id(), {.length = mebibyte});
  world.run_for(6ms);
  world.network.shape.loss = 0;
  // A confirmation would add a round trip to the 75 ms that it takes.
  EXPECT_EQ(world.outcome(send, 80ms), Cause::none);
}

}  // namespace
}  // namespace orrery::sim
