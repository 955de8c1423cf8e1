#include "core/link/lease.hpp"

#include <gtest/gtest.h>

namespace orrery::core {
namespace {

constexpr Instant start{1h};

Lease confirmed_lease() {
  Lease lease;
  lease.start(start);
  lease.confirm(start);
  return lease;
}

TEST(Lease, RunsFromThePingAndNotFromItsPong) {
  Lease lease = confirmed_lease();
  lease.confirm(start + 1s);
  EXPECT_FALSE(lease.expired(start + 1s + lease_duration - 1ns));
  EXPECT_TRUE(lease.expired(start + 1s + lease_duration));
}

TEST(Lease, AnOldPongDoesNotShortenIt) {
  Lease lease = confirmed_lease();
  lease.confirm(start - 10s);
  EXPECT_EQ(lease.age(start + 1s), 1s);
}

TEST(Lease, OutlastsTwoSecondsOfSilenceAtTheWorstMoment) {
  const Instant next_answer = start + Lease::renewal_interval + 2s + 2 * Lease::retry_interval;
  EXPECT_FALSE(confirmed_lease().expired(next_answer));
}

/// Or a few lost datagrams and then a harmless cut would add up to a loss.
TEST(Lease, TriesOftenWhileTwoSecondsOfSilenceCanStillBeOutlasted) {
  for (const bool hurried : {false, true}) {
    Lease lease;
    hurried ? lease.start_in_a_hurry(start) : lease.start(start);
    int tries = 0;
    for (Instant now = start; !lease.expired(now + 2s + Lease::retry_interval); now += 50ms) {
      if (!lease.wants_ping(now, lease.retry_after(now, false))) continue;
      lease.pinged(now);
      ++tries;
    }
    EXPECT_GE(tries, hurried ? 4 : 6);
  }
}

TEST(Lease, OnlyUnansweredPingsCastSuspicion) {
  Lease lease = confirmed_lease();
  EXPECT_FALSE(lease.suspect(start + 2s));
  for (int count = 0; count < 4; ++count) lease.pinged(start + 2s);
  EXPECT_TRUE(lease.suspect(start + 2s));
  lease.confirm(start + 2s);
  EXPECT_TRUE(lease.fresh(start + 2s));
}

TEST(Lease, OneSlowPongBarelyMovesTheRoundTrip) {
  Lease lease = confirmed_lease();
  lease.note_round_trip(start, start + 1ms);
  lease.note_round_trip(start + 1s, start + 2s);
  EXPECT_LT(lease.round_trip(), 2ms);
}

}  // namespace
}  // namespace orrery::core
