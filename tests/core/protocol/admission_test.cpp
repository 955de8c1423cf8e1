// What an agent takes on for a rank that reads nothing, since it is stopped or has not attached.
#include "core/simulated.hpp"

namespace orrery::sim {
namespace {

std::vector<const Operation*> flood(Process& sender, wire::PeerId peer, std::size_t count,
                                    const Message& message = {}) {
  std::vector<const Operation*> sends(count);
  for (const Operation*& send : sends) send = &sender.send(peer, message);
  return sends;
}

std::uint64_t successes(const std::vector<const Operation*>& sends) {
  return std::ranges::count_if(sends, &Operation::succeeded);
}

/// The world's checks see to the order and the bytes.
void receive_all(Simulated& world, Process& receiver, const std::vector<const Operation*>& sends) {
  for (const Operation* send : sends) {
    const Wanted wanted{.length = send->buffer.length};
    ASSERT_EQ(world.outcome(receiver.receive(send->owner->id(), wanted)), Cause::none);
    ASSERT_EQ(world.outcome(*send), Cause::none);
  }
}

TEST(Admission, PayloadsOnTheirWayToARankCountAgainstItsBudget) {
  constexpr std::uint64_t length = 4 * kibibyte;
  Simulated world({.settings = {.unexpected_bytes = 16 * length}});
  Process& receiver = world.rank(0);
  world.stop(receiver);
  const auto sends = flood(world.rank(1), receiver.id(), 100, {.length = length});
  world.run_for(1s);
  EXPECT_EQ(successes(sends), 16);

  world.resume(receiver);
  receive_all(world, receiver, sends);
  world.run_for(2 * core::tick_interval);
  EXPECT_EQ(world.outcome(world.rank(1).send(receiver.id(), {.length = length})), Cause::none)
      << "the sender has been invited to send payloads again";
}

TEST(Admission, ARankThatHasNotAttachedGetsAllThatWasSentToItInOrder) {
  Simulated world({.settings = {.unexpected_bytes = 512, .envelope_limit = 32}, .attached = false});
  Process& sender = *world.agent(1).attach({0});
  const auto sends = flood(sender, {{0}, {0}}, 100);
  world.run_for(1s);
  EXPECT_EQ(successes(sends), 512 / wire::payload_cell_bytes);
  receive_all(world, *world.agent(0).attach({0}), sends);
}

TEST(Admission, ASenderStopsWhileManyEnvelopesAwaitADecisionAndBystandersNoticeNothing) {
  constexpr std::uint64_t cap = 64;
  Simulated world({.ranks_per_machine = 2, .settings = {.envelope_limit = cap}});
  Process& receiver = world.rank(0);
  Process& sender = world.rank(2);
  world.stop(receiver);
  const auto sends = flood(sender, receiver.id(), 20 * core::Gate::undecided_limit);
  world.run_for(1s);
  EXPECT_LE(waiting_envelopes(world.agent(0)), cap);
  // A sender learns of its verdicts only after it has sent a window's worth more.
  EXPECT_LT(receiver.endpoint().undecided.size(), 4 * core::Gate::undecided_limit);
  EXPECT_EQ(world.outcome(sender.send(world.rank(1).id(), {}), 1ms), Cause::none);

  world.resume(receiver);
  receive_all(world, receiver, {sends.begin(), sends.begin() + 3 * cap});
}

TEST(Admission, DecisionsAboutSendsThatALossHasFailedHoldNoLaterOneBack) {
  Simulated world({.settings = {.envelope_limit = 16}});
  Process& receiver = world.rank(0);
  Process& sender = world.rank(1);
  world.stop(receiver);
  const auto sends = flood(sender, receiver.id(), 100);
  world.run_for(6s);
  ASSERT_TRUE(std::ranges::all_of(sends, &Operation::done));
  world.resume(receiver);
  world.run_for(1s);
  catch_up(receiver);
  catch_up(sender);
  EXPECT_TRUE(receiver.endpoint().undecided.empty());
  receive_all(world, receiver, {sends.begin(), sends.begin() + successes(sends)});
  receive_all(world, receiver, flood(sender, receiver.id(), 100));
}

TEST(Admission, WhatADeadRankHeldIsFreeForTheOthers) {
  constexpr std::uint64_t cap = 64;
  Simulated world({.ranks_per_machine = 2, .settings = {.envelope_limit = cap}});
  Process& sender = world.rank(2);
  flood(sender, world.rank(0).id(), 2 * cap);
  world.run_for(100ms);
  const auto sends = flood(sender, world.rank(1).id(), cap / 2);
  world.run_for(100ms);
  ASSERT_LT(successes(sends), cap / 2);
  world.kill(world.rank(0));
  world.run_for(3 * core::tick_interval);
  EXPECT_EQ(successes(sends), cap / 2);
}

TEST(Admission, ScribbledCountsDoNotMakeTheAgentQueueWithoutEnd) {
  constexpr std::uint64_t length = 4 * kibibyte;
  Simulated world({.settings = {.unexpected_bytes = 16 * length}});
  Process& receiver = world.rank(0);
  world.stop(receiver);
  auto& usage = const_cast<wire::Usage&>(receiver.library().usage());
  usage.released_bytes.set(UINT64_MAX / 2);
  const auto sends = flood(world.rank(1), receiver.id(), 100, {.length = length});
  world.run_for(1s);
  EXPECT_EQ(successes(sends), 16);
  world.resume(receiver);
  receive_all(world, receiver, sends);
}

}  // namespace
}  // namespace orrery::sim
