#include "core/link/black_hole_watch.hpp"

#include <gtest/gtest.h>

namespace orrery::core {
namespace {

class BlackHoleWatchTest : public testing::Test {
 protected:
  BlackHoleWatchTest() { watch.connected(); }

  void spend(Duration time, bool stuck, bool ponged = true) {
    for (; time > 0ns && watch.is_watching(); time -= 50ms) watch.sample(stuck, 50ms, ponged);
  }

  BlackHoleWatch watch;
};

TEST_F(BlackHoleWatchTest, ASoundConnectionIsWatchedForASecondOnly) {
  spend(1s, false);
  EXPECT_FALSE(watch.is_watching());
}

TEST_F(BlackHoleWatchTest, TheTimeAddsUpOverConnectionsThatAllGetStuck) {
  spend(2s, true);
  EXPECT_FALSE(watch.has_found_one());
  watch.connected();
  spend(300ms, false);
  spend(BlackHoleWatch::limit - 2s, true);
  EXPECT_TRUE(watch.has_found_one());
}

TEST_F(BlackHoleWatchTest, AConnectionThatRecoversClearsTheRecord) {
  spend(2s, true);
  spend(50ms, false);
  watch.connected();
  spend(2s, true);
  EXPECT_FALSE(watch.has_found_one());
}

TEST_F(BlackHoleWatchTest, BriefConnectionsThatAreNotStuckClearTheRecordToo) {
  spend(1s, true);
  for (int count = 0; count < 20; ++count) {
    watch.connected();
    spend(100ms, false);
  }
  watch.connected();
  spend(1s, true);
  EXPECT_FALSE(watch.has_found_one());
}

TEST_F(BlackHoleWatchTest, LostHeartbeatsDoNotPutTheVerdictOff) {
  spend(1600ms, true, false);
  watch.connected();
  spend(800ms, true);
  EXPECT_FALSE(watch.has_found_one());
  spend(600ms, true, false);
  EXPECT_TRUE(watch.has_found_one());
}

TEST_F(BlackHoleWatchTest, AConnectionThatACutHasLeftStuckIsNoEvidence) {
  spend(2s, true, false);
  spend(3s, true);
  EXPECT_FALSE(watch.has_found_one());
}

}  // namespace
}  // namespace orrery::core
