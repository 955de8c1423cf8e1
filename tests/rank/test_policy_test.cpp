#include "rank/session/test_policy.hpp"

#include <gtest/gtest.h>

#include "orrery/passing_look.hpp"

namespace orrery::rank {
namespace {

class Tests : public testing::Test {
 protected:
  /// Makes passes over eight requests with that much compute before each. Returns how many of them
  /// might have lent the core.
  int passes(int count, Duration compute) {
    int loans = 0;
    for (; count > 0; --count) {
      now += compute;
      bool lends = false;
      for (int request = 0; request < 8; ++request) {
        policy.note_miss(now += 100ns);
        lends |= policy.may_lend();
      }
      loans += lends ? 1 : 0;
    }
    return loans;
  }

  TestPolicy policy;
  Instant now{1h};
};

TEST_F(Tests, LendHoweverFarApartTheyAre) {
  for (const Duration compute : {0us, 5us, 20us, 50us, 500us}) EXPECT_EQ(passes(100, compute), 100);
}

TEST_F(Tests, BetweenPiecesOfALongStepLeaveTheWorkToTheAgent) {
  passes(1, 0us);
  for (int step = 0; step < 3; ++step) EXPECT_EQ(passes(1, 200ms) + passes(4000, 50us), 0);
}

TEST_F(Tests, CountALongStretchThatEndsInAWait) {
  passes(1, 0us);
  now += 200ms;
  policy.note_wait(now, now + 50ms);
  now += 50ms;
  EXPECT_EQ(passes(4000, 50us), 0);
}

TEST_F(Tests, LendSoonAfterALongStretchIfLittleLiesBetweenThem) {
  passes(1, 0us);
  passes(1, 200ms);
  EXPECT_GE(passes(100, 20us), 99);
}

TEST_F(Tests, ForgetALongStretchAndIgnoreALongWait) {
  passes(1, 0us);
  passes(1, 2ms);
  passes(200, 50us);
  policy.note_wait(now, now + 1s);
  now += 1s;
  EXPECT_EQ(passes(100, 50us), 100);
}

TEST_F(Tests, LearnNothingFromAStretchThatFollowsAWait) {
  policy.note_wait(now, now);
  EXPECT_EQ(passes(1, 200ms) + passes(99, 50us), 100);
  passes(1, 5ms);
  policy.note_wait(now, now);
  EXPECT_EQ(passes(1, 200ms) + passes(99, 50us), 0);
}

TEST_F(Tests, InPassingShowNoOverlapAndHideNone) {
  const auto look_and_compute = [&] {
    {
      const PassingLook look;
      test_policy.note_miss(now);
    }
    now += 200ms;
    test_policy.note_wait(now, now);
    return std::exchange(test_policy, {}).overlaps();
  };
  test_policy = {};
  EXPECT_FALSE(look_and_compute());
  test_policy.note_miss(now);
  EXPECT_TRUE(look_and_compute());
}

TEST_F(Tests, AreIdleOnlyInALoopWithoutWorkOrSuccess) {
  passes(100, 5us);
  EXPECT_FALSE(policy.is_idle());
  passes(100, 0us);
  EXPECT_TRUE(policy.is_idle());
  policy.note_hit();
  EXPECT_FALSE(policy.is_idle());
}

}  // namespace
}  // namespace orrery::rank
