#include "core/bypass/direct_policy.hpp"

#include <gtest/gtest.h>

namespace orrery::core {
namespace {

using Place = DirectPolicy::Place;

/// Makes a burst with so many messages to each of so many peers, and waits after `compute`. Returns
/// how often it should ask.
int burst(DirectPolicy& policy, std::uint16_t peers, int messages, Duration compute = 1ms) {
  int requests = 0;
  for (int count = 0; count < messages; ++count) {
    for (wire::PeerId peer{{1}}; peer.slot.value < peers; ++peer.slot.value)
      requests +=
          policy.count_send(peer, 8, {}) != Place::too_late && policy.should_ask(peer) ? 1 : 0;
  }
  policy.end_burst(Instant{compute});
  return requests;
}

bool try_to_take_window(DirectPolicy& policy, std::uint64_t length) {
  if (!policy.has_window_for(length)) return false;
  policy.take_window(length);
  return true;
}

TEST(DirectPolicy, AStencilAsksForEachNeighbour) {
  DirectPolicy policy(DirectPolicy::usual_messages_before_asking);
  int requests = 0;
  for (int step = 0; step < 40; ++step) requests += burst(policy, 26, 1);
  EXPECT_EQ(requests, 26);
}

TEST(DirectPolicy, StepsWithALongBurstAskForNothing) {
  DirectPolicy policy(DirectPolicy::usual_messages_before_asking);
  for (int step = 0; step < 1000; ++step) EXPECT_EQ(burst(policy, 10, 20) + burst(policy, 2, 1), 0);
}

TEST(DirectPolicy, TheSameBurstsAskIfAWaitFollowsThem) {
  DirectPolicy policy(DirectPolicy::usual_messages_before_asking);
  int requests = 0;
  for (int step = 0; step < 4; ++step) requests += burst(policy, 10, 20, 30us);
  EXPECT_EQ(requests, 10);
  EXPECT_TRUE(policy.may_hold());
}

TEST(DirectPolicy, OneBurstBeforeComputeEndsHoldingUntilItsDelayIsPaidFor) {
  DirectPolicy policy(0);
  for (int step = 0; step < 1000; ++step) burst(policy, 1, 12, 2us);
  burst(policy, 1, 12, 2ms);
  int steps = 0;
  for (; !policy.may_hold(); ++steps) burst(policy, 1, 12, 2us);
  EXPECT_GT(steps, 30);
  EXPECT_LT(steps, 100);
}

TEST(DirectPolicy, BlocksThatNoConnectionTakesEarnNoCredit) {
  DirectPolicy policy(0);
  for (int block = 0; block < 3; ++block) policy.count_send({{1}}, mebibyte, {});
  policy.end_burst(Instant{50us});
  EXPECT_FALSE(policy.may_hold());
}

TEST(DirectPolicy, ABurstWhoseThreadGoesOnComputingIsInNoHurry) {
  DirectPolicy policy(0);
  burst(policy, 10, 20, 30us);
  EXPECT_TRUE(policy.may_hold() && policy.is_in_hurry());
  burst(policy, 10, 20, Duration::max());
  EXPECT_FALSE(policy.may_hold() || policy.is_in_hurry());
}

TEST(DirectPolicy, SlowWritesDoNotKeepABurstFromBeingHeld) {
  DirectPolicy policy(0);
  Instant now;
  for (int count = 0; count < 8; ++count, now += 10us) {
    policy.count_send({{1}}, 8, now);
    policy.discount(9us);
  }
  policy.end_burst(now);
  EXPECT_TRUE(policy.may_hold());
}

TEST(DirectPolicy, ALoneMessageToEachPeerIsNeverHeld) {
  DirectPolicy policy(0);
  burst(policy, 1, 12, 2us);
  for (wire::PeerId peer{{1}}; peer.slot.value < 26; ++peer.slot.value)
    EXPECT_EQ(policy.count_send(peer, 8, {}), Place::first);
}

TEST(DirectPolicy, APairThatIsRefusedAsksEverMoreSeldom) {
  DirectPolicy policy(DirectPolicy::usual_messages_before_asking);
  int requests = 0;
  for (int step = 0; step < 100'000; ++step) requests += burst(policy, 1, 1);
  EXPECT_LT(requests, 25);
}

TEST(DirectPolicy, ABurstThatIsLateEverywhereHalvesTheWindowOnce) {
  DirectPolicy policy(0);
  for (int peer = 0; peer < 16; ++peer) ASSERT_TRUE(try_to_take_window(policy, 4 * kibibyte));
  for (int peer = 0; peer < 16; ++peer) {
    policy.note_lateness();
    policy.give_back_window(4 * kibibyte, false);
  }
  EXPECT_TRUE(try_to_take_window(policy, 32 * kibibyte));
  EXPECT_FALSE(try_to_take_window(policy, 1));
}

TEST(DirectPolicy, NewConnectionsWidenTheWindowUntilOneHasBeenLate) {
  DirectPolicy policy(0);
  policy.note_opening();
  ASSERT_TRUE(try_to_take_window(policy, 128 * kibibyte));
  policy.note_lateness();
  policy.give_back_window(128 * kibibyte, false);
  policy.note_opening();
  EXPECT_TRUE(try_to_take_window(policy, 64 * kibibyte));
  EXPECT_FALSE(try_to_take_window(policy, 1));
}

TEST(DirectPolicy, AnExchangeLastsUntilNothingIsInFlight) {
  DirectPolicy policy(0);
  ASSERT_TRUE(try_to_take_window(policy, 100) && try_to_take_window(policy, 20));
  policy.give_back_window(100, true);
  EXPECT_EQ(policy.exchanged_bytes(), 120);
  policy.give_back_window(20, true);
  ASSERT_TRUE(try_to_take_window(policy, 3));
  EXPECT_EQ(policy.exchanged_bytes(), 3);
}

TEST(DirectPolicy, APollingAgentKeepsOnlyTheShortSendsThatAreAwaited) {
  DirectPolicy policy(0);
  EXPECT_FALSE(policy.prefers_agent(16, true));
  policy.note_polling_agent();
  EXPECT_TRUE(policy.prefers_agent(16, true));
  EXPECT_FALSE(policy.prefers_agent(16, false) || policy.prefers_agent(64 * kibibyte, true));
}

}  // namespace
}  // namespace orrery::core
