#include "wire/rank_status.hpp"

#include <gtest/gtest.h>
#include <linux/futex.h>

namespace orrery::wire {
namespace {

TEST(RankStatus, ARankIsDeadOnceTheKernelHasMarkedItsFutex) {
  RankStatus status{};
  EXPECT_EQ(status.live_thread(), 0);
  status.thread = 1234;
  EXPECT_EQ(status.live_thread(), 1234);
  status.thread = FUTEX_OWNER_DIED | FUTEX_WAITERS;
  EXPECT_EQ(status.live_thread(), 0);
}

class WakeUps : public testing::Test {
 protected:
  void announce(std::uint32_t sleepers) {
    status.sleep = (++changes_ * RankStatus::sleep_step) | sleepers;
  }
  bool rings(bool urgent) {
    return filter_.should_ring(status, RankStatus::progress_thread_asleep, urgent);
  }

  RankStatus status{};

 private:
  WakeUpFilter filter_;
  std::uint32_t changes_ = 0;
};

TEST_F(WakeUps, EachSleepGetsOne) {
  for (int sleep = 0; sleep < 3; ++sleep) {
    announce(RankStatus::progress_thread_asleep);
    EXPECT_TRUE(rings(false));
    EXPECT_FALSE(rings(true));
  }
}

TEST_F(WakeUps, ARankOnItsTimerGetsOneOnlyForWhatIsUrgent) {
  EXPECT_FALSE(rings(false));
  EXPECT_TRUE(rings(true)) << "even before its first change";
  EXPECT_FALSE(rings(true));
  announce(0);
  EXPECT_TRUE(rings(true));
}

TEST_F(WakeUps, ARankThatPollsGetsNoneUnlessItsProgressThreadCouldSleepThroughIt) {
  status.waiters = 1;
  EXPECT_FALSE(rings(true));
  announce(RankStatus::progress_thread_asleep);
  EXPECT_TRUE(rings(false));
}

TEST_F(WakeUps, OnlyTheSleepersThatTheWriterNamesCount) {
  announce(RankStatus::waiter_asleep);
  EXPECT_FALSE(rings(false));
}

}  // namespace
}  // namespace orrery::wire
