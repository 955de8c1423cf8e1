// A send of MPI's can be taken back until it has matched, wherever it is, with no call of its
// receiver's.
#include "core/simulated.hpp"
#include "wire/contexts.hpp"

namespace orrery::sim {
namespace {

constexpr std::uint64_t cap = 16;
constexpr Context of_mpi{wire::first_mpi_context};

/// The parameter is the sender's rank: on the receiver's machine, or on another.
class Recalling : public testing::TestWithParam<std::size_t> {
 protected:
  Operation& send(std::uint64_t length = 8) {
    return sender.send(receiver.id(), {.length = length, .context = of_mpi, .synchronous = true});
  }
  Operation& receive(wire::ReceiveMode mode = wire::ReceiveMode::take) {
    return receiver.receive(sender.id(), {.length = mebibyte, .context = of_mpi, .mode = mode});
  }
  Cause recall(Operation& send) {
    sender.cancel(send);
    return world.outcome(send);
  }
  void expect_next(const Operation& send) {
    const Operation& next = receive();
    ASSERT_EQ(world.outcome(next), Cause::none);
    EXPECT_EQ(next.report->value, send.number);
    EXPECT_EQ(world.outcome(send), Cause::none);
  }
  std::uint32_t dropped_sends() {
    return sender.agent().engine().dropped_sends(core::Endpoint(sender.id()));
  }
  void flood() {
    for (std::uint64_t count = 0; count < 2 * cap; ++count)
      sender.send(receiver.id(), {.tag = {1}});
  }

