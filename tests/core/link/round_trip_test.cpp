#include "core/link/round_trip.hpp"

#include <gtest/gtest.h>

namespace orrery::core {
namespace {

/// Each sample is of a ping that was sent after the last had come back.
Duration after(std::initializer_list<Duration> samples) {
  RoundTrip round_trip;
  Instant now{1h};
  for (const Duration sample : samples) {
    round_trip.sample(now, now + sample);
    now += 500ms;
  }
  return round_trip.value();
}

TEST(RoundTrip, IsZeroUntilMeasured) {
  EXPECT_EQ(after({}), 0ns);
}

TEST(RoundTrip, DropsAtOnceAndRisesSlowly) {
  EXPECT_EQ(after({40ms, 40ms, 4ms}), 4ms);
  EXPECT_EQ(after({4ms, 4ms, 40ms}), 5ms);
}

TEST(RoundTrip, OneSampleThatIsTooShortIsUndoneByTheNext) {
  EXPECT_EQ(after({10ms, 10ms, 10us, 10ms}), 10ms);
  EXPECT_EQ(after({10us, 10ms}), 10ms);
}

TEST(RoundTrip, APongThatIsReadBeforeTheClockIsNoSample) {
  EXPECT_EQ(after({10ms, 0ms, 0ms, 10ms}), 10ms);
}

TEST(RoundTrip, PingsThatWereOutTogetherCountAsOne) {
  RoundTrip round_trip;
  const Instant start{1h};
  round_trip.sample(start, start + 20us);
  round_trip.sample(start + 10us, start + 20us);
  round_trip.sample(start + 500ms, start + 510ms);
  EXPECT_EQ(round_trip.value(), 10ms);
}

}  // namespace
}  // namespace orrery::core
