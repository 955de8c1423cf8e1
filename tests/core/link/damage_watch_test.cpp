#include "core/link/damage_watch.hpp"

#include <gtest/gtest.h>

namespace orrery::core {
namespace {

class DamageWatchTest : public testing::Test {
 protected:
  /// A new connection that is damaged after that time.
  void try_again(Duration time, Duration round_trip = {}) {
    watch.connection_ended();
    watch.note(now += time, progress, round_trip);
  }

  DamageWatch watch;
  Instant now;
  std::uint64_t progress = 0;
};

TEST_F(DamageWatchTest, BacksOffAfterManyTriesAndIsACutOnlyAfterAHarmlessFaultsTime) {
  for (int tries = 0; tries < DamageWatch::prompt_tries; ++tries) {
    try_again(0ms);
    watch.note(now, progress, {});  // Another lane of the same connection.
    EXPECT_FALSE(watch.backs_off());
  }
  for (Duration time = 50ms; time < DamageWatch::limit; time += 50ms) {
    try_again(50ms);
    EXPECT_TRUE(watch.backs_off());
    EXPECT_FALSE(watch.is_a_cut());
  }
  try_again(50ms);
  EXPECT_TRUE(watch.is_a_cut());
}

TEST_F(DamageWatchTest, DamageBetweenProgressOrFarApartNeverAddsUp) {
  for (int tries = 0; tries < 100; ++tries, ++progress) {
    try_again(100ms);
    EXPECT_FALSE(watch.backs_off());
  }
  for (int tries = 0; tries < 100; ++tries) {
    try_again(1100ms);
    EXPECT_FALSE(watch.backs_off());
  }
}

TEST_F(DamageWatchTest, TheSlowTriesOfALongLinkAddUp) {
  for (int tries = 0; tries < 4; ++tries) try_again(1200ms, 200ms);
  EXPECT_TRUE(watch.is_a_cut());
}

}  // namespace
}  // namespace orrery::core
