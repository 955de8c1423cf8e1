#include "rank/session/poll_policy.hpp"

#include <gtest/gtest.h>

namespace orrery::rank {
namespace {

class PollingThread : public testing::Test {
 protected:
  /// Makes that many fruitless tests, with `gap` between two. Returns the number of loans.
  int miss(int count, Duration gap) {
    int loans = 0;
    for (; count > 0; --count) {
      now += gap;
      if (!policy.count_miss() || !policy.should_lend(now)) continue;
      policy.note_end_of_loan(now += PollPolicy::loan_time);
      ++loans;
    }
    return loans;
  }

  Instant now{1h};
  PollPolicy policy;
};

TEST_F(PollingThread, LendsItsCoreWithinAMicrosecondOfEachWait) {
  for (int wait = 0; wait < 100; ++wait) {
    EXPECT_EQ(miss(20, 50ns), 1);
    policy.note_hit();
    now += 1ms;
  }
}

TEST_F(PollingThread, KeepsItsCoreIfItComputesBetweenTests) {
  EXPECT_EQ(miss(10'000, 2us), 0);
}

TEST_F(PollingThread, LearnsThatOnePassOverManyRequestsIsNoWait) {
  miss(200, 20ns);
  for (int pass = 0; pass < 100; ++pass) {
    now += 50us;
    EXPECT_EQ(miss(200, 20ns), 0);
  }
  EXPECT_GT(miss(1000, 20ns), 0);
}

TEST_F(PollingThread, KeepsMostOfItsCoreInALoopThatNeverEnds) {
  const Instant start = now;
  const int loans = miss(1'000'000, 200ns);
  EXPECT_GT(loans, 100);
  EXPECT_LT(loans * PollPolicy::loan_time, (now - start) / 4);
}

}  // namespace
}  // namespace orrery::rank
