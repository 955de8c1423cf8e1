// Probes, claims and receives that are cancelled within a round trip, at the cap on envelopes. The
// world's checks see to the order.
#include "core/simulated.hpp"
#include "wire/contexts.hpp"
#include "wire/sighting.hpp"

namespace orrery::sim {
namespace {

using wire::ReceiveMode;

constexpr Duration round_trip = 10ms;
constexpr Tag filler{1000};
constexpr Context of_mpi{wire::first_mpi_context};

/// Rank 0 is at its cap, and holds back all three machines.
class Poller {
 public:
  explicit Poller(std::uint64_t seed = 0)
      : world({.machines = 3,
               .ranks_per_machine = 2,
               .settings = {.envelope_limit = 16},
               .network = {.latency = round_trip / 2, .bytes_per_microsecond = 125},
               .seed = seed}) {
    for (const std::size_t rank : {1, 2, 4}) {
      for (int count = 0; count < 20; ++count)
        world.rank(rank).send(receiver.id(), {.tag = filler});
    }
    world.run_for(500ms);
  }

  /// Gives the operation once it has ended.
  Operation& poll(wire::PeerId source, const Wanted& wanted, Duration patience = 1ms) {
    Operation& operation = receiver.receive(source, wanted);
    world.run_for(patience);
    if (!operation.done()) receiver.cancel(operation);
    EXPECT_NE(world.outcome(operation), Cause::timed_out);
    return operation;
  }

  Simulated world;
  Process& receiver = world.rank(0);
  Process& sender = world.rank(2);
};

class Polling : public testing::Test, public Poller {};

TEST_F(Polling, TheFirstShortProbeOrClaimFindsItsMessage) {
  sender.send(receiver.id(), {.tag = {1}});
  world.run_for(100ms);
  EXPECT_TRUE(poll(sender.id(), {.tag = {1}, .mode = ReceiveMode::peek}).succeeded());
  EXPECT_TRUE(poll(wire::any_peer, {.tag = {1}, .mode = ReceiveMode::claim}).succeeded());
}

/// A neighbour always has a message for the next wildcard.
class Rivals : public Polling {
 protected:
  const Operation& take_one() {
    world.rank(1).send(receiver.id(), {.tag = {1}});
    const Operation& receive = receiver.receive(wire::any_peer, {.tag = {1}});
    EXPECT_EQ(world.outcome(receive), Cause::none);
    return receive;
  }
};

TEST_F(Rivals, EachFarMachineGetsItsTurn) {
  const Operation& first = sender.send(receiver.id(), {.tag = {1}});
  const Operation& second = world.rank(4).send(receiver.id(), {.tag = {1}});
  for (int count = 0; count < 300; ++count) take_one();
  EXPECT_TRUE(first.succeeded());
  EXPECT_TRUE(second.succeeded());
}

TEST_F(Polling, AProbeWaitsForAPickBehindAFullWindow) {
  for (int count = 0; count < 500; ++count)
    sender.send(receiver.id(), {.length = 8 * kibibyte, .protocol = Protocol::eager});
  sender.send(receiver.id(), {.tag = {1}});
  world.run_for(200ms);
  for (int count = 0; count < 500; ++count) receiver.receive(sender.id(), {.length = 8 * kibibyte});
  EXPECT_TRUE(poll(sender.id(), {.tag = {1}, .mode = ReceiveMode::peek}).succeeded());
}

TEST_F(Polling, AProbeInVainTakesOneRoundTrip) {
  const Operation& probe = poll(wire::any_peer, {.tag = {1}, .mode = ReceiveMode::peek});
  EXPECT_TRUE(probe.ended_with(Cause::cancelled));
  EXPECT_LT(probe.took(), round_trip + 2ms);
}

TEST_F(Polling, TheSecondReceiveThatIsCancelledGetsItsMessage) {
  sender.send(receiver.id(), {.tag = {1}});
  world.run_for(100ms);
  EXPECT_TRUE(poll(sender.id(), {.tag = {1}}).ended_with(Cause::cancelled));
  world.run_for(100ms);
  EXPECT_TRUE(poll(sender.id(), {.tag = {1}}).succeeded());
}

TEST_F(Polling, AReceiveTakesNoMessageThatIsSentAfterItsCancel) {
  for (const std::size_t rank : {1, 2}) {
    Operation& receive = receiver.receive(wire::any_peer, {.tag = {rank}});
    receiver.cancel(receive);
    world.rank(rank).send(receiver.id(), {.tag = {rank}});
    EXPECT_EQ(world.outcome(receive), Cause::cancelled);
  }
}

TEST_F(Polling, ADroppedReceiveTellsOfItsMessageAndLeavesIt) {
  const Wanted wanted{.tag = {1}, .context = of_mpi};
  for (const wire::PeerId source : {sender.id(), wire::any_peer}) {
    const Operation& send = sender.send(receiver.id(), {.tag = {1}, .context = of_mpi});
    world.run_for(100ms);
    for (int count = 0; count < 3; ++count) {
      Operation& dropped = receiver.receive(source, wanted);
      receiver.cancel(dropped, true);
      ASSERT_EQ(world.outcome(dropped), Cause::cancelled);
      EXPECT_EQ(wire::Sighting::in(*dropped.report), (wire::Sighting{of_mpi, sender.id(), {1}}));
    }
    Operation& kept = receiver.receive(source, wanted);
    ASSERT_EQ(world.outcome(kept), Cause::none);
    EXPECT_EQ(kept.report->value, send.number);
  }
}

TEST_F(Polling, ADropInVainTakesOneRoundTrip) {
  Operation& dropped = receiver.receive(wire::any_peer, {.tag = {1}});
  receiver.cancel(dropped, true);
  ASSERT_EQ(world.outcome(dropped), Cause::cancelled);
  EXPECT_FALSE(wire::Sighting::in(*dropped.report));
  EXPECT_LT(dropped.took(), round_trip + 2ms);
}

TEST_F(Polling, APausedMachineDelaysOnlyOneProbe) {
  const Wanted wanted{.tag = {1}, .mode = ReceiveMode::peek};
  world.pause(1);
  EXPECT_LT(poll(wire::any_peer, wanted).took(), 600ms);
  EXPECT_LT(poll(wire::any_peer, wanted).took(), round_trip + 2ms);
  world.wake(world.agent(1));
}

/// Polls overlap, while messages come and are recalled, and perhaps a sender stops or dies.
class RandomPoller : public Poller {
 public:
  using Poller::Poller;

