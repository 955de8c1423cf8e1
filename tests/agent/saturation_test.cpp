#include "agent/saturation.hpp"

#include <gtest/gtest.h>

namespace orrery::agent {
namespace {

class Load : public testing::Test {
 protected:
  /// Runs 20 ms of rounds, of which every fifth finds `fewest` operations under way.
  bool saturates(std::size_t events_per_round, std::size_t fewest) {
    bool is_saturated = false;
    for (int round = 0; round < 100; ++round) {
      saturation.count(events_per_round);
      is_saturated = saturation.review(now += 200us, round % 5 == 0 ? fewest : 1000);
    }
    return is_saturated;
  }

  Saturation saturation;
  Instant now{1h};
};

TEST_F(Load, SaturatesOnlyWhileItIsQuickAndNeverDrains) {
  EXPECT_FALSE(saturates(20, 1000));
  EXPECT_FALSE(saturates(200, 0));
  EXPECT_TRUE(saturates(200, 1000));
  EXPECT_FALSE(saturates(200, 0));
  EXPECT_TRUE(saturates(200, 1000));
  EXPECT_FALSE(saturation.review(now + 1s, 1000));
}

}  // namespace
}  // namespace orrery::agent
