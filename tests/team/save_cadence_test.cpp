#include "team/save_cadence.hpp"

#include <gtest/gtest.h>

namespace orrery::team {
namespace {

TEST(SaveCadence, SpreadsOverHalfOfTheShorterOfTwoIntervals) {
  SaveCadence cadence;
  Instant now;
  EXPECT_EQ(cadence.spread_for_save_at(now += 1h), 0s);
  EXPECT_EQ(cadence.spread_for_save_at(now += 4s), 0s);
  EXPECT_EQ(cadence.spread_for_save_at(now += 1h), 2s);
  EXPECT_EQ(cadence.spread_for_save_at(now += 1h), 10s);
  EXPECT_EQ(cadence.spread_for_save_at(now += 2s), 1s);
}

}  // namespace
}  // namespace orrery::team