  void run() {
    for (int count = 0; count < 40; ++count) send();
    for (int step = 0; step < 150; ++step) {
      const std::uint64_t choice = random_.below(300);
      if (choice == 0) strike();
      choice < 60 ? send() : begin_poll();
      world.run_for(random_.up_to(2 * round_trip));
    }
    if (victim_.state == Process::State::stopped) world.resume(victim_);
    world.run_for(6s);
    catch_up(receiver);
    poll_for_the_rest();
  }

 private:
  Wanted some_wanted() {
    return {.tag = {random_.below(8)},
            .context = of_mpi,
            .ignore = random_.one_of<std::uint64_t>({0, 0, 1, 3, 6, 7}),
            .mode = random_.one_of({ReceiveMode::take, ReceiveMode::peek, ReceiveMode::claim})};
  }
  void send() {
    Process& from = world.rank(random_.between(1, 5));
    if (from.state != Process::State::running) return;
    Operation& send = from.send(receiver.id(), {.tag = {random_.below(8)}, .context = of_mpi});
    if (&from != &victim_) sends_.push_back(&send);
    if (random_.one_in(5)) cancel_after(send, random_.up_to(500ms), false);
  }
  void begin_poll() {
    const wire::PeerId source =
        random_.one_in(2) ? wire::any_peer : world.rank(random_.between(1, 5)).id();
    cancel_after(receiver.receive(source, some_wanted()), random_.up_to(2 * round_trip),
                 random_.one_in(4));
  }
  void cancel_after(Operation& operation, Duration delay, bool abandon) {
    world.timeline.after(delay, [&operation, abandon] {
      if (!operation.done() && operation.owner->state == Process::State::running)
        operation.owner->cancel(operation, abandon);
    });
  }
  void strike() {
    if (victim_.state != Process::State::running) return;
    random_.one_in(2) ? world.kill(victim_) : world.stop(victim_);
  }
  /// Each message that is left is found by the second poll at the latest.
  void poll_for_the_rest() {
    for (const Operation* send : sends_) {
      if (send->done() || is_claimed(*send)) continue;
      Wanted wanted = some_wanted();
      wanted.tag = send->tag;
      wanted.ignore = 0;
      if (poll(send->owner->id(), wanted).succeeded()) continue;
      world.run_for(random_.up_to(100ms));
      EXPECT_TRUE(poll(send->owner->id(), wanted).succeeded());
    }
  }
  bool is_claimed(const Operation& send) {
    return std::ranges::any_of(world.history, [&](const Operation& other) {
      return other.receive_mode == ReceiveMode::claim && other.succeeded() &&
             other.report->value == send.number;
    });
  }

  Random& random_ = world.random();
  Process& victim_ = world.rank(3);
  std::vector<const Operation*> sends_;
};

TEST(RandomPolling, KeepsTheOrderAndFindsEachMessage) {
  for (std::uint64_t seed = 0; seed < 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomPoller(seed).run();
  }
}

TEST_F(Polling, WithALittleRoomAProbeOrClaimThatDoesNotWaitStillFindsItsMessage) {
  sender.send(receiver.id(), {.tag = {1}});
  world.run_for(100ms);
  for (const ReceiveMode mode : {ReceiveMode::peek, ReceiveMode::claim}) {
    world.run_for(200ms);
    ASSERT_TRUE(receiver.receive(wire::any_peer, {.tag = filler}).succeeded());
    const Wanted wanted{.tag = {1}, .mode = mode, .waits = false};
    EXPECT_EQ(world.outcome(receiver.receive(sender.id(), wanted)), Cause::none);
  }
}

}  // namespace
}  // namespace orrery::sim
