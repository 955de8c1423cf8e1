#include "core/pacing/host_load.hpp"

#include <gtest/gtest.h>

#include "core/environment.hpp"

namespace orrery::core {
namespace {

TEST(HostLoad, NeitherAPauseNorShortWaitsAreAnOverload) {
  HostLoad load;
  for (int tick = 0; tick < 100; ++tick) {
    load.note_tick(tick % 20 == 0 ? 2s : 6ms);
    EXPECT_FALSE(load.overloaded());
  }
}

TEST(HostLoad, AnOverloadIsForgottenWithinTwoSeconds) {
  HostLoad load;
  for (int tick = 0; tick < 100; ++tick) load.note_tick(20ms);
  EXPECT_TRUE(load.overloaded());
  for (Duration time{}; time < 2s; time += tick_interval) load.note_tick(0ms);
  EXPECT_FALSE(load.overloaded());
}

}  // namespace
}  // namespace orrery::core
