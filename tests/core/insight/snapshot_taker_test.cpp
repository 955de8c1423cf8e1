#include "core/insight/snapshot_taker.hpp"

#include <gmock/gmock.h>

#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

using wire::Wait;

wire::Snapshot snapshot_of(World& world, Site site) {
  return wire::Snapshot::decode(world.agent(site).engine().snapshot().encode()).value();
}

/// The matcher lists these itself.
std::vector<wire::Pending> messages_at(Process& process, std::size_t most = 100) {
  std::vector<wire::Pending> messages;
  process.library().matcher().list_messages(
      most, process.agent().clock(),
      [&](const wire::Pending& message) { messages.push_back(message); });
  return messages;
}

TEST(Snapshot, FollowsASendFromItsQueueToItsReceive) {
  Simulated world({.machines = 2});
  const auto wait_of_send = [&] { return snapshot_of(world, 0).operations.at(0).wait; };
  const Operation& send =
      world.rank(0).send(world.rank(1).id(), {.length = 4 * mebibyte, .tag = {7}});
  EXPECT_EQ(wait_of_send(), Wait::link);

  world.run_for(2s);
  const wire::Pending sent = snapshot_of(world, 0).operations.at(0);
  const wire::Pending unmatched = messages_at(world.rank(1)).at(0);
  EXPECT_EQ(sent.wait, Wait::receive);
  EXPECT_EQ(sent.peer, world.rank(1).id());
  EXPECT_EQ(unmatched.peer, world.rank(0).id());
  EXPECT_EQ(unmatched.sequence, sent.sequence);
  for (const wire::Pending& pending : {sent, unmatched}) {
    EXPECT_EQ(pending.tag, Tag{7});
    EXPECT_EQ(pending.length, 4 * mebibyte);
    EXPECT_NEAR(pending.age_milliseconds, 2000, 60);
  }

  world.rank(1).receive(wire::any_peer, {.length = 4 * mebibyte, .tag = {7}});
  ASSERT_TRUE(world.run_until([&] { return wait_of_send() == Wait::bytes; }, 1s, 5us));
  EXPECT_EQ(snapshot_of(world, 1).operations.at(0).sequence, sent.sequence);
  ASSERT_EQ(world.outcome(send), Cause::none);
  EXPECT_EQ(snapshot_of(world, 0).endpoints.at(0).operations, 0);
}

TEST(Snapshot, ShowsSendersHeldAtTheEnvelopeLimit) {
  Simulated world({.settings = {.envelope_limit = 16}});
  for (int count = 0; count < 40; ++count) world.rank(0).send(world.rank(1).id(), {});
  world.run_for(500ms);
  EXPECT_EQ(snapshot_of(world, 1).endpoints.at(0).holds_senders, 1);
  EXPECT_EQ(snapshot_of(world, 0).operations.at(0).wait, Wait::envelope_room);
}

TEST(Snapshot, AFloodAtOneRankIsCutShortAndHidesNothingElse) {
  constexpr std::size_t flood = core::SnapshotTaker::machine_list_limit + 100;
  Simulated world({.ranks_per_machine = 2});
  for (std::uint64_t tag = 0; tag < flood; ++tag) {
    world.rank(2).send(world.rank(0).id(), {.tag = {tag}});
    world.rank(0).send(world.rank(3).id(), {.tag = {tag}, .synchronous = true});
  }
  world.rank(2).send(world.rank(0).id(), {.context = {1}});
  world.rank(2).send(world.rank(1).id(), {});
  world.rank(1).send(world.rank(3).id(), {.synchronous = true});
  world.run_for(200ms);

  const wire::Snapshot snapshot = snapshot_of(world, 0);
  EXPECT_EQ(snapshot.endpoints.at(0).messages, flood + 1);
  EXPECT_EQ(snapshot.endpoints.at(0).operations, flood);
  EXPECT_LE(snapshot.operations.size(), core::SnapshotTaker::machine_list_limit);
  EXPECT_EQ(snapshot.operations.front().tag, Tag{0});
  EXPECT_EQ(snapshot.operations.back().slot, wire::Slot{1});
  const std::vector<wire::Pending> messages = messages_at(world.rank(0), 100);
  EXPECT_LE(messages.size(), 100);
  EXPECT_EQ(messages.front().tag, Tag{0});
  EXPECT_THAT(messages, testing::Contains(testing::Field(&wire::Pending::context, Context{1})));
}

TEST(Snapshot, NamesALostMachineAndWhatWasSetAside) {
  Simulated world({.machines = 2});
  ASSERT_EQ(world.outcome(world.rank(1).send(world.rank(0).id(), {})), Cause::none);
  world.cut({1});
  world.run_for(5s);
  const wire::Snapshot snapshot = snapshot_of(world, 0);
  EXPECT_EQ(snapshot.links.at(0).lost, 1);
  EXPECT_EQ(snapshot.losses.at(0).cause, Cause::peer_unreachable);
  std::map<wire::PeerId, std::size_t> set_aside;
  world.rank(0).library().matcher().list_set_aside(
      [&](wire::PeerId peer, std::size_t count) { set_aside[peer] = count; });
  EXPECT_EQ(set_aside[snapshot.losses.at(0).peer], 1);
}

TEST(Snapshot, ADamagedOneIsRefused) {
  wire::Snapshot snapshot{.endpoints = {{}}, .operations = {{}}};
  const std::vector<std::byte> bytes = snapshot.encode();
  for (std::size_t length = 0; length < bytes.size(); ++length) {
    EXPECT_FALSE(wire::Snapshot::decode(std::span{bytes}.first(length)));
  }
  snapshot.operations[0].slot = {1};
  EXPECT_FALSE(wire::Snapshot::decode(snapshot.encode()));
}

}  // namespace
}  // namespace orrery::sim
