#include "rank/session/wait_meter.hpp"

#include <gtest/gtest.h>

#include <thread>

namespace orrery::rank {
namespace {

class WaitMeters : public testing::Test {
 protected:
  [[nodiscard]] Duration waited(Instant until = Clock::now()) const {
    return Duration(account.waited_until(until));
  }
  void fail_a_test() {
    meter.begin_test();
    meter.end_test(false);
  }

  ipc::WaitAccount account{};
  WaitMeter meter{account};
};

TEST_F(WaitMeters, AWaitCountsWhileItLasts) {
  meter.begin();
  EXPECT_GE(waited(Clock::now() + 1h), 1h);
  std::this_thread::sleep_for(20ms);
  meter.end(true);
  EXPECT_GE(waited(), 20ms);
  EXPECT_EQ(waited(Clock::now() + 1h), waited());
  EXPECT_EQ(account.waits, 1);
  EXPECT_EQ(Duration(account.sampled), waited());
}

TEST_F(WaitMeters, OtherThreadsDoNotCount) {
  std::jthread([&] {
    meter.begin();
    meter.end(true);
    for (int count = 0; count < 1000; ++count) fail_a_test();
  }).join();
  EXPECT_EQ(waited(), 0ns);
}

TEST_F(WaitMeters, TestsCountOnlyWithNothingBetweenThem) {
  for (int count = 0; count < 100; ++count) {
    fail_a_test();
    std::this_thread::sleep_for(10us);
  }
  EXPECT_EQ(waited(), 0ns);
  for (int count = 0; count < 10'000; ++count) fail_a_test();
  EXPECT_GT(waited(), 0ns);
  EXPECT_EQ(waited(Clock::now() + 1h), waited());
}

}  // namespace
}  // namespace orrery::rank
