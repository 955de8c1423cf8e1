#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

TEST(Holding, AWaitingReceiveDoesNotBringTheFloodBackAtEveryTick) {
  constexpr std::uint64_t halo_bytes = 1000;
  Simulated world({.machines = 3, .settings = {.envelope_limit = 64}});
  Process& receiver = world.rank(0);
  std::vector<const Operation*> sends(1000);
  for (const Operation*& send : sends)
    send = &world.rank(1).send(receiver.id(), {.length = halo_bytes});
  world.run_for(200ms);

  const std::uint64_t before = world.network.traffic(1).control_bytes;
  const Operation& unrelated = receiver.receive(world.rank(2).id(), {});
  world.run_for(20 * core::tick_interval);
  EXPECT_LT(world.network.traffic(1).control_bytes - before, 20 * 2 * halo_bytes);
  EXPECT_FALSE(unrelated.done());

  for (const Operation* send : sends) {
    ASSERT_EQ(world.outcome(receiver.receive(world.rank(1).id(), {.length = halo_bytes})),
              Cause::none);
    ASSERT_EQ(world.outcome(*send), Cause::none);
  }
}

TEST(Holding, ALittleRoomIsOfferedToOneMachineAtATimeAndToEachInTurn) {
  constexpr std::uint16_t senders = 10;
  constexpr std::uint64_t each = 100;
  Simulated world({.machines = 1 + senders, .settings = {.envelope_limit = 64}});
  Process& receiver = world.rank(0);
  std::vector<const Operation*> firsts;
  for (std::size_t count = 0; count < 64; ++count) world.rank(1).send(receiver.id(), {});
  world.run_for(100ms);
  for (std::size_t sender = 2; sender <= senders; ++sender) {
    firsts.push_back(&world.rank(sender).send(receiver.id(), {}));
    for (std::uint64_t count = 1; count < each; ++count) world.rank(sender).send(receiver.id(), {});
  }
  world.run_for(5 * core::tick_interval / 2);
  for (std::size_t tick = 0; tick < senders; ++tick) {
    receiver.receive(world.rank(1).id(), {});
    world.run_for(core::tick_interval);
  }
  EXPECT_TRUE(std::ranges::all_of(firsts, &Operation::succeeded));
}

TEST(Holding, OnceItIsOverABurstLeavesAtOnce) {
  constexpr Duration latency = 5ms;
  Simulated world(
      {.machines = 2, .settings = {.envelope_limit = 16}, .network = {.latency = latency}});
  Process& receiver = world.rank(0);
  Process& sender = world.rank(1);
  for (int count = 0; count < 17; ++count) sender.send(receiver.id(), {});
  world.run_for(200ms);
  const Operation* last = nullptr;
  for (int count = 0; count < 17 + 500; ++count) last = &receiver.receive(sender.id(), {});
  world.run_for(200ms);
  for (int count = 0; count < 500; ++count) sender.send(receiver.id(), {});
  EXPECT_EQ(world.outcome(*last, latency + 1ms), Cause::none);
}

TEST(Holding, AShortLineStartsOverInOneRoundTrip) {
  constexpr Duration round_trip = 20ms;
  Simulated world({.settings = {.envelope_limit = 16}, .network = {.latency = round_trip / 2}});
  Process& receiver = world.rank(0);
  Process& sender = world.rank(1);
  for (int count = 0; count < 40; ++count) sender.send(receiver.id(), {});
  world.run_for(1s);
  const Operation* last = nullptr;
  for (int count = 0; count < 40; ++count) last = &receiver.receive(sender.id(), {});
  EXPECT_EQ(world.outcome(*last, round_trip + 1ms), Cause::none);
}

TEST(Holding, ALineThatStartsOverWastesFewPayloads) {
  constexpr std::uint64_t length = 8 * kibibyte;
  Simulated world({.settings = {.envelope_limit = 16}});
  Process& receiver = world.rank(0);
  Process& sender = world.rank(1);
  for (int count = 0; count < 16; ++count) sender.send(receiver.id(), {});
  for (int count = 0; count < 40; ++count)
    sender.send(receiver.id(), {.length = length, .tag = {1}});
  world.run_for(1s);
  const std::uint64_t before = world.network.traffic(1).control_bytes;
  const Wanted probe{.tag = {1}, .mode = wire::ReceiveMode::peek};
  EXPECT_EQ(world.outcome(receiver.receive(sender.id(), probe)), Cause::none);
  world.run_for(10ms);
  EXPECT_LT(world.network.traffic(1).control_bytes - before, 6 * length);
}

