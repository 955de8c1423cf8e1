#include "core/pacing/fair_share.hpp"

#include <gtest/gtest.h>

namespace orrery::core {
namespace {

constexpr std::uint64_t slice = 64 * kibibyte;

/// One machine has many transfers, whose slices are late. Another has one.
class SharedPort : public testing::Test {
 protected:
  void fill(Duration round_trip) {
    for (FairShare::User* user : {&many, &one}) {
      port.wake(*user, start, round_trip);
      for (int count = 0; count < 2; ++count)
        port.take(*user, slice, user == &many ? 100 : 1, start);
    }
    port.landed(many, slice, start, now);
    port.give_back(many, slice);
    port.expire(now);
  }

  const Instant start{1h};
  const Instant now = start + 20ms;
  FairShare port;
  FairShare::User many;
  FairShare::User one;
};

TEST_F(SharedPort, TheLateMachineIsBehindAndTheOtherAhead) {
  fill(100us);
  EXPECT_TRUE(port.is_behind(many) && port.is_ahead(one));
  EXPECT_FALSE(port.is_ahead(many) || port.is_behind(one));
}

/// There, one slice at a time would leave the port idle, and a new lane takes long to dial.
TEST_F(SharedPort, NeitherIsOnALongLink) {
  fill(5ms);
  EXPECT_FALSE(port.is_behind(many) || port.is_ahead(one));
}

TEST_F(SharedPort, ASilenceIsForgottenWithItsSlices) {
  fill(100us);
  port.expire(now + 1s);
  ASSERT_TRUE(one.is_silent());
  port.give_back(one, 2 * slice);
  EXPECT_FALSE(one.is_silent());
}

}  // namespace
}  // namespace orrery::core
