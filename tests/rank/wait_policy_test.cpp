#include "rank/session/wait_policy.hpp"

#include <gtest/gtest.h>

namespace orrery::rank {
namespace {

using Move = WaitPolicy::Move;
using wire::CoreLayout;

const Instant start{1h};

TEST(WaitPolicy, BesideSpareCoresAShortWaitKeepsItsCore) {
  WaitPolicy policy(start, CoreLayout::spare);
  EXPECT_EQ(policy.next(start + 10us), Move::spin);
  Instant now = start + 10us;
  while (!policy.offers_core()) EXPECT_EQ(policy.next(now += 10us), Move::yield);
  EXPECT_EQ(now - start, 1ms);
  while (policy.next(now += 10us) != Move::sleep) continue;
  EXPECT_EQ(now - start, 20ms);
}

/// It replaces OnAFullMachineTheCoreIsOfferedAtOnceAndKeptAwake.
TEST(WaitPolicy, OnAFullMachineTheCoreIsOfferedOnceANeighbourCouldHaveAnsweredAndKeptAwake) {
  WaitPolicy policy(start, CoreLayout::full);
  EXPECT_EQ(policy.next(start + 1us), Move::spin);
  EXPECT_FALSE(policy.offers_core());
  EXPECT_EQ(policy.next(start + 2us), Move::spin);
  EXPECT_TRUE(policy.offers_core());
  EXPECT_EQ(policy.next(start + 100us), Move::yield);
}

TEST(WaitPolicy, ALoanIsNoSignThatAnotherThreadWantsTheCore) {
  WaitPolicy policy(start, CoreLayout::full);
  EXPECT_EQ(policy.next(start + 100us), Move::yield);
  policy.note_loan();
  EXPECT_EQ(policy.next(start + 1ms), Move::yield);
  EXPECT_EQ(policy.next(start + 2ms), Move::sleep);
}

TEST(WaitPolicy, AThreadSleepsOnceAnotherHasWantedItsCore) {
  WaitPolicy policy(start, CoreLayout::spare);
  EXPECT_EQ(policy.next(start + 30us), Move::yield);
  EXPECT_EQ(policy.next(start + 500us), Move::sleep);
  EXPECT_TRUE(policy.offers_core());
}

TEST(WaitPolicy, WhereCoresMayBeSharedAThreadSleepsAtOnce) {
  WaitPolicy policy(start, CoreLayout::unknown);
  EXPECT_EQ(policy.next(start + 10us), Move::sleep);
}

}  // namespace
}  // namespace orrery::rank