TEST(Holding, ProbesThatWaitKeepNoEnvelopePastTheCap) {
  constexpr std::uint64_t cap = 16;
  Simulated world({.settings = {.envelope_limit = cap}});
  Process& receiver = world.rank(0);
  Process& sender = world.rank(1);
  for (Tag tag; tag.value < 2 * cap; ++tag.value) {
    const Operation& probe =
        receiver.receive(sender.id(), {.tag = tag, .mode = wire::ReceiveMode::peek});
    sender.send(receiver.id(), {.tag = tag});
    ASSERT_EQ(world.outcome(probe), Cause::none);
  }
  EXPECT_LE(world.agent(0).engine().statistics().waiting_envelopes, cap);
  for (Tag tag{2 * cap}; tag.value-- > 0;)
    ASSERT_EQ(world.outcome(receiver.receive(sender.id(), {.tag = tag})), Cause::none);
}

constexpr Tag common{1};
constexpr Tag rare{2};
/// Several times what the largest window holds.
constexpr int long_line = 200'000;
constexpr std::uint64_t any_tag = ~std::uint64_t{0};

/// The receiver is at its cap, and has a sender with a long line.
class Held : public testing::Test {
 protected:
  void flood(int count) {
    for (; count > 0; --count) sender.send(receiver.id(), {.tag = common});
    world.run_for(20ms);
  }
  const Operation& send_rare() { return sender.send(receiver.id(), {.tag = rare}); }
  const Operation& receive(Tag tag, wire::ReceiveMode mode = wire::ReceiveMode::take) {
    return receiver.receive(sender.id(), {.tag = tag, .mode = mode});
  }
  /// The world's checks see to the order.
  void drain(int count) {
    for (; count > 0; --count)
      ASSERT_EQ(world.outcome(receiver.receive(sender.id(), {.ignore = any_tag})), Cause::none);
  }

  Simulated world{{.machines = 3, .ranks_per_machine = 2, .settings = {.envelope_limit = 16}}};
  Process& receiver = world.rank(0);
  Process& sender = world.rank(2);
  Process& neighbour = world.rank(3);  ///< Of the sender.
};

TEST_F(Held, AReceiveFindsAMessageFarBackInTheLine) {
  flood(5000);
  const Operation& send = send_rare();
  EXPECT_EQ(world.outcome(receive(rare), 20ms), Cause::none);
  EXPECT_EQ(world.outcome(send, 1ms), Cause::none);
  drain(100);
}

TEST_F(Held, AReceiveThatWaitsGetsAMessageThatIsSentLater) {
  const Operation& waiting = receiver.receive(wire::any_peer, {.tag = rare});
  flood(100);
  world.run_for(2s);
  neighbour.send(receiver.id(), {.tag = rare});
  EXPECT_EQ(world.outcome(waiting, 1ms), Cause::none);
}

TEST_F(Held, EachEnvelopeIsShownOnceToAReceiveThatWantsNone) {
  receive(rare);
  flood(1000);
  const std::uint64_t before = world.network.traffic(1).control_bytes;
  world.run_for(1s);
  EXPECT_LT(world.network.traffic(1).control_bytes - before, 1000);
}

TEST_F(Held, ANewReceiveDoesNotTakeALaterMessageThanOneThatWentBack) {
  receive(Tag{3});
  flood(100);
  const Operation& earlier = send_rare();
  world.run_for(10ms);
  // It is on its way before the sender can hear of the receive.
  send_rare();
  const Operation& late = receive(rare);
  ASSERT_EQ(world.outcome(late), Cause::none);
  EXPECT_EQ(late.report->value, earlier.number);
}

TEST_F(Held, AProbeLeavesTheMessageInItsPlace) {
  flood(100);
  const Operation& send = send_rare();
  ASSERT_EQ(world.outcome(receive(rare, wire::ReceiveMode::peek)), Cause::none);
  drain(50);
  EXPECT_FALSE(send.done());
  EXPECT_EQ(world.outcome(receive(rare)), Cause::none);
}

TEST_F(Held, AClaimTakesItOutOfTheLine) {
  flood(100);
  const Operation& send = send_rare();
  Operation& claim = receiver.receive(sender.id(), {.tag = rare, .mode = wire::ReceiveMode::claim});
  ASSERT_EQ(world.outcome(claim), Cause::none);
  drain(100);
  EXPECT_EQ(world.outcome(receiver.receive_claimed(claim, 8)), Cause::none);
  EXPECT_EQ(world.outcome(send), Cause::none);
}

