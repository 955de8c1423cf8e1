#include "core/message/first_uses.hpp"

#include <gtest/gtest.h>

namespace orrery::core {
namespace {

/// Sends so many messages that take these times, and returns how many were pulled.
int pulled_of(FirstUses& uses, int count, std::uint64_t length, Duration pull, Duration pipeline) {
  int pulled = 0;
  while (count-- > 0) {
    const Protocol protocol = uses.choose(length);
    pulled += protocol == Protocol::pull ? 1 : 0;
    uses.note(length, protocol, protocol == Protocol::pull ? pull : pipeline);
  }
  return pulled;
}

TEST(FirstUses, EachLengthSettlesOnItsOwnQuickerWay) {
  FirstUses uses;
  pulled_of(uses, 6, mebibyte / 2, 850us, 630us);
  pulled_of(uses, 6, mebibyte, 620us, 910us);
  EXPECT_EQ(pulled_of(uses, 32, mebibyte / 2, 850us, 630us), 2);
  EXPECT_EQ(pulled_of(uses, 32, mebibyte, 620us, 910us), 30);
}

TEST(FirstUses, AFewStallsDoNotChangeItsMind) {
  FirstUses uses;
  pulled_of(uses, 16, mebibyte, 620us, 910us);
  pulled_of(uses, 3, mebibyte, 50ms, 910us);
  EXPECT_EQ(uses.choose(mebibyte), Protocol::pull);
}

TEST(FirstUses, AFalseFirstImpressionWearsOff) {
  FirstUses uses;
  pulled_of(uses, 6, mebibyte, 50ms, 910us);
  pulled_of(uses, 4 * FirstUses::retry_every, mebibyte, 620us, 910us);
  EXPECT_EQ(pulled_of(uses, 32, mebibyte, 620us, 910us), 30);
}

}  // namespace
}  // namespace orrery::core
