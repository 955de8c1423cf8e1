// A send that is dropped keeps its place among the messages, wherever it was at that moment.
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

constexpr std::uint64_t cap = 16;

/// The parameter is the sender's rank: on the receiver's machine, or on another.
class Abandoning : public testing::TestWithParam<std::size_t> {
 protected:
  void flood() {
    for (std::uint64_t count = 0; count < 2 * cap; ++count)
      sender.send(receiver.id(), {.tag = {1}});
  }
  void drop_one_and_send_another() {
    Operation& dropped = sender.send(receiver.id(), {.length = mebibyte});
    sender.cancel(dropped, true);
    sender.send(receiver.id(), {});
    ASSERT_EQ(world.outcome(dropped), Cause::cancelled);
  }
  Cause receive() { return world.outcome(receiver.receive(sender.id(), {.length = mebibyte})); }
  void expect_both_in_order() {
    EXPECT_EQ(receive(), Cause::message_withdrawn);
    EXPECT_EQ(receive(), Cause::none);
  }

  Simulated world{{.machines = 2, .ranks_per_machine = 2, .settings = {.envelope_limit = cap}}};
  Process& receiver = world.rank(0);
  Process& sender = world.rank(GetParam());
};

TEST_P(Abandoning, AtFirstContact) {
  drop_one_and_send_another();
  expect_both_in_order();
}

TEST_P(Abandoning, OnItsWayToAReceiverAtTheCap) {
  world.talk(sender, receiver);
  flood();
  drop_one_and_send_another();
  expect_both_in_order();
}

TEST_P(Abandoning, InALineThatIsHeld) {
  flood();
  world.run_for(200ms);
  drop_one_and_send_another();
  expect_both_in_order();
}

TEST_P(Abandoning, IsCountedUntilItHasArrivedOrItsReceiverIsGone) {
  const auto count = [&] {
    return sender.agent().engine().dropped_sends(core::Endpoint(sender.id()));
  };
  flood();
  world.run_for(200ms);
  drop_one_and_send_another();
  EXPECT_EQ(count(), 1);
  expect_both_in_order();
  EXPECT_EQ(count(), 0);
  world.run_for(200ms);
  drop_one_and_send_another();
  EXPECT_EQ(count(), 1);
  world.kill(receiver);
  world.run_for(200ms);
  EXPECT_EQ(count(), 0);
}

TEST_P(Abandoning, NothingOfItOutlivesItsSender) {
  flood();
  world.run_for(200ms);
  drop_one_and_send_another();
  ASSERT_EQ(world.outcome(sender.leave()), Cause::none);
  const Operation& wildcard = receiver.receive(wire::any_peer, {});
  world.run_for(1s);
  EXPECT_FALSE(wildcard.done());
  EXPECT_EQ(receive(), Cause::peer_left);
}

INSTANTIATE_TEST_SUITE_P(From, Abandoning, testing::Values(1, 2));

}  // namespace
}  // namespace orrery::sim
