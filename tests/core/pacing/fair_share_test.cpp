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

/// One engine has 15 transfers from one machine, and its sibling has one from another.
class EnginesAtAPort : public testing::Test {
 protected:
  struct Engine {
    void fill(Instant now) {
      port.wake(user, now, 100us);
      port.expire(now, transfers);
      while (port.has_room(user) && user.under_way_bytes() < 8 * mebibyte)
        port.take(user, slice, transfers, now);
    }

    FairShare port;
    std::size_t transfers;
    FairShare::User user;
  };

  EnginesAtAPort() {
    for (Engine* engine : {&many, &one}) {
      engine->port.expire(start, engine->transfers);
      engine->port.take(engine->user, slice, engine->transfers, start);
    }
  }

  const Instant start{1h};
  PortLoad load;
  Engine many{FairShare(&load), 15};
  Engine one{FairShare(&load), 1};
};

TEST_F(EnginesAtAPort, DivideOneWindowByTheirTransfers) {
  for (Engine* engine : {&many, &one}) engine->fill(start);
  EXPECT_EQ(many.user.under_way_bytes(), 15 * slice);
  EXPECT_LE(one.user.under_way_bytes(), 2 * slice);
}

TEST_F(EnginesAtAPort, ALateOneWaitsWhileItHasMoreForEachTransfer) {
  one.port.take(one.user, slice, 1, start);
  one.port.landed(one.user, slice, start, start + 20ms);
  one.port.give_back(one.user, slice);
  for (Engine* engine : {&many, &one}) engine->port.expire(start + 20ms, engine->transfers);
  EXPECT_TRUE(one.port.is_ahead(one.user));
  EXPECT_FALSE(many.port.is_ahead(many.user));
}

TEST_F(EnginesAtAPort, OneThatHasFinishedOrMetASilenceLeavesThePortToTheOther) {
  one.port.give_back(one.user, slice);
  many.port.expire(start + 1s, 15);
  EXPECT_EQ(load.transfers + load.bytes, 0);
  one.fill(start + 1s);
  EXPECT_EQ(one.user.under_way_bytes(), 8 * mebibyte);
}

}  // namespace
}  // namespace orrery::core