TEST_F(Held, AProbeThatDoesNotWaitNamesTheSetting) {
  flood(100);
  EXPECT_EQ(world.outcome(receiver.receive(sender.id(), {.tag = rare, .waits = false})),
            Cause::envelope_limit);
}

TEST_F(Held, ATrickleFromTheFrontDoesNotKeepTheEndFromBeingSeen) {
  flood(long_line);
  send_rare();
  const Operation& far_back = receive(rare);
  for (int round = 0; round < 500 && !far_back.done(); ++round) {
    receive(common);
    world.run_for(100us);
  }
  EXPECT_TRUE(far_back.succeeded());
}

TEST_F(Held, NorDoesAReceiveThatWantsNoneMakeEachOtherOneWaitForTheWholeLine) {
  receive(rare);
  flood(long_line);
  const std::uint64_t before = world.network.traffic(1).control_bytes;
  drain(200);
  const std::uint64_t shown =
      (world.network.traffic(1).control_bytes - before) / sizeof(wire::EnvelopeFrame);
  EXPECT_LT(shown, 10 * long_line);
}

TEST_F(Held, WildcardsForOtherThingsHaveTheLineShownOnlyOnce) {
  constexpr std::uint64_t count = 5000;
  flood(count);
  const std::uint64_t before = world.network.traffic(1).control_bytes;
  for (std::uint32_t round = 0; round < 100; ++round) {
    const Tag tag = round % 2 == 0 ? rare : common;
    const Context context{round % 2};
    const Operation& waiting = receiver.receive(wire::any_peer, {.tag = tag, .context = context});
    world.run_for(1ms);
    (round == 99 ? sender : world.rank(4)).send(receiver.id(), {.tag = tag, .context = context});
    ASSERT_EQ(world.outcome(waiting), Cause::none);
  }
  EXPECT_LT(world.network.traffic(1).control_bytes - before,
            2 * count * sizeof(wire::EnvelopeFrame));
}

TEST_F(Held, AReceiveThatComesToSeemLateHasTheLineStartOver) {
  flood(100);
  const Operation& waiting = receive(rare);
  // Between them, this and the flood have each bit of that tag.
  sender.send(receiver.id(), {.tag = {6}});
  send_rare();
  EXPECT_EQ(world.outcome(waiting, 5ms), Cause::none);
}

TEST_F(Held, AReceiveForOneNearTheFrontBringsFewOthersWithIt) {
  for (int count = 0; count < 20; ++count) send_rare();
  flood(20'000);
  const std::uint64_t before = world.network.traffic(1).control_bytes;
  for (int count = 0; count < 20; ++count) ASSERT_EQ(world.outcome(receive(common)), Cause::none);
  EXPECT_LT(world.network.traffic(1).control_bytes - before,
            20 * 1000 * sizeof(wire::EnvelopeFrame));
}

TEST_F(Held, ALineOfTheSameMachineIsShownALittleAtATime) {
  Process& local = world.rank(1);
  for (int count = 0; count < 20'000; ++count) local.send(receiver.id(), {.tag = common});
  local.send(receiver.id(), {.tag = rare});
  world.run_for(20ms);
  const core::Link& own = receiver.agent().engine().directory().self().link;
  std::uint64_t read = own.received;
  std::uint64_t most_at_once = 0;
  world.after_flush = [&](Agent&) {
    most_at_once = std::max(most_at_once, own.received - std::exchange(read, own.received));
  };
  EXPECT_EQ(world.outcome(receiver.receive(local.id(), {.tag = rare}), 20ms), Cause::none);
  EXPECT_LT(most_at_once, 100 * kibibyte);
  world.after_flush = {};
}

TEST_F(Held, AMessageThatWentBackDuringAQuarantineIsNotOvertaken) {
  world.talk(neighbour, receiver);
  world.stop(neighbour);
  world.run_for(5s);
  receiver.acknowledge(receiver.reports.front());
  world.resume(neighbour);
  world.run_for(1s);
  catch_up(neighbour);
  const Operation& waiting = receiver.receive(wire::any_peer, {.tag = rare});
  flood(100);
  const Operation& earlier = neighbour.send(receiver.id(), {.tag = rare});
  world.run_for(10ms);
  neighbour.send(receiver.id(), {.tag = rare});
  catch_up(receiver);
  ASSERT_EQ(world.outcome(waiting), Cause::none);
  EXPECT_EQ(waiting.report->value, earlier.number);
}

}  // namespace
}  // namespace orrery::sim
