#include "net/bulk/port.hpp"

#include <gtest/gtest.h>

namespace orrery::net {
namespace {

constexpr Instant start{1h};
constexpr std::size_t one_millisecond = 125'000;

struct GigabitPort : testing::Test {
  Port port{profile_of(NetworkName::ethernet_1)};
};

TEST_F(GigabitPort, PiecesQueueBehindEachOther) {
  EXPECT_EQ(port.carry(one_millisecond, start), start + 1ms);
  EXPECT_EQ(port.carry(2 * one_millisecond, start), start + 3ms);
  EXPECT_EQ(port.bytes_in(1ms), one_millisecond);
}

TEST_F(GigabitPort, IdleTimeIsNotSavedUp) {
  port.carry(one_millisecond, start);
  EXPECT_EQ(port.carry(one_millisecond, start + 1s), start + 1s + 1ms);
}

TEST_F(GigabitPort, UrgentBytesOvertakeButStillUseUpTheRate) {
  port.carry(10 * one_millisecond, start);
  EXPECT_EQ(port.carry_urgently(one_millisecond, start), start + 1ms);
  EXPECT_EQ(port.carry_urgently(one_millisecond, start), start + 2ms);
  EXPECT_EQ(port.carry(one_millisecond, start), start + 13ms);
}

TEST(NetworkProfile, OnlyNewRegistrationsCost) {
  const NetworkProfile& profile = profile_of(NetworkName::infiniband_100);
  EXPECT_EQ(profile.registration_time(0), 0us);
  EXPECT_EQ(profile.registration_time(2 * mebibyte), 16us + 126us);
  EXPECT_FALSE(profile_of(NetworkName::native).emulated());
}

}  // namespace
}  // namespace orrery::net
