#include <gmock/gmock.h>

#include "core/insight/census_of.hpp"

namespace orrery::sim {
namespace {

using wire::Activity;
using wire::Wait;

/// Two ranks of one machine, with a ring from the first to the second.
class SnapshotOfAPair : public testing::Test {
 protected:
  SnapshotOfAPair() {
    for (int count = 0; count < 20; ++count) world.talk(sender, receiver);
  }

  Simulated world{{.machines = 1, .ranks_per_machine = 2, .settings = {.allow_stopped = true}}};
  Process& sender = world.rank(0);
  Process& receiver = world.rank(1);
};

TEST_F(SnapshotOfAPair, ListsReceivesAndProbesWithTheirAges) {
  receiver.receive(sender.id(), {.length = 100, .tag = {7}, .context = {2}});
  world.run_for(1s);
  receiver.receive(wire::any_peer, {.ignore = 15, .mode = core::ReceiveMode::peek});
  world.run_for(1s);

  const wire::Census census = census_of(world, 0);
  EXPECT_EQ(census.endpoints.at(1).operations, 2);
  ASSERT_EQ(census.operations.size(), 2);
  const auto [probe, receive] =
      std::ranges::minmax(census.operations, {}, &wire::Pending::age_milliseconds);
  EXPECT_EQ(std::tie(receive.activity, receive.wait, receive.slot, receive.peer),
            std::tuple(Activity::receive, Wait::message, wire::Slot{1}, sender.id()));
  EXPECT_EQ(std::tie(receive.context, receive.tag, receive.length),
            std::tuple(Context{2}, Tag{7}, 100U));
  EXPECT_NEAR(receive.age_milliseconds, 2000, 5);
  EXPECT_EQ(std::tie(probe.activity, probe.peer, probe.ignore),
            std::tuple(Activity::probe, wire::any_peer, 15U));
  EXPECT_NEAR(probe.age_milliseconds, 1000, 5);
}

TEST_F(SnapshotOfAPair, ListsAnOfferAtBothEnds) {
  sender.send(receiver.id(), {.length = 100, .tag = {1}});
  sender.send(receiver.id(), {.length = mebibyte, .tag = {2}, .context = {3}});
  world.run_for(1s);
  ASSERT_EQ(world.agent(0).engine().operations_under_way(), 0);

  const wire::Census census = census_of(world, 0);
  EXPECT_EQ(census.endpoints.at(0).operations, 1);
  EXPECT_EQ(census.endpoints.at(1).messages, 2);
  EXPECT_EQ(census.endpoints.at(1).unexpected_bytes, wire::charge_for(100));
  EXPECT_EQ(census.messages.at(0).at_sender, 0);
  EXPECT_EQ(census.messages.at(1).at_sender, 1);
  EXPECT_EQ(census.messages.at(1).ticket, census.operations.at(0).ticket);
  for (const wire::Pending& end : {census.operations.at(0), census.messages.at(1)}) {
    EXPECT_EQ(std::tie(end.wait, end.protocol, end.context, end.tag, end.length),
              std::tuple(Wait::receive, Protocol::pull, Context{3}, Tag{2}, mebibyte));
    EXPECT_NEAR(end.age_milliseconds, 1000, 5);
  }
}

TEST_F(SnapshotOfAPair, ListsTheSendsThatWaitForRoomInTheRing) {
  // A ring that is full while it has an open offer is not replaced by a larger one.
  sender.send(receiver.id(), {.synchronous = true});
  world.stop(receiver);
  std::size_t waiting = 0;
  for (int count = 0; count < 400; ++count)
    waiting += sender.send(receiver.id(), {.length = 1000}).done() ? 0 : 1;
  ASSERT_GT(waiting, 0);
  world.run_for(1s);

  const wire::Census census = census_of(world, 0);
  EXPECT_EQ(census.endpoints.at(0).operations, waiting + 1);
  ASSERT_EQ(std::ranges::count(census.operations, Wait::ring_room, &wire::Pending::wait), waiting);
  EXPECT_NEAR(census.operations.back().age_milliseconds, 1000, 5);
  world.resume(receiver);
}

}  // namespace
}  // namespace orrery::sim
