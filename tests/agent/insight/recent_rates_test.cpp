#include "agent/insight/recent_rates.hpp"

#include <gtest/gtest.h>

namespace orrery::agent {
namespace {

TEST(RecentRates, SettleInThreeSecondsAndFollowAChangeWithinTen) {
  RecentRates<1> recent;
  for (int second = 0; second <= 60; ++second) {
    recent.note(Instant(1s * second), {1000.0 + 2 * second});
    EXPECT_EQ(recent.are_settled(), second >= 3);
    EXPECT_DOUBLE_EQ(recent.rates()[0], second > 0 ? 2 : 0);
  }
  for (int second = 61; second <= 70; ++second) recent.note(Instant(1s * second), {1120});
  EXPECT_LT(recent.rates()[0], 0.2);
}

}  // namespace
}  // namespace orrery::agent