  Simulated world{{.machines = 2, .ranks_per_machine = 2, .settings = {.envelope_limit = cap}}};
  Process& receiver = world.rank(0);
  Process& sender = world.rank(GetParam());
};

TEST_P(Recalling, AtFirstContactAndOnItsWay) {
  for (const std::uint64_t length : {mebibyte, std::uint64_t{8}, mebibyte}) {
    EXPECT_EQ(recall(send(length)), Cause::cancelled);
    expect_next(send());
  }
}

TEST_P(Recalling, FromTheMiddleOfThoseThatWait) {
  const std::array sends{&send(), &send(), &send()};
  world.run_for(200ms);
  EXPECT_EQ(recall(*sends[1]), Cause::cancelled);
  expect_next(*sends[0]);
  expect_next(*sends[2]);
}

TEST(ManyRecalls, FewAreInTheStreamAtOnceAndEachTakesItsOwnMessage) {
  constexpr std::size_t count = 6000;
  Simulated world{{.machines = 2, .network = {.bytes_per_microsecond = 1}}};
  Process& receiver = world.rank(0);
  Process& sender = world.rank(1);
  std::vector<Operation*> sends;
  for (std::size_t index = 0; index < count; ++index)
    sends.push_back(&sender.send(receiver.id(), {.context = of_mpi, .synchronous = true}));
  world.run_for(2s);
  // That leaves the first, and takes the others in no order.
  for (std::size_t index = 1; index < count; ++index) sender.cancel(*sends[index * 1237 % count]);
  world.run_for(1ms);
  receiver.receive(sender.id(), {});
  const Operation& other = sender.send(receiver.id(), {});
  ASSERT_EQ(world.outcome(other), Cause::none);
  EXPECT_LT(other.took(), 50ms);
  for (std::size_t index = 1; index < count; ++index)
    ASSERT_EQ(world.outcome(*sends[index]), Cause::cancelled);
  EXPECT_EQ(world.outcome(receiver.receive(sender.id(), {.context = of_mpi})), Cause::none);
  EXPECT_EQ(world.outcome(*sends[0]), Cause::none);
}

TEST(ManyRecalls, OneFromTheMiddleCostsTheAgentNothingAndNothingWaitsForIt) {
  constexpr std::size_t count = 20000;
  Simulated world{{.machines = 2, .loop_time = core::BatchLimit::length}};
  Process& receiver = world.rank(0);
  Process& sender = world.rank(1);
  std::vector<Operation*> sends;
  for (std::size_t index = 0; index < count; ++index)
    sends.push_back(&sender.send(receiver.id(), {.context = of_mpi, .synchronous = true}));
  receiver.receive(sender.id(), {});
  world.run_for(2s);
  world.work_between_looks = core::BatchLimit::length;
  Operation& middle = *sends[count / 2];
  world.stop(receiver);
  sender.cancel(middle);
  ASSERT_EQ(world.outcome(sender.send(receiver.id(), {})), Cause::none);
  EXPECT_FALSE(middle.done());
  world.resume(receiver);
  EXPECT_EQ(world.outcome(middle), Cause::cancelled);
}

TEST_P(Recalling, OnItsWayToAReceiverAtTheCap) {
  world.talk(sender, receiver);
  flood();
  EXPECT_EQ(recall(send()), Cause::cancelled);
  expect_next(send());
}

TEST_P(Recalling, InALineThatIsHeldItLeavesNothingBehind) {
  flood();
  world.run_for(200ms);
  EXPECT_EQ(recall(send()), Cause::cancelled);
  EXPECT_EQ(dropped_sends(), 0);
  expect_next(send());
  EXPECT_EQ(dropped_sends(), 0);
}

TEST_P(Recalling, BehindAFullWindowItCountsAsDroppedUntilItsTurn) {
  world.talk(sender, receiver);
  for (std::uint64_t count = 0; count < cap / 2; ++count)
    sender.send(receiver.id(), {.length = 32 * kibibyte, .protocol = Protocol::eager});
  sender.cancel(send());
  EXPECT_EQ(dropped_sends(), 1);
  expect_next(send());
  EXPECT_EQ(dropped_sends(), 0);
}

TEST_P(Recalling, OneThatHasMatchedGoesOnAndTheNextIsNotTakenForIt) {
  const Operation& first = receive();
  world.run_for(200ms);
  Operation& matched = send(mebibyte);
  const Operation& next = send();
  EXPECT_EQ(recall(matched), Cause::none);
  EXPECT_EQ(world.outcome(first), Cause::none);
  expect_next(next);
}

TEST_P(Recalling, OneThatIsClaimedStays) {
  Operation& claimed = send();
  Operation& claim = receive(wire::ReceiveMode::claim);
  ASSERT_EQ(world.outcome(claim), Cause::none);
  EXPECT_EQ(recall(claimed), Cause::timed_out);
  EXPECT_EQ(world.outcome(receiver.receive_claimed(claim, 8)), Cause::none);
  EXPECT_EQ(world.outcome(claimed), Cause::none);
}

TEST_P(Recalling, OneThatIsSetAsideUntilItsSendersReturnIsAcknowledged) {
  world.talk(sender, receiver);
  world.stop(sender);
  world.run_for(5s);
  world.resume(sender);
  world.run_for(3s);
  catch_up(sender);
  const std::array sends{&send(), &send()};
  world.run_for(200ms);
  EXPECT_EQ(recall(*sends[0]), Cause::cancelled);
  catch_up(receiver);
  expect_next(*sends[1]);
}

TEST_P(Recalling, SeveralThatAreSetAsideLeaveTheOthersInOrder) {
  world.talk(sender, receiver);
  world.stop(sender);
  world.run_for(5s);
  world.resume(sender);
  world.run_for(3s);
  catch_up(sender);
  const std::array sends{&send(), &send(), &send(), &send(), &send(), &send(), &send(), &send()};
  world.run_for(200ms);
  const std::array recalled{sends[4], sends[1], sends[7], sends[3]};
  for (Operation* send : recalled) sender.cancel(*send);
  for (Operation* send : recalled) EXPECT_EQ(world.outcome(*send), Cause::cancelled);
  catch_up(receiver);
  for (const std::size_t kept : {0, 2, 5, 6}) expect_next(*sends.at(kept));
}

TEST_P(Recalling, ASendOfAnotherContextGoesOn) {
  Operation& native = sender.send(receiver.id(), {.synchronous = true});
  EXPECT_EQ(recall(native), Cause::timed_out);
  EXPECT_EQ(world.outcome(receiver.receive(sender.id(), {})), Cause::none);
}

INSTANTIATE_TEST_SUITE_P(From, Recalling, testing::Values(1, 2));

}  // namespace
}  // namespace orrery::sim
